package primary

import (
	"fmt"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// A big commit is too much for a bundle. For a huge one, followers get three seconds.
var (
	big  = chunktest.Shape{Depth: 2, Fanout: 24, LeafSize: 4096}
	huge = chunktest.Shape{Depth: 2, Fanout: 24, LeafSize: 64 << 10}
)

func TestAWriteThroughAnyVoterIsReadOnEvery(t *testing.T) {
	for _, voters := range []int{1, 3, 5} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters, nil)
				main := r.nodes[0].create("main", small)
				for i := range 30 {
					r.nodes[i%voters].shows(main)
					r.nodes[i%voters].edit(main, 1)
					mark, err := r.nodes[(i+1)%voters].Prove(t.Context())
					require.NoError(t, err)
					require.EqualValues(t, i+2, mark.Position)
				}
				r.agree(main)
			})
		})
	}
}

func TestRefusalsMakeNoEntry(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		n := others[0]
		main := n.create("main", small)
		stale := *main
		n.edit(main, 1)

		var conflict *reflog.ConflictError
		require.ErrorAs(t, n.set(&stale, r.graph.Edit(stale.state.Target)), &conflict)
		torn := r.graph.Edit(main.state.Target)
		torn.Chunks = torn.Chunks[1:]
		var missing *chunk.MissingError
		require.ErrorAs(t, n.set(main, torn), &missing)
		require.ErrorIs(t, n.set(main, chunktest.Commit{Root: main.state.Target}), reflog.ErrNoChange)

		require.NoError(t, n.SetMirror(t.Context(), database, "https://user:secret@source"))
		require.Equal(t, map[string]string{database: "https://user:secret@source"}, n.Mirrors())
		err := n.set(main, r.graph.Edit(main.state.Target))
		require.ErrorIs(t, err, repo.ErrMirrored)
		require.NotContains(t, err.Error(), "secret")
		require.NoError(t, n.SetMirror(t.Context(), database, ""))

		n.edit(main, 1)
		r.agree(main)
		require.EqualValues(t, 5, n.store.Head().Position, "three writes, and two decisions")
	})
}

func TestWritersRideThroughElections(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		var branches []*branch
		var confirmed atomic.Uint64
		for round := range 3 {
			leader, others := r.roles()
			var writers sync.WaitGroup
			var done atomic.Bool
			for i := range 8 {
				n := others[i%2]
				b := n.create(fmt.Sprint(round, "-", i), small)
				branches = append(branches, b)
				confirmed.Add(1)
				writers.Go(func() {
					for !done.Load() && assert.NoError(t, n.set(b, r.graph.Edit(b.state.Target))) {
						confirmed.Add(1)
					}
				})
			}
			more := func() {
				goal := confirmed.Load() + 50
				r.await("writes", func() bool { return confirmed.Load() > goal })
			}
			more()
			leader.stop()
			more()
			done.Store(true)
			writers.Wait()
			leader.start()
			r.agree(branches...)
			require.EqualValues(t, confirmed.Load(), leader.store.Head().Position)
		}
	})
}

func TestABigCommitIsOnAMajorityWhenConfirmed(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		others[1].stop()
		imported := others[0].create("imported", big)
		others[0].edit(imported, 1)

		leader.stop()
		others[0].restartFrom(emptyDisk())
		leader.start()
		others[1].start()
		r.agree(main, imported)
	})
}

// A voter that has collected an orphan gets it back before it acknowledges a branch that revives it.
func TestAVoterFetchesWhatItPruned(t *testing.T) {
	for _, pruner := range []string{"leader", "follower"} {
		t.Run(pruner, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, keepNoHistory)
				leader, others := r.roles()
				origin, pruned := leader, others[0]
				if pruner == "leader" {
					origin, pruned = pruned, origin
				}
				main, doomed := origin.create("main", small), origin.create("doomed", small)
				orphan := doomed.state.Target
				require.NoError(t, origin.set(doomed, chunktest.Commit{}))
				r.agree(main)
				// Above the group's floor, the backfill would bring back the log, and with it the orphan.
				floor := pruned.store.Head().Position
				r.await("the floor to reach the delete", func() bool { return pruned.seat.roster().Rules.Floor == floor })
				others[1].stop()
				_, err := pruned.store.Collect(t.Context(), store.CollectOptions{Floor: floor, Full: true})
				require.NoError(t, err)
				view := pruned.store.View()
				has, err := view.Has(orphan)
				view.Release()
				require.NoError(t, err)
				require.False(t, has)

				revived := &branch{name: "doomed"}
				require.NoError(t, origin.set(revived, chunktest.Commit{Root: orphan}))
				pruned.stop()
				origin.restartFrom(emptyDisk())
				pruned.start()
				others[1].start()
				r.agree(main, revived)
			})
		})
	}
}

func TestAWatchTravelsWithItsWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		main := n.create("main", small)
		view := n.store.View()
		defer view.Release()
		watch, err := reflog.NewWatch(view, database, "bots/*")
		require.NoError(t, err)
		submit := func(name string) error {
			_, err := n.Submit(t.Context(), &reflog.Proposal{
				Database: database, Watches: []reflog.Watch{watch},
				Updates: []reflog.Update{{Name: name, Target: main.state.Target}},
			}, nil)
			return err
		}
		require.NoError(t, submit("other"))
		require.NoError(t, submit("bots/1"))
		require.ErrorContains(t, submit("later"), "changed meanwhile")
	})
}
