package primary

import (
	"context"
	"fmt"
	"io"
	"reflect"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

func shortRaftLog(opts *Options) { opts.RaftLogBytes = 1 }

func TestConfirmedWritesSurviveAPowerLossOfAllVoters(t *testing.T) {
	for _, voters := range []int{1, 3} {
		t.Run(fmt.Sprint(voters), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, voters, nil)
				main := r.nodes[0].create("main", small)
				for range 3 {
					r.nodes[0].edit(main, 10)
					require.Less(t, r.nodes[0].store.Durable().Position, r.nodes[0].store.Head().Position,
						"the Raft log is not being tested")
					for _, n := range r.nodes {
						n.stop()
					}
					for _, n := range r.nodes {
						n.start()
					}
					r.agree(main)
				}
			})
		})
	}
}

// A chunk that a stage has admitted is present before it is durable, and replaying the Raft log cannot bring it back.
func TestAWriteThatLeansOnAnAdmittedChunkSurvivesAPowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n, commit := r.nodes[0], r.graph.Tree(small)
		stage := n.store.NewStage()
		defer stage.Close()
		for _, c := range commit.Chunks {
			require.NoError(t, stage.PutChunk(t.Context(), c))
		}
		_, err := stage.Admit(t.Context(), []chunk.Addr{commit.Root})
		require.NoError(t, err)
		main := &branch{name: "main"}
		require.NoError(t, n.set(main, chunktest.Commit{Root: commit.Root}))
		n.stop()
		n.start()
		n.shows(main)
	})
}

func TestAnOldDiskAndALaggardDoNotGoOnWithoutAConfirmedWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		a, others := r.roles()
		b, c := others[0], others[1]
		main := a.create("main", small)
		r.agree(main)
		old := b.copyDisk()
		c.stop()
		a.edit(main, 5)
		a.stop()
		b.restartFrom(old)
		c.start()

		b.refuses()
		c.refuses()
		require.Contains(t, b.Status().Problems[0].Detail, a.voter.Name)
		a.start()
		r.agree(main)
	})
}

func TestAVoterRecoversByItself(t *testing.T) {
	damage := func(t *testing.T, n *node, _ *vfs.MemFS) *vfs.MemFS {
		file, err := n.disk.OpenReadWrite("/data/raft/000000000001.raft", vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		defer func(file io.Closer) { require.NoError(t, file.Close()) }(file)
		_, err = file.WriteAt([]byte("damage"), 200)
		require.NoError(t, err)
		return n.disk
	}
	for name, disk := range map[string]func(*testing.T, *node, *vfs.MemFS) *vfs.MemFS{
		"old":     func(_ *testing.T, _ *node, old *vfs.MemFS) *vfs.MemFS { return old },
		"empty":   func(*testing.T, *node, *vfs.MemFS) *vfs.MemFS { return emptyDisk() },
		"damaged": damage,
	} {
		for log, configure := range map[string]func(*Options){"long log": nil, "short log": shortRaftLog} {
			t.Run(name+"/"+log, func(t *testing.T) {
				t.Parallel()
				synctest.Test(t, func(t *testing.T) {
					r := newRig(t, 3, configure)
					leader, others := r.roles()
					n := others[0]
					main := leader.create("main", small)
					old := n.copyDisk()
					leader.edit(main, 20)
					r.agree(main)
					if configure != nil {
						r.await("compaction", func() bool { return reflect.DeepEqual(leader.store.Durable(), leader.store.Head()) })
					}
					n.stop()
					n.restartFrom(disk(t, n, old))
					r.agree(main)
					r.await("the log to be filled in", func() bool { return n.store.Oldest() == 0 })

					leader.stop()
					n.edit(main, 2) // which needs its vote
					r.agree(main)
				})
			})
		}
	}
}

func TestALoneVoterWithADamagedLogWaitsForAnOperator(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		n.edit(n.create("main", small), 3)
		n.stop()
		require.NoError(t, n.disk.RemoveAll("/data/raft"))
		n.start()
		n.refuses()
		require.Contains(t, n.Status().Problems[0].Detail, "promote")
	})
}

func TestALoneVoterFromBeforeTheGroupGrewWaitsForTheOthers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		first := r.nodes[0]
		main := first.create("main", small)
		old := first.copyDisk()
		r.grow(first)
		r.grow(first)
		first.edit(main, 1)
		for _, n := range r.nodes {
			n.stop()
		}
		first.restartFrom(old)
		first.refuses()
		r.nodes[1].start()
		r.nodes[2].start()
		r.agree(main)
	})
}

