package patch

import (
	"context"
	"runtime"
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
	require.NoError(t, m.writeScripts(t.Context(), graph))
	patch := join(m.list())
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

// halfFilling reads every other chunk into the reader's buffer, as a store does with those that no cache has.
type halfFilling struct{ chunk.Getter }

func (h halfFilling) GetInto(ctx context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	data, err := h.Get(ctx, addr)
	if addr[0]%2 == 0 {
		data = append(buf[:0], data...)
	}
	return data, err
}

func TestEditsThatArePutOffAreThoseThatAReceiverMakes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(16)) // so that some are idle
	graph, format := chunktest.NewGraph(1), chunktest.Format{}
	var items []Item
	for range 100 {
		for _, it := range itemsOf(t, graph, graph.Amend(graph.Tree(chunktest.Shape{Depth: 2, Fanout: 3, LeafSize: 300}).Root)) {
			for i, source := range it.Sources {
				it.Sources[i] = Source{Chunk: chunk.Chunk{Addr: source.Addr}}
			}
			items = append(items, it)
		}
	}
	patch, made, err := MakeAndCheck(t.Context(), format, halfFilling{graph}, items)
	require.NoError(t, err)
	got, err := Apply(t.Context(), format, graph, patch, &Budget{})
	require.NoError(t, err)
	require.Equal(t, got.Edits, made.Edits)
	require.True(t, slices.ContainsFunc(made.Edits, func(e chunk.Edit) bool { return e.Delta != nil }))
}
