package bundle_test

import (
	"bytes"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

var format chunktest.Format

func pack(t testing.TB, graph *chunktest.Graph, old chunk.Addr, commit chunktest.Commit) []byte {
	update := reflog.Update{Name: "b", Target: commit.Root}
	if !old.IsZero() {
		update.Expect = reflog.State{Incarnation: 1, Target: old}
	}
	packed, fits, err := bundletest.Commit(graph, []reflog.Update{update}, commit.Chunks).Pack(t.Context())
	require.NoError(t, err)
	require.True(t, fits)
	return packed
}

func TestChunksComeOutAsTheyWentIn(t *testing.T) {
	for seed := range uint64(40) {
		graph := chunktest.NewGraph(seed)
		shape := chunktest.Shape{Depth: int(seed % 3), Fanout: 2 + int(seed%7), LeafSize: 1 + int(seed*seed*seed%5000)}
		var old chunk.Addr
		for _, next := range []func(chunk.Addr) chunktest.Commit{
			func(chunk.Addr) chunktest.Commit { return graph.Tree(shape) }, graph.Edit, graph.Edit, graph.Amend,
			func(chunk.Addr) chunktest.Commit { return graph.Tree(shape) },
		} {
			commit := next(old)
			contents, err := bundle.Unpack(t.Context(), format, graph, pack(t, graph, old, commit))
			require.NoError(t, err)
			require.ElementsMatch(t, commit.Chunks, contents.Chunks)
			old = commit.Root
		}
	}
}

// The frame is added after the patch has been checked, so only the receiver can notice.
func TestAWrongBitInABundlesFrameGivesNoChunks(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 3, Fanout: 6, LeafSize: 300})
	for _, packed := range [][]byte{
		pack(t, graph, chunk.Addr{}, tree), pack(t, graph, tree.Root, graph.Edit(tree.Root)), pack(t, graph, tree.Root, graph.Amend(tree.Root)),
	} {
		const versionAndKind = 2
		var frame []int
		for r, at := codec.NewReader(packed[1:]), 0; r.More(); at = len(packed) - r.Len() {
			r.Byte()
			body := r.Bytes()
			for ; at < len(packed)-r.Len()-len(body); at++ {
				frame = append(frame, at)
			}
		}
		require.Greater(t, len(frame), versionAndKind)
		for _, at := range frame {
			for bit := range 8 {
				spoiled := bytes.Clone(packed)
				spoiled[at] ^= 1 << bit
				require.False(t, bundle.IsWorthOpening(spoiled), "byte %d, bit %d", at, bit)
				contents, err := bundle.Unpack(t.Context(), format, graph, spoiled)
				require.Error(t, err, "byte %d, bit %d", at, bit)
				require.Empty(t, contents.Chunks, "byte %d, bit %d", at, bit)
			}
		}
	}
}

func TestAnEditLeansOnWhatItReplaces(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 20})
	edit := graph.Edit(tree.Root)
	packed := pack(t, graph, tree.Root, edit)
	require.Less(t, 10*len(packed), len(pack(t, graph, chunk.Addr{}, edit)))

	contents, err := bundle.Unpack(t.Context(), format, graph, packed)
	require.NoError(t, err)
	for i, c := range contents.Chunks {
		if len(c.Data) > 1000 {
			require.Equal(t, edit.Replaces[c.Addr], contents.Edits[i].Base)
		}
	}

	rest, err := bundle.Unpack(t.Context(), format, chunktest.NewGraph(2),
		bundle.Refer(packed, bundle.Reference{ID: 7, After: 3}))
	require.True(t, chunk.IsMissing(err), "got %v", err)
	require.Subset(t, contents.Chunks, rest.Chunks)
	require.Equal(t, []bundle.Reference{{ID: 7, After: 3}}, rest.Shipments)
}

func TestReferencesMayFollowALongPatch(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 400})
	edit, shipments := graph.Scatter(tree.Root), []bundle.Reference{{ID: 7, After: 3}, {ID: 8, After: 4}}
	packed := pack(t, graph, tree.Root, edit)
	require.True(t, bundle.IsWorthOpening(packed))

	packed = bundle.Refer(packed, shipments...)
	require.False(t, bundle.IsWorthOpening(packed) || bundle.IsInline(packed))
	contents, err := bundle.Unpack(t.Context(), format, graph, packed)
	require.NoError(t, err)
	require.ElementsMatch(t, edit.Chunks, contents.Chunks)
	require.Equal(t, shipments, contents.Shipments)
}

