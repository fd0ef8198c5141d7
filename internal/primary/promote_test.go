package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

// inDoubt stops a group whose leader has one write in its Raft log that it never saw committed.
func inDoubt(t *testing.T) (leader *node, main *branch, committed reflog.Position) {
	r := newRig(t, 3, nil)
	leader, others := r.roles()
	main = leader.create("main", small)
	leader.edit(main, 2)
	r.agree(main)
	committed = leader.store.Head().Position
	for _, n := range others {
		n.full.Store(true) // they answer heartbeats, and save nothing
	}
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	commit := r.graph.Edit(main.state.Target)
	_, err := leader.submit(ctx, reflog.Update{Name: main.name, Expect: main.state, Target: commit.Root}, commit.Chunks)
	require.Error(t, err)
	r.await("the write to be on the leader's disk", func() bool {
		logged, err := wal.Read(disktest.Over(leader.copyDisk()), wal.DirIn(leader.dir), 0)
		return err == nil && machine.TailOf(logged, leader.seat.standing().Checkpoint).HasWrites()
	})
	for _, n := range r.nodes {
		n.stop()
	}
	main.state.Target = commit.Root
	return leader, main, committed
}

// leaveInDoubt stops the group once its leader has logged some writes that no other voter has saved.
func (n *node) leaveInDoubt(others []*node, writes int) {
	r := n.rig
	for _, other := range others {
		other.full.Store(true)
	}
	ctx, cancel := context.WithCancel(r.Context())
	var writers sync.WaitGroup
	for i := range writes {
		commit := r.graph.Tree(small)
		writers.Go(func() {
			_, _ = n.submit(ctx, reflog.Update{Name: fmt.Sprint("doubtful-", i), Target: commit.Root}, commit.Chunks)
		})
	}
	r.await("the writes to be on the leader's disk", func() bool { return n.writesInDoubt() == writes })
	cancel()
	writers.Wait()
	for _, each := range r.nodes {
		each.stop()
	}
}

// writesInDoubt counts those on a running voter's disk that it has not applied.
func (n *node) writesInDoubt() int {
	logged, _ := wal.Read(disktest.Over(n.copyDisk()), wal.DirIn(n.dir), 0) // the caller asks again
	isOther := func(e consensus.Committed) bool { return !command.IsWrite(e.Data) }
	return len(slices.DeleteFunc(machine.TailOf(logged, n.seat.standing().Checkpoint).Entries, isOther))
}

func (n *node) promoteOptions(st *store.Store) promotion.Options {
	return promotion.Options{
		Store: st, Format: chunktest.Format{}, Dir: n.dir, FS: disktest.Over(n.fs()), Self: consensus.Member(n.voter),
		Peers: namesOf(n.rig.voters()), GroupSecret: n.credentials.GroupSecret,
	}
}

func (n *node) plan(shown ...reflog.Mark) promotion.Plan {
	opts := n.promoteOptions(n.openStore())
	before := opts.Store.Head()
	opts.Shown = shown
	plan, err := promotion.MakePlan(n.rig.Context(), opts)
	require.Equal(n.rig, before, opts.Store.Head())
	require.NoError(n.rig, errors.Join(err, opts.Store.Close()))
	return plan
}

func (n *node) promoteAndStart(shown ...reflog.Mark) {
	opts := n.promoteOptions(n.openStore())
	opts.Shown = shown
	_, err := promotion.Promote(n.rig.Context(), opts)
	require.NoError(n.rig, errors.Join(err, opts.Store.Close()))
	n.start()
}

func TestAWriteInDoubtBelongsToTheNewEpochUnlessANodeShowsIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, main, committed := inDoubt(t)
		before := leader.copyDisk()
		landed := leader.plan().Head
		require.Equal(t, committed+1, landed.Position, "the plan counts the Raft log")
		other := landed
		other.Hash[0]++
		require.Equal(t, []reflog.Mark{other}, leader.plan(landed, other).Foreign)

		for shown, wantKept := range map[reflog.Mark]reflog.Position{other: committed, landed: landed.Position} {
			leader.disk = before.CrashClone(vfs.CrashCloneCfg{})
			leader.promoteAndStart(shown)
			leader.shows(main)
			require.Equal(t, wantKept, leader.store.Head().Holes()[0].After)
			leader.stop()
		}
	})
}

