package store

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestALeaseTakenWhileAPassWaitsToBeginHolds(t *testing.T) {
	for name, limits := range map[string]limits{"staged on disk": tinyLimits(), "staged in memory": defaultLimits()} {
		t.Run(name, func(t *testing.T) {
			f := newFixture(t, testOptions(vfs.NewMem()), limits)
			commit := f.origin.Tree(smallTree)
			stage := stageOf(t, f.Store, commit.Chunks)

			f.merger.mu.Lock() // as a long merge would
			passed := make(chan error, 1)
			go func() {
				_, err := f.Collect(t.Context(), CollectOptions{Full: true})
				passed <- err
			}()
			require.Eventually(t, func() bool {
				f.mu.Lock()
				defer f.mu.Unlock()
				return f.barrier.marking
			}, time.Minute, time.Millisecond)
			lease, err := stage.Admit(t.Context(), []chunk.Addr{commit.Root})
			f.merger.mu.Unlock()
			require.NoError(t, err)
			defer lease.Release()

			require.NoError(t, <-passed)
			view := f.View()
			defer view.Release()
			_, err = chunktest.Walk(t.Context(), view, commit.Root)
			require.NoError(t, err)
		})
	}
}

func TestAGapKeepsTheLastWholeCommitOfARenamedRef(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	show := func(updates ...reflog.Update) {
		for i := range updates {
			updates[i].Expect = f.origin.refs[branch(updates[i].Name)]
		}
		proposal := &reflog.Proposal{Database: "db", Updates: updates}
		entry, err := reflog.Next(f.Head(), f.origin.refs, proposal, time.Unix(1e9, 0))
		require.NoError(t, err)
		f.origin.refs.apply(entry.Changes)
		require.NoError(t, f.Apply(t.Context(), Batch{Record: Record{Entry: entry}, MayLack: true}))
	}
	f.push("main", f.origin.Tree(smallTree))
	whole := f.push("staging", f.origin.Tree(smallTree))
	imported := f.origin.Edit(whole).Root
	show(reflog.Update{Name: "staging", Target: imported})
	show(reflog.Update{Name: "staging"}, reflog.Update{Name: "candidate", Target: imported})
	show(reflog.Update{Name: "candidate"}, reflog.Update{Name: "release", Target: imported})
	f.mustCollect(CollectOptions{Full: true})
	require.True(t, f.has(whole))

	show(reflog.Update{Name: "release"})
	f.mustCollect(CollectOptions{Full: true})
	require.False(t, f.has(whole))
}