func TestALongStreamComesInPartsAndKeepsItsDeltas(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 2, Fanout: 60, LeafSize: 500})
	edited := chunktest.Commit{Root: tree.Root}
	for range 1500 {
		next := graph.Amend(edited.Root)
		edited = chunktest.Commit{Root: next.Root, Chunks: append(edited.Chunks, next.Chunks...)}
	}
	reached, err := chunktest.Walk(t.Context(), graph, edited.Root)
	require.NoError(t, err)
	want := map[chunk.Addr]int{}
	for _, c := range reached {
		want[c.Addr] = 1
	}
	for _, c := range tree.Chunks {
		delete(want, c.Addr)
	}
	updates := []reflog.Update{{Expect: reflog.State{Incarnation: 1, Target: tree.Root}, Target: edited.Root}}
	_, fits, err := bundletest.Commit(graph, updates, edited.Chunks).Pack(t.Context())
	require.NoError(t, err)
	require.False(t, fits)

	var mu sync.Mutex
	got, deltas := map[chunk.Addr]int{}, 0
	require.NoError(t, bundletest.Commit(graph, updates, edited.Chunks).PackParts(t.Context(), func(part []byte) error {
		contents, err := bundle.Unpack(t.Context(), format, graph, part)
		mu.Lock()
		defer mu.Unlock()
		for i, c := range contents.Chunks {
			got[c.Addr]++
			if contents.Edits[i].Delta != nil {
				deltas++
			}
		}
		return err
	}))
	require.Equal(t, want, got)
	require.GreaterOrEqual(t, deltas, 60, "each inner node is an edit")
}

func TestADensePatchMayBeLongerThanOtherRecords(t *testing.T) {
	for leafSize, isDense := range map[int]bool{40: false, 400: true} {
		graph := chunktest.NewGraph(1)
		tree := graph.Tree(chunktest.Shape{Depth: 3, Fanout: 23, LeafSize: leafSize})
		edit := graph.Scatter(graph.Scatter(graph.Scatter(tree.Root).Root).Root)
		updates := []reflog.Update{{Expect: reflog.State{Incarnation: 1, Target: tree.Root}, Target: edit.Root}}
		packed, fits, err := bundletest.Commit(graph, updates, edit.Chunks).Pack(t.Context())
		require.NoError(t, err)
		require.Equal(t, isDense, fits)
		require.Equal(t, isDense, len(packed) > 300<<10, "%d bytes", len(packed))
	}
}

func TestABundleCannotSwellPastItsLimit(t *testing.T) {
	whole := codec.AppendBytes([]byte{0}, chunk.Pack(make([]byte, 1<<20)))
	_, err := bundle.Unpack(t.Context(), format, nil, append([]byte{1}, bytes.Repeat(whole, patch.MaxSize>>20+1)...))
	require.ErrorContains(t, err, "over the limit")
}

func FuzzUnpack(f *testing.F) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 40})
	f.Add(pack(f, graph, chunk.Addr{}, tree))
	f.Add(pack(f, graph, tree.Root, graph.Edit(tree.Root)))
	f.Fuzz(func(t *testing.T, data []byte) {
		contents, _ := bundle.Unpack(t.Context(), format, graph, data)
		size := 0
		for _, c := range contents.Chunks {
			require.Equal(t, format.Hash(c.Data), c.Addr)
			size += len(c.Data)
		}
		require.LessOrEqual(t, size, patch.MaxSize)
	})
}

func TestAStreamOfLargeChunksComesOutWithParentsFirst(t *testing.T) {
	for seed := range uint64(40) {
		graph := chunktest.NewGraph(seed)
		tree := graph.Tree(chunktest.Shape{
			Depth: int(seed % 3), Fanout: 2 + int(seed%7), LeafSize: 1 + int(seed*seed*seed%9000),
		})
		var chunks []chunk.Chunk
		// The tree is one task, so its parts come in order.
		commit := bundletest.Commit(graph, []reflog.Update{{Target: tree.Root}}, tree.Chunks)
		require.NoError(t, commit.PackParts(t.Context(), func(part []byte) error {
			contents, err := bundle.Unpack(t.Context(), format, graph, bytes.Clone(part))
			chunks = append(chunks, contents.Chunks...)
			return err
		}))
		require.ElementsMatch(t, tree.Chunks, chunks)
		requireParentsFirst(t, tree.Root, chunks)
	}
}

func TestARecordOfManyChunksHasThemAllWithParentsFirst(t *testing.T) {
	graph := chunktest.NewGraph(1)
	tree := graph.Tree(chunktest.Shape{Depth: 3, Fanout: 8, LeafSize: 40})
	packed, fits, err := bundletest.Commit(graph, []reflog.Update{{Target: tree.Root}}, tree.Chunks).Pack(t.Context())
	require.NoError(t, err)
	require.True(t, fits)
	contents, err := bundle.Unpack(t.Context(), format, graph, packed)
	require.NoError(t, err)
	require.Greater(t, len(tree.Chunks), 256, "enough for every packer")
	require.ElementsMatch(t, tree.Chunks, contents.Chunks)
	requireParentsFirst(t, tree.Root, contents.Chunks)
}

func requireParentsFirst(t *testing.T, root chunk.Addr, chunks []chunk.Chunk) {
	known := []chunk.Addr{root}
	for _, c := range chunks {
		require.Contains(t, known, c.Addr)
		children, err := format.Children(nil, c.Data)
		require.NoError(t, err)
		known = append(known, children...)
	}
}
