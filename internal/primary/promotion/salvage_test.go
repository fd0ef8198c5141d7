package promotion

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// replicaWithShortLog has moved a branch three times. It has only the first target, and only the last entry.
func replicaWithShortLog(t *testing.T) (_ *store.Store, first chunk.Addr) {
	st, err := store.Open(store.Options{Dir: "data", FS: disktest.Memory(), Format: chunktest.Format{}})
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, st.Close()) })
	point := func(target chunk.Addr, chunks []chunk.Chunk) {
		view := st.View()
		defer view.Release()
		state, err := view.Ref(reflog.Ref{Database: "db", Name: "refs/heads/main"})
		require.NoError(t, err)
		update := reflog.Update{Name: "refs/heads/main", Expect: state, Target: target}
		proposal := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{update}}
		entry, err := reflog.Next(view.Head(), view, proposal, time.Now())
		require.NoError(t, err)
		batch := store.Batch{Record: store.Record{Entry: entry}, Chunks: chunks, MayLack: chunks == nil}
		require.NoError(t, st.Apply(t.Context(), batch))
	}
	graph := chunktest.NewGraph(1)
	whole := graph.Tree(chunktest.Shape{LeafSize: 100})
	point(whole.Root, whole.Chunks)
	point(graph.Edit(whole.Root).Root, nil)
	point(graph.Amend(whole.Root).Root, nil)
	st.AskForRoom()
	_, err = st.Collect(t.Context(), store.CollectOptions{Floor: 2, Full: true})
	require.NoError(t, err)
	require.EqualValues(t, 2, st.Oldest())
	return st, whole.Root
}

func TestABranchGoesBackAlthoughAFullDiskHasPrunedItsMoves(t *testing.T) {
	st, first := replicaWithShortLog(t)
	_, lost, err := (&salvage{store: st, format: chunktest.Format{}}).loss()
	require.NoError(t, err)
	require.Len(t, lost, 1)
	require.Equal(t, first, lost[0].BackTo)
}
