package primary

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// giveUpOnStalledDisk leaves a write that creates the ref "late" in the log of a lone voter, whose disk stalls until
// resume is called.
func giveUpOnStalledDisk(t *testing.T) (n *node, resume func()) {
	r := newRig(t, 1, nil)
	n = r.nodes[0]
	var stalls atomic.Bool
	ctx, giveUp := context.WithCancel(t.Context())
	recovered := make(chan struct{})
	resume = sync.OnceFunc(func() { close(recovered) })
	r.configure = func(opts *Options) {
		opts.FS = disktest.Over(errorfs.Wrap(n.fs(), errorfs.InjectorFunc(func(op errorfs.Op) error {
			if stalls.Load() && (op.Kind == errorfs.OpFileSync || op.Kind == errorfs.OpFileSyncData) {
				<-recovered
			}
			return nil
		})))
	}
	n.stop()
	n.start()
	r.awaitReady(n)

	t.Cleanup(resume)
	stalls.Store(true)
	commit, failed := r.graph.Tree(small), make(chan error, 1)
	w := &write{Proposal: &reflog.Proposal{
		Database: database, Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "late", Target: commit.Root}},
	}}
	staged, err := n.NewStage()
	require.NoError(t, err)
	defer staged.Close()
	for _, c := range commit.Chunks {
		_, err := staged.Put(ctx, c.Data)
		require.NoError(t, err)
	}
	w.bundle, err = staged.(*stage).bundleFor(ctx, w.Proposal)
	require.NoError(t, err)
	go func() {
		_, err := n.submitWrite(ctx, w, giveUp)
		failed <- err
	}()
	require.ErrorIs(t, <-failed, repo.ErrUnknownOutcome)
	return n, resume
}

func TestAFenceWaitsForAWriteThatWasGivenUp(t *testing.T) {
	t.Parallel()
	n, resume := giveUpOnStalledDisk(t)
	brief, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
	defer cancel()
	require.Error(t, n.Sequencer().Fence(brief))
	resume()
	require.NoError(t, n.Sequencer().Fence(t.Context()))
	view := n.store.View()
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: database, Name: "late"})
	require.NoError(t, err)
	require.True(t, state.Exists())
}

func TestAReadOfThePastWaitsForAWriteThatIsStillLanding(t *testing.T) {
	t.Parallel()
	n, resume := giveUpOnStalledDisk(t)
	need := repo.Need{Latest: true, TakenBy: time.Now()}
	_, err := n.Read(t.Context(), need)
	require.ErrorIs(t, err, repo.ErrStale)
	resume()
	view, err := n.Read(t.Context(), need)
	require.NoError(t, err)
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: database, Name: "late"})
	require.NoError(t, err)
	require.True(t, state.Exists())
}

func TestAWriteThatWaitsForADiskIsDatedWhenItLands(t *testing.T) {
	t.Parallel()
	n, resume := giveUpOnStalledDisk(t)
	before, notLanded := n.store.Head().Position, time.Now()
	resume()
	require.NoError(t, n.Sequencer().Fence(t.Context()))
	view := n.store.View()
	defer view.Release()
	var dated time.Time
	for event, err := range view.Events(before) {
		require.NoError(t, err)
		dated = event.Time
	}
	require.NotZero(t, dated)
	knownbug.Open(t, "as-of-time-changes-later", func(right require.TestingT) {
		require.True(right, dated.After(notLanded))
	})
}
