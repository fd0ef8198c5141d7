package cargo_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cargo"
	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/ledger"
)

var format chunktest.Format

func pack(t testing.TB, graph *chunktest.Graph, old chunk.Addr, commit chunktest.Commit) []byte {
	update := ledger.Update{Name: "b", Target: commit.Root}
	if !old.IsZero() {
		update.Expect = ledger.State{Incarnation: 1, Target: old}
	}
	packed, err := cargo.Pack(t.Context(), format, graph, &ledger.Proposal{Updates: []ledger.Update{update}}, commit.Chunks)
	require.NoError(t, err)
	return packed
}

func TestChunksComeOutAsTheyWentIn(t *testing.T) {
	for seed := range uint64(40) {
		graph := chunktest.NewGraph(seed)
		shape := chunktest.Shape{Depth: int(seed % 3), Fanout: 2 + int(seed%7), LeafSize: 1 + int(seed*seed*seed%9000)}
		var old chunk.Addr
		for _, next := range []func(chunk.Addr) chunktest.Commit{
			func(chunk.Addr) chunktest.Commit { return graph.Tree(shape) }, graph.Edit, graph.Edit, graph.Amend,
			func(chunk.Addr) chunktest.Commit { return graph.Tree(shape) },
		} {
			commit := next(old)
			contents, err := cargo.Unpack(t.Context(), format, graph, pack(t, graph, old, commit))
			require.NoError(t, err)
			require.Equal(t, commit.Chunks, contents.Chunks)
			old = commit.Root
		}
	}
}

func TestAnEditLeansOnWhatItReplaces(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 20})
	edit := graph.Edit(tree.Root)
	packed := pack(t, graph, tree.Root, edit)
	require.Less(t, 10*len(packed), len(pack(t, graph, chunk.Addr{}, edit)))

	contents, err := cargo.Unpack(t.Context(), format, graph, packed)
	require.NoError(t, err)
	for i, c := range contents.Chunks {
		if len(c.Data) > 1000 {
			require.Equal(t, edit.Replaces[c.Addr], contents.Edits[i].Base.Addr)
		}
	}

	_, err = cargo.Unpack(t.Context(), format, chunktest.NewGraph(2), packed)
	require.True(t, chunk.IsMissing(err), "got %v", err)
}

func TestACargoCannotSwellPastItsLimit(t *testing.T) {
	zeros := chunktest.New(make([]byte, cargo.MaxSize/2))
	graph := chunktest.NewGraph(1)
	packed := pack(t, graph, chunk.Addr{}, chunktest.Commit{Root: zeros.Addr, Chunks: []chunk.Chunk{zeros, zeros}})
	_, err := cargo.Unpack(t.Context(), format, graph, packed)
	require.ErrorContains(t, err, "over the limit")
}

func FuzzUnpack(f *testing.F) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 40})
	f.Add(pack(f, graph, chunk.Addr{}, tree))
	f.Add(pack(f, graph, tree.Root, graph.Edit(tree.Root)))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents, _ := cargo.Unpack(t.Context(), format, graph, data)
		size := 0
		for _, c := range contents.Chunks {
			require.Equal(t, format.Hash(c.Data), c.Addr)
			size += len(c.Data)
		}
		require.LessOrEqual(t, size, cargo.MaxSize)
	})
}
