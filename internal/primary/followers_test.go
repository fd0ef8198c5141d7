package primary

import (
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// reporter stands in for a follower.
type reporter struct{ protocol.Report }

func (n *node) join(name string, instance uint64, place string) (*reporter, error) {
	start, err := n.Join(n.rig.Context(), protocol.Join{
		Name: name, Role: status.Replica, Instance: instance, Place: place,
	})
	return &reporter{protocol.Report{
		Process: protocol.Process{Name: name, Start: start},
		Status:  status.Node{Self: status.Self{Name: name, Role: status.Replica}, State: status.Ready},
	}}, err
}

func (f *reporter) tell(n *node) {
	f.Counter++
	n.Report([]protocol.Report{f.Report})
}

func (n *node) floor() reflog.Position {
	route, _ := n.Route()
	return route.Rules.Floor
}

func TestTheFloorFollowsReportsThroughALeaderChange(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, func(opts *Options) { opts.MinHistory = 0 })
		leader, others := r.roles()
		n := others[0]
		follower, err := n.join("r1", 1, "here")
		require.NoError(t, err)
		n.edit(n.create("main", small), 9)
		follower.Durable = 4
		r.await("the floor", func() bool { follower.tell(n); return n.floor() == 4 })

		leader.stop()
		r.await("the new leader's picture", func() bool {
			cluster, err := n.Cluster(t.Context())
			return err == nil && cluster.Leader != leader.voter.Name && cluster.FloorHeldBy == "r1" && cluster.Floor == 4 &&
				len(cluster.Nodes) == 4
		})
		require.Error(t, n.Forget(t.Context(), reflog.Author{}, "typo"))
		require.NoError(t, n.Forget(t.Context(), reflog.Author{}, "r1"))
		r.await("the floor", func() bool { return n.floor() == 12 }) // each decision is an entry too
		_, err = n.join("r1", 2, "here")
		require.ErrorIs(t, err, protocol.ErrForgotten)
		require.NoError(t, n.Readmit(t.Context(), reflog.Author{}, "r1"))
		_, err = n.join("r1", 2, "here")
		require.NoError(t, err)
	})
}

func TestASecondProcessIsRefusedAndASupersededOneIsTold(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		n := others[0]
		first, err := n.join("r1", 1, "here")
		require.NoError(t, err)
		twin := protocol.Join{Name: "r1", Role: status.Replica, Instance: 2, Place: "elsewhere"}
		r.await("the duplicate to show", func() bool {
			route, _ := n.Route()
			if slices.Contains(route.NameConflicts.Rivals, protocol.Rival{Name: "r1", Instance: 2}) {
				first.Rivals = []uint64{2}
			}
			first.tell(n)
			_, err = n.Join(t.Context(), twin)
			twin.Refused = errors.Is(err, protocol.ErrDuplicate)
			if !twin.Refused {
				require.ErrorIs(t, err, protocol.ErrTaken)
			}
			cluster, err := n.Cluster(t.Context())
			return err == nil && slices.Contains(kinds(cluster.Problems), status.Duplicate)
		})

		second, err := n.join("r1", 3, "here")
		require.NoError(t, err)
		require.Greater(t, second.Start, first.Start)
		r.await("the news", func() bool {
			first.tell(n)
			route, _ := others[1].Route()
			return slices.Contains(route.NameConflicts.Superseded, first.Process)
		})
	})
}

func TestManyFollowersJoinAtOnce(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		starts := make([]uint64, 250)
		var joins sync.WaitGroup
		began := time.Now()
		for i := range starts {
			joins.Go(func() {
				// A follower asks again, as it must on a machine that is too busy to answer in time.
				follower, err := r.nodes[i%3].join(fmt.Sprint("r", i), 1, "here")
				for err != nil && time.Since(began) < patience {
					follower, err = r.nodes[i%3].join(fmt.Sprint("r", i), 1, "here")
				}
				assert.NoError(t, err)
				starts[i] = follower.Start
			})
		}
		joins.Wait()
		t.Log(time.Since(began))
		slices.Sort(starts)
		require.Len(t, slices.Compact(starts), 250)
	})
}