// The others have pruned what the entries in their Raft logs need, so the laggard cannot go entry by entry.
func TestAVoterBehindTheFloorTakesASnapshot(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, keepNoHistory)
		leader, others := r.roles()
		main := leader.create("main", small)
		others[1].stop()
		require.NoError(t, leader.set(leader.create("import", big), chunktest.Commit{}))
		leader.edit(main, 1)
		r.returnBySnapshot(others[1], main, leader, others[0])
	})
}

func keepNoHistory(o *Options) { o.Hold, o.MinHistory = time.Millisecond, time.Millisecond }

// returnBySnapshot starts a voter once the others have pruned their logs, and the chunks of some entry that it lacks.
func (r *rig) returnBySnapshot(laggard *node, main *branch, others ...*node) {
	r.agree(main)
	floor := others[0].store.Head().Position
	for _, n := range others {
		// Above the group's floor, the backfill would bring back the log and its chunks.
		r.await("the floor to reach the head", func() bool { return n.seat.roster().Rules.Floor == floor })
		r.await("the shipment's lease to end", func() bool {
			collected, err := n.store.Collect(r.Context(), store.CollectOptions{Floor: floor, Full: true})
			return err == nil && collected.ChunksRemoved > 0
		})
	}
	laggard.start()
	r.agree(main)
	require.Equal(r, floor, laggard.store.Oldest(), "a snapshot brings no log")
}

// Each copy takes so long that the group meanwhile writes several times the Raft log that it keeps.
func TestAVoterCatchesUpUnderWritesThatOutrunItsCopy(t *testing.T) {
	for _, disk := range []string{"old", "empty"} {
		t.Run(disk, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, func(opts *Options) { opts.RaftLogBytes = 64 << 10 })
				leader, others := r.roles()
				late, main := others[0], leader.create("main", small)
				late.stop()
				if disk == "empty" {
					late.disk = emptyDisk()
				}
				r.await("compaction", func() bool { leader.edit(main, 10); return leader.store.Durable().Position > 300 })
				for _, n := range r.nodes {
					n.distance.Store(int64(2 * time.Second))
				}
				late.start()
				r.await("the voter to catch up", func() bool {
					level := reflect.DeepEqual(late.store.Head(), leader.store.Head())
					leader.edit(main, 2)
					return level && !late.seat.standing().Copying
				})
				for _, n := range r.nodes {
					n.distance.Store(0)
				}
				r.agree(main)
				// A shipment that brought the snapshot's chunks is kept for some seconds, and is counted here too.
				r.await("the spool to be released", func() bool { return late.store.Stats().SpooledBytes == 0 })

				// What it told the leader that it has must be on its disk.
				late.restartFrom(late.copyDisk())
				r.agree(main)
				leader.stop()
				late.edit(main, 1)
			})
		})
	}
}

func TestAFullDiskCostsOnlyTime(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)
		leader.full.Store(true)
		others[0].edit(main, 3)
		r.await("another leader", func() bool { return others[0].Leading() || others[1].Leading() })
		require.Contains(t, kinds(leader.Status().Problems), status.Disk)
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		if mark, err := leader.Prove(ctx); err == nil {
			require.Equal(t, reflog.Position(4), mark.Position)
		}

		leader.full.Store(false)
		r.agree(main)
		r.await("the problem to clear", func() bool { return len(leader.Status().Problems) == 0 })
	})
}

func kinds(problems []status.Problem) (kinds []status.ProblemKind) {
	for _, problem := range problems {
		kinds = append(kinds, problem.Kind)
	}
	return kinds
}

func TestASnapshotLeavesAStalledLeaderForTheNextOne(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, func(opts *Options) { opts.RaftLogBytes = 64 << 10 })
		leader, others := r.roles()
		late, sound, main := others[0], others[1], leader.create("main", small)
		late.stop()
		r.await("compaction", func() bool { leader.edit(main, 10); return leader.store.Durable().Position > 300 })
		r.agree(main)
		leader.distance.Store(int64(500 * time.Millisecond))
		late.start()
		r.await("the snapshot to begin", func() bool { return late.seat.standing().Copying })
		leader.stallsAll.Store(true)
		r.stall(leader)
		sound.giveUpLogged(main)
		r.await("the others to go on", func() bool {
			found, _ := sound.finds("main", repo.Need{Latest: true}, time.Second)
			return found && sound.Leading() && late.store.Head().Position >= leader.store.Head().Position
		})
		sound.edit(main, 1)
	})
}

func TestALeaderWhoseDiskStallsPassesOverAnHeirThatWasRemovedMeanwhile(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 5, nil)
		leader, others := r.roles()
		r.agree(leader.create("main", small))
		r.stall(leader)
		require.NoError(t, others[1].RemoveVoter(t.Context(), others[0].voter.Name))
		r.await("another leader", func() bool { return slices.ContainsFunc(others[1:], (*node).Leading) })
	})
}
