package primary

import (
	"cmp"
	"encoding/json"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// joinCrowd has r0, r1 and so on join at once.
func (n *node) joinCrowd(size int, instance uint64) ([]*reporter, []error) {
	followers, errs := make([]*reporter, size), make([]error, size)
	var joins sync.WaitGroup
	for i := range size {
		name := fmt.Sprint("r", i)
		place := protocol.Place(name+".example.net", "0f0e0d0c-0b0a-4908-8706-050403020100", 2049, 1<<20, "data")
		joins.Go(func() { followers[i], errs[i] = n.join(name, instance, place) })
	}
	joins.Wait()
	return followers, errs
}

func (n *node) commandsSubmitted() (count uint64) {
	n.seat.tell(func(core *consensus.Core) { count = core.NextID().Seq })
	return count
}

func TestACrowdJoinsWithFewCommands(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const size = 1000
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		before := leader.commandsSubmitted()
		followers, errs := leader.joinCrowd(size, 1)
		require.Less(t, leader.commandsSubmitted()-before, uint64(size/2), "each command writes the whole roster")
		starts := map[uint64]bool{}
		for i, follower := range followers {
			require.NoError(t, errs[i])
			member, _ := leader.seat.roster().Member(follower.Name)
			require.Equal(t, member.Start, follower.Start)
			starts[follower.Start] = true
		}
		require.Len(t, starts, size)
	})
}

// A name may be forgotten, and a follower may ask again or be replaced, while its join waits for a command.
func TestJoinsThatShareACommandAreEachAnsweredAsIfAlone(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		_, err := leader.join("gone", 1, "")
		require.NoError(t, err)
		require.NoError(t, leader.Decide(t.Context(), reflog.Author{}, decision.Edit{Forget: "gone"}))

		queue := newJoinQueue(leader.seat)
		joins := []protocol.Join{
			{Name: "twice", Instance: 1}, {Name: "gone", Instance: 2}, {Name: "twice", Instance: 1},
			{Name: "replaced", Instance: 1}, {Name: "replaced", Instance: 2},
		}
		answers := make([]machine.Joined, len(joins))
		for i, join := range joins {
			go func() { answers[i].Start, answers[i].Err = queue.commit(t.Context(), join) }()
			synctest.Wait()
		}
		queue.order(t.Context(), <-queue.waiting)
		synctest.Wait()

		require.ErrorIs(t, answers[1].Err, protocol.ErrForgotten)
		require.Less(t, answers[3].Start, answers[4].Start)
		r.agree()
		for _, n := range r.nodes {
			require.Len(t, n.seat.roster().Members, 2)
			for _, i := range []int{0, 2, 4} {
				member, _ := n.seat.roster().Member(joins[i].Name)
				require.Equal(t, machine.Joined{Start: member.Start}, answers[i])
			}
		}
	})
}

func TestAnOversizedJoinEntersNoCommand(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, _ := newRig(t, 1, nil).roles()
		_, err := leader.join("r1", 1, strings.Repeat("x", roster.MaxName+1))
		require.ErrorContains(t, err, "has over")
		_, err = leader.join("r1", 2, "elsewhere")
		require.NoError(t, err, "the first was never admitted")
	})
}

// BenchmarkFollowers times what a leader does for all its followers: admit them, hear them once, and describe them.
func BenchmarkFollowers(b *testing.B) {
	for _, size := range []int{10, 100, 1000, 4000} {
		b.Run(fmt.Sprint(size), func(b *testing.B) {
			r := benchRig(b, 1)
			leader, _ := r.roles()
			var followers []*reporter
			var instance uint64
			b.Run("joins", func(b *testing.B) {
				for b.Loop() {
					instance++
					var errs []error
					followers, errs = leader.joinCrowd(size, instance)
					require.NoError(b, cmp.Or(errs...))
				}
			})
			reports := make([]protocol.Report, len(followers))
			for i, f := range followers {
				reports[i] = f.relayed(r.authority.Node(b, f.Name, status.Replica))
			}
			leader.leadership.observe(b.Context(), reports) // this checks the certificates
			b.Run("reports", func(b *testing.B) {
				for b.Loop() {
					leader.leadership.observe(b.Context(), reports)
				}
			})
			b.Run("status", func(b *testing.B) {
				for b.Loop() {
					cluster, err := leader.Cluster(b.Context())
					require.NoError(b, err)
					_, err = json.Marshal(cluster)
					assert.NoError(b, err)
				}
			})
		})
	}
}