func TestWritesInDoubtThatAreSetAsideChangeNoBranchAndLoseNoCommit(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main, old := leader.create("refs/heads/main", small), others[0].create("refs/heads/old", small)
		r.agree(main, old)
		for _, n := range others {
			n.full.Store(true)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		awaitLogged := func(writes int) {
			r.await(fmt.Sprint("write ", writes, " to be logged"), func() bool { return leader.writesInDoubt() == writes })
		}
		propose := func(via *node, b *branch, commit chunktest.Commit) {
			update := reflog.Update{Name: b.name, Expect: b.state, Target: commit.Root}
			writers.Go(func() { _, _ = via.submit(ctx, update, commit.Chunks) })
		}
		chained, rival, tip := r.edits(main.state.Target, 2), r.graph.Tree(small), *main
		var earlier repo.Link
		for _, commit := range chained {
			link := leader.Sequencer().Chain(moveOf(&tip, commit.Root), leader.stageOf(commit), earlier)
			earlier, tip.state.Target = link, commit.Root
			writers.Go(func() { _, _ = link.Submit(ctx) })
		}
		awaitLogged(2)
		onlyOwn := leader.copyDisk()
		propose(others[0], old, chunktest.Commit{})
		propose(leader, main, rival)
		awaitLogged(4)
		cancel()
		writers.Wait()
		for _, n := range r.nodes {
			n.stop()
		}
		all := leader.disk
		leader.disk = onlyOwn
		require.False(t, leader.plan().MayBeRefused, "its own clients have had no outcome")
		leader.disk = all
		require.True(t, leader.plan().MayBeRefused)

		opts := leader.promoteOptions(leader.openStore())
		opts.InDoubt = promotion.SetInDoubtAside
		head, err := promotion.Promote(t.Context(), opts)
		require.NoError(t, errors.Join(err, opts.Store.Close()))
		leader.start()
		leader.shows(main, old)
		view := leader.store.View()
		defer view.Release()
		var recovered []chunk.Addr
		for ref, err := range view.Refs(database, fmt.Sprintf("refs/heads/recovered/%d/main", head.Epoch.Number)) {
			require.NoError(t, err)
			leader.shows(&branch{ref.Name, ref.State})
			recovered = append(recovered, ref.Target)
		}
		require.Equal(t, []chunk.Addr{tip.state.Target, rival.Root}, recovered)
	})
}

func TestAPromotionKeepsThePositionThatItsPlanNames(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, _, _ := inDoubt(t)
		before := leader.copyDisk()
		for _, shown := range []reflog.Mark{{}, leader.plan().Head} {
			leader.disk = before.CrashClone(vfs.CrashCloneCfg{})
			planned := leader.plan(shown).Confirmed.Position
			leader.promoteAndStart(shown)
			require.Equal(t, planned, leader.store.Head().Holes()[0].After)
			leader.stop()
		}
	})
}

func TestTheLogOfADeposedLeaderYieldsToAShorterOneOfALaterTerm(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		deposed, others := r.roles()
		main := deposed.create("main", small)
		r.agree(main)
		deposed.leaveInDoubt(others, 4)
		// The others have heard nothing more, and go on while it is cut off. Only the disks matter here.
		before := deposed.copyDisk()
		for _, n := range others {
			n.full.Store(false)
			n.start()
		}
		deposed.restartFrom(emptyDisk())
		r.awaitReady(r.nodes...)
		others[0].edit(main, 1)
		r.agree(main)
		deposed.stop()
		others[0].stop()
		deposed.disk = before

		old, later := deposed.plan(), others[0].plan()
		require.Greater(t, old.Head.Position, later.Head.Position)
		require.True(t, old.Log.Yields(later.Log))
		require.False(t, later.Log.Yields(old.Log))
	})
}

// takeRaftLogOf leaves a stopped voter as if it had been sent another's entries, and not the chunks of big commits.
func (n *node) takeRaftLogOf(other *node, isKnownCommitted bool) {
	logged, err := wal.Read(disktest.Over(other.fs()), wal.DirIn(other.dir), 0)
	require.NoError(n.rig, err)
	if isKnownCommitted {
		logged.Commit = logged.Entries[len(logged.Entries)-1].GetIndex()
	}
	record := consensus.Record{State: logged.State, Entries: logged.Entries, Reset: true}
	require.NoError(n.rig, wal.Create(disktest.Over(n.fs()), wal.DirIn(n.dir), record))
}

func TestAPromotionGivesAMergeTheGroupsVerdictThoughItLacksTheSource(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isRewritten := range []bool{true, false} {
			r := newRig(t, 3, nil)
			leader, others := r.roles()
			slow := others[0]
			main, side := leader.create("main", small), leader.create("side", small)
			r.agree(main, side)
			slow.stop()

			merge := leader.link(main, r.graph.Edit(main.state.Target))
			merge.Guards = []reflog.Guard{{Name: side.name, Incarnation: side.state.Incarnation, Reaches: side.state.Target}}
			sourceHasMoved, outcome := make(chan struct{}), make(chan error)
			go func() {
				_, err := leader.writer.submitWrite(t.Context(), merge, order{after: sourceHasMoved})
				outcome <- err
			}()
			synctest.Wait()
			lacked := r.graph.Tree(big)
			move := reflog.Update{Name: side.name, Expect: side.state, Target: lacked.Root, Force: isRewritten}
			_, err := leader.submit(t.Context(), move, lacked.Chunks)
			require.NoError(t, err)
			close(sourceHasMoved)
			if err := <-outcome; isRewritten {
				require.ErrorAs(t, err, new(*reflog.ConflictError))
			} else {
				require.NoError(t, err)
				main.state.Target = merge.Updates[0].Target
			}
			leader.edit(main, 2)
			leader.stop()
			others[1].stop()

			slow.takeRaftLogOf(leader, true)
			slow.promoteAndStart()
			slow.shows(main)
		}
	})
}

