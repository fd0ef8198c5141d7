package primary

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestTheLongerHistoryGivesWayToATightDisk(t *testing.T) {
	t.Parallel()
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
}
