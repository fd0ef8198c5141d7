package primary

import (
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

func TestTheLongerHistoryGivesWayToATightDisk(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var tight atomic.Value
		r := newRig(t, 3, func(opts *Options) {
			opts.MinHistory = 0
			opts.Describe = func(n *status.Node) { n.RoomyHistory, n.Tight = time.Hour, tight.Load() == n.Name }
		})
		leader, others := r.roles()
		follower, err := leader.join("r1", 1, "here")
		require.NoError(t, err)
		main := leader.create("main", small)
		var floor reflog.Position
		for _, name := range []string{"r1", leader.voter.Name, others[0].voter.Name} {
			leader.edit(main, 2)
			follower.Durable = leader.store.Head().Position
			uptime := leader.seat.roster().Uptime
			r.await("time to pass", func() bool {
				follower.tell(leader)
				return leader.seat.roster().Uptime > uptime+time.Second/2
			})
			require.Equal(t, floor, leader.floor())

			tight.Store(name)
			follower.Status.Tight, floor = name == "r1", follower.Durable
			r.await("room for "+name, func() bool { follower.tell(leader); return leader.floor() == floor })
			tight.Store("")
			follower.Status.Tight = false
			follower.tell(leader)
			r.await("the leader to hear of it", func() bool { return leader.leadership.roomyHistory() > 0 })
		}
	})
}

func TestATightDiskTakesADayOfHistoryAtATime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		var tight atomic.Bool
		r := newRig(t, 1, func(opts *Options) {
			opts.MinHistory = 0
			opts.Describe = func(n *status.Node) { n.RoomyHistory, n.Tight = 7*day, tight.Load() }
		})
		n := r.nodes[0]
		main := n.create("main", small)
		oldest := n.store.Head().Position
		for range 5 {
			for _, elapsed := range []time.Duration{0, day + time.Hour} {
				progress := roster.Progress{Limits: roster.Limits{MinHistory: 7 * day}, Elapsed: elapsed}
				require.NoError(t, n.seat.order(t.Context(), command.Order{Progress: &progress}).Err)
			}
			n.edit(main, 1)
		}
		tight.Store(true)
		r.await("the floor to rise", func() bool { return n.floor() > 0 })
		uptime := n.seat.roster().Uptime
		r.await("time to pass", func() bool { return n.seat.roster().Uptime > uptime+time.Second/2 })
		require.Equal(t, oldest, n.floor())

		n.stop()
		n.start()
		r.await("time to pass in a new term", func() bool { return n.seat.roster().Uptime > uptime+2*time.Second })
		require.Equal(t, oldest, n.floor(), "the last leader has just taken a step")
	})
}

func TestHistoryShortensForAsLongAsADiskIsTight(t *testing.T) {
	for urgent, want := range map[bool]time.Duration{false: 90 * time.Minute, true: 6 * time.Minute} {
		var s shortening
		kept, now := 7*24*time.Hour, time.Duration(0)
		for kept = s.limit(kept, urgent, now); kept > 0; kept = s.limit(kept, urgent, now) {
			now += 5 * time.Second
		}
		require.Equal(t, want, now)
	}
}

func TestAFormerLeadersProgressDoesNotCount(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, func(*Options) {})
		n := r.nodes[0]
		n.create("main", small)
		former := n.seat.standing().Term
		n.stop()
		n.start()
		n.create("other", small)
		count := func(term uint64) error {
			progress := roster.Progress{Limits: roster.Limits{MinHistory: 7 * day}, Elapsed: day, Term: term}
			return n.seat.order(t.Context(), command.Order{Progress: &progress}).Err
		}
		require.ErrorContains(t, count(former), "the leader has changed")
		require.Less(t, n.seat.roster().Uptime, day)
		require.NoError(t, count(n.seat.standing().Term))
		require.GreaterOrEqual(t, n.seat.roster().Uptime, day)
	})
}