func TestAPromotionKeepsTheWritesAfterACommitThatTheVoterLacks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, isKnownCommitted := range []bool{true, false} {
			r := newRig(t, 3, nil)
			leader, others := r.roles()
			slow := others[0]
			main, imported, old := leader.create("main", small), leader.create("import", small), leader.create("old", small)
			r.agree(main, imported, old)
			slow.stop()
			whole := *imported
			require.NoError(t, leader.set(imported, r.graph.Tree(big)))
			leader.edit(main, 2)
			require.NoError(t, leader.set(old, chunktest.Commit{}))
			leader.stop()
			others[1].stop()

			slow.takeRaftLogOf(leader, isKnownCommitted)

			plan := slow.plan()
			require.Len(t, plan.Lost, 1)
			require.Equal(t, whole.state.Target, plan.Lost[0].BackTo)
			slow.promoteAndStart()
			slow.shows(main, &whole)
			view := slow.store.View()
			state, err := view.Ref(reflog.Ref{Database: database, Name: old.name})
			view.Release()
			require.NoError(t, err)
			require.False(t, state.Exists())

			// A write in doubt has a new position, which no client knows.
			if since := plan.Lost[0].Since; isKnownCommitted {
				head := slow.store.Head()
				require.NoError(t, repo.Need{Kept: since - 1}.Check(head))
				require.ErrorIs(t, repo.Need{Kept: since}.Check(head), repo.ErrStale)
				require.ErrorIs(t, repo.Need{Kept: since + 2}.Check(head), repo.ErrStale)
				require.NoError(t, repo.Need{Kept: head.Epoch.Start}.Check(head))
			}
		}
	})
}

func TestAPromotionUsesWhatDamageHasLeftOfTheRaftLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		n := r.nodes[0]
		before := n.create("before", small)
		n.create("damaged", small)
		after := n.create("after", small)
		n.stop()
		n.damageRecord("damaged")
		require.Contains(t, n.plan().Damage, "damaged")
		n.promoteAndStart()
		n.shows(before)
		view := n.store.View()
		defer view.Release()
		state, err := view.Ref(reflog.Ref{Database: database, Name: after.name})
		require.NoError(t, err)
		require.Equal(t, after.state.Target, state.Target)
	})
}

func TestAPromotionIsRunAgainAfterAPowerLossAtAnyWrite(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, main, committed := inDoubt(t)
		var mu sync.Mutex
		var crashes []*vfs.MemFS
		disk := leader.disk
		watched := disktest.Over(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			if op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpRename {
				mu.Lock()
				defer mu.Unlock()
				crashes = append(crashes, disk.CrashClone(vfs.CrashCloneCfg{}))
			}
			return nil
		})))
		st, err := store.Open(store.Options{
			Dir: leader.dir, FS: watched, Cluster: leader.credentials.Cluster, Format: chunktest.Format{},
			KeepHistory: true, Logger: leader.logger(),
		})
		require.NoError(t, err)
		opts := leader.promoteOptions(st)
		opts.FS = watched
		_, err = promotion.Promote(t.Context(), opts)
		require.NoError(t, errors.Join(err, st.Close()))

		for _, leader.disk = range crashes {
			st := leader.openStore()
			if st.Head().Epoch.Number != 0 {
				require.ErrorIs(t, promotion.CheckFinished(t.Context(), st, status.Relay), promotion.ErrHalfDone)
			}
			require.NoError(t, st.Close())
			leader.promoteAndStart()
			leader.shows(main)
			require.Equal(t, committed, leader.store.Head().Holes()[0].After)
			leader.stop()
		}
	})
}

func TestAVoterThatOnlyLagsDoesNotSayThatThereIsNoQuorum(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		others[0].full.Store(true)
		main := leader.create("main", small)
		r.await("the voter to fall behind", func() bool {
			leader.edit(main, 1)
			return others[0].Status().State == status.Stale
		})
		r.await("it to say why", func() bool { return kinds(others[0].Status().Problems)[0] == status.Behind })
		others[0].full.Store(false)
	})
}

func TestThePlanSaysThatAFirstCopyIsUnfinished(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		lost, heir := r.nodes[0], r.addNode()
		lost.create("main", small)
		records, err := lost.store.Records(0, 1<<20)
		require.NoError(t, err)
		view, st := lost.store.View(), heir.openStore()
		defer view.Release()
		require.NoError(t, st.Replace(t.Context(), view.Head(), time.Time{}, view.All(), nil, nil))
		require.NoError(t, errors.Join(st.Prepend(t.Context(), records, nil), st.Close()))
		plan := heir.plan()
		require.NotZero(t, plan.Lost[0].Since, "its log reaches back to where the ref was made")
		require.True(t, plan.Unfinished)
	})
}
