package patch

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// itemsOf lists the chunks of an edit from the top down, each with the one that it replaces.
func itemsOf(t *testing.T, graph *chunktest.Graph, edit chunktest.Commit) (items []Item) {
	var parent Source
	for _, c := range slices.Backward(edit.Chunks) {
		source := Source{Chunk: chunk.Chunk{Addr: edit.Replaces[c.Addr]}}
		if source.Data, _ = graph.Get(t.Context(), source.Addr); source.Data == nil {
			items = append(items, Item{Chunk: c})
			continue
		}
		siblings, _ := chunktest.Format{}.Children(nil, parent.Data)
		if place := slices.Index(siblings, source.Addr); place >= 0 {
			source.Parent, source.Place = parent.Addr, int32(place)
		}
		items, parent = append(items, Item{c, []Source{source}}), source
	}
	return items
}

func TestAWrongBitInAPatchIsFoundBeforeItIsSent(t *testing.T) {
	graph := chunktest.NewGraph(1)
	items := itemsOf(t, graph, graph.Amend(graph.Tree(chunktest.Shape{Depth: 3, Fanout: 6, LeafSize: 300}).Root))
	m := maker{format: chunktest.Format{}, items: items, Result: Result{Edits: make([]chunk.Edit, len(items))}}
	patch, err := m.make(t.Context(), graph)
	require.NoError(t, err)
	require.NoError(t, m.check(patch))
	require.NotZero(t, items[len(items)-1].Sources[0].Parent)
	for bit := -1; bit < 8*len(patch); bit++ {
		spoiled := slices.Clone(patch)
		if bit >= 0 {
			spoiled[bit/8] ^= 1 << (bit % 8)
		}
		if m.check(spoiled) == nil {
			got, err := Apply(t.Context(), m.format, graph, spoiled, &Budget{})
			require.NoError(t, err)
			require.Equal(t, m.Result, got, "bit %d", bit)
		}
	}
}

func TestAChunkNeedsNoSourceFromWhichItTakesNothing(t *testing.T) {
	graph, shape := chunktest.NewGraph(1), chunktest.Shape{LeafSize: 3000}
	old, unrelated := graph.Tree(shape).Chunks[0], graph.Tree(shape).Chunks[0]
	patch, err := Make(t.Context(), chunktest.Format{}, graph, []Item{{unrelated, []Source{{Chunk: old}}}})
	require.NoError(t, err)
	got, err := Apply(t.Context(), chunktest.Format{}, chunktest.NewGraph(2), patch, &Budget{})
	require.NoError(t, err)
	require.Equal(t, []chunk.Chunk{unrelated}, got.Chunks)
}