func TestAGroupRestoredFromABackupIsStoppedByAReport(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		follower, err := n.join("r1", 1, "here")
		require.NoError(t, err)
		backup, backedUp := n.copyDisk(), *main
		n.edit(main, 2)
		follower.Shown, follower.MAC = n.store.Head().Mark, n.store.Head().MAC

		n.restartFrom(backup)
		r.await("the stop", func() bool { follower.tell(n); return n.machine.State().Halted != "" })
		n.stop()
		n.start()
		r.await("the stop to be replayed", func() bool { return n.Status().State == status.Stopped })
		require.Contains(t, n.Status().Problems[0].Detail, "r1 has entries up to 3")
		n.refuses()

		n.stop()
		n.promote(true)
		n.start()
		r.await("the forked follower's report", func() bool {
			follower.tell(n)
			cluster, err := n.Cluster(t.Context())
			return err == nil && cluster.Nodes[1].Age >= 0
		})
		n.edit(&backedUp, 1)
	})
}

func TestAFalseReportStopsNothing(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, _ := r.roles()
		main := leader.create("main", small)
		leader.edit(main, 2)
		head := leader.store.Head()
		liar, err := leader.join("liar", 1, "here")
		require.NoError(t, err)
		for _, forge := range []func(*reflog.Mark){
			func(m *reflog.Mark) { m.Position++ }, func(m *reflog.Mark) { m.Hash[0]++ },
			func(m *reflog.Mark) { m.Epoch.Number++ },
		} {
			liar.Shown = head.Mark
			forge(&liar.Shown)
			for _, liar.MAC = range []reflog.MAC{0, head.MAC, reflog.NewSigner(nil).Of(liar.Shown)} {
				liar.tell(leader)
				_, err := leader.Join(t.Context(), protocol.Join{
					Name: "other", Role: status.Replica, Instance: 1, Shown: liar.Shown, MAC: liar.MAC,
				})
				require.ErrorContains(t, err, "MAC")
			}
		}
		require.Equal(t, status.Ready, leader.Status().State)
		liar.Shown = head.Mark
		r.await("a true report after the false ones", func() bool {
			liar.tell(leader)
			count, err := leader.leadership.countPrefetched(t.Context(), prefetchWait{Shipment: 1})
			return err == nil && count.Live == 1
		})
		leader.edit(main, 1)
		r.agree(main)
	})
}

func TestABigCommitWaitsForFollowersWhileSmallOnesPass(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		follower, err := leader.join("r1", 1, "here")
		require.NoError(t, err)
		r.await("the follower to be live", func() bool {
			follower.tell(leader)
			count, err := leader.leadership.countPrefetched(t.Context(), prefetchWait{Shipment: 1})
			return err == nil && count.Live == 1
		})

		imported, commit := &branch{name: "import"}, r.graph.Tree(huge)
		done := make(chan error, 1)
		go func() { done <- others[0].set(imported, commit) }()
		var route protocol.Route
		r.await("the announcement", func() bool {
			follower.tell(leader)
			route, _ = others[1].Route()
			return len(route.Announced) == 1
		})
		require.Equal(t, []reflog.Ref{{Database: database, Name: "import"}}, route.Announced[0].Refs)
		leader.edit(main, 1)
		follower.Prefetched = []uint64{route.Announced[0].ID}
		follower.tell(leader)
		require.NoError(t, <-done)
		require.EqualValues(t, 3, imported.state.Incarnation)
		r.agree(main, imported)
		r.await("the withdrawal", func() bool {
			route, _ = others[1].Route()
			return len(route.Announced) == 0
		})
	})
}

// The follower's clock stands for the true time, which the group's has been an hour ahead of since before its promotion.
func TestAPromotionWhoseClockIsStillFastStopsForAFollowerOfAnUnrelatedOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		before := n.store.Head()
		n.stop()
		n.promote(true)
		n.start()
		follower, err := n.join("r1", 1, "here")
		require.NoError(t, err)
		slow := time.Now().Add(-time.Hour)
		hear := func(shown reflog.Mark, clock time.Time) {
			follower.Shown, follower.MAC = shown, reflog.NewSigner(n.credentials.GroupSecret).Of(shown)
			follower.UnixMicro = clock.UnixMicro()
			n.leadership.observe(t.Context(), []protocol.Report{follower.Report})
		}
		rival := reflog.BeginEpoch(before, reflog.NextEpoch(0, slow), reflog.Loss{}, slow).Mark

		hear(before.Mark, slow)
		hear(rival, time.Now())
		hear(reflog.Mark{Epoch: reflog.Epoch{Number: 1, Start: 2}, Position: 2}, time.UnixMicro(0)) // an earlier release counted it
		hear(rival, slow.Add(-time.Hour))
		n.edit(main, 1) // no clock has spoken for the rival yet

		hear(rival, slow)
		r.await("the stop", func() bool { return n.machine.State().Halted != "" })
	})
}
