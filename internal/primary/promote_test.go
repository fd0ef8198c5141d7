package primary

import (
	"context"
	"errors"
	"math"
	"sync"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// inDoubt stops a group whose leader has one write in its Raft log that it never saw committed.
func inDoubt(t *testing.T) (leader *node, others []*node, main *branch, committed reflog.Position) {
	r := newRig(t, 3, nil)
	leader, others = r.roles()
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
	for _, n := range r.nodes {
		n.stop()
	}
	main.state.Target = commit.Root
	return leader, others, main, committed
}

func (n *node) promoteOptions(st *store.Store) PromoteOptions {
	return PromoteOptions{
		Store: st, Format: chunktest.Format{}, Dir: n.dir, FS: disktest.Over(n.fs()), Self: n.voter,
		Peers: n.rig.voters(), GroupSecret: n.credentials.GroupSecret,
	}
}

func TestAWriteInDoubtBelongsToTheNewEpochUnlessANodeShowsIt(t *testing.T) {
	t.Parallel()
	leader, _, main, committed := inDoubt(t)
	before := leader.copyDisk()

	// Had the write been committed, this is the entry that followers would show.
	st := leader.openStore()
	plan, err := PlanPromotion(t.Context(), leader.promoteOptions(st))
	require.NoError(t, err)
	require.Equal(t, committed, plan.Head.Position)
	require.NoError(t, plan.machine.replay(t.Context(), plan.log, math.MaxUint64))
	landed := st.Head().Mark
	require.Equal(t, committed+1, landed.Position)
	require.NoError(t, st.Close())

	for shown, wantKept := range map[reflog.Hash]reflog.Position{{1}: committed, landed.Hash: landed.Position} {
		leader.disk = before.CrashClone(vfs.CrashCloneCfg{})
		opts := leader.promoteOptions(leader.openStore())
		opts.Shown = func(context.Context, reflog.Position, int) map[reflog.Hash]bool {
			return map[reflog.Hash]bool{shown: true}
		}
		first, err := Promote(t.Context(), opts)
		require.NoError(t, err)
		require.Equal(t, wantKept, first.After())
		require.NoError(t, opts.Store.Close())
		leader.start()
		leader.shows(main)
		leader.stop()
	}
}

func TestAPromotionIsRunAgainAfterAPowerLossAtAnyWrite(t *testing.T) {
	t.Parallel()
	leader, _, main, committed := inDoubt(t)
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
	_, err = Promote(t.Context(), opts)
	require.NoError(t, errors.Join(err, st.Close()))

	interrupted := 0
	for _, leader.disk = range crashes {
		opts := leader.promoteOptions(leader.openStore())
		if checkNotPromoting(opts.Store) != nil {
			interrupted++
		}
		_, err := Promote(t.Context(), opts)
		require.NoError(t, errors.Join(err, opts.Store.Close()))
		leader.start()
		leader.shows(main)
		require.Equal(t, committed, leader.store.Head().Holes()[0].After)
		leader.stop()
	}
	require.Positive(t, interrupted)
}
