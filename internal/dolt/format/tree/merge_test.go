package tree_test

import (
	"context"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestAMergeGivesTheTreeOfBothEditsOrFindsTheirOverlap(t *testing.T) {
	for seed, keySize := range []int{4, 40, 400, 900, 3000} {
		t.Run(fmt.Sprint(keySize), func(t *testing.T) {
			t.Parallel()
			random, store := rand.New(rand.NewPCG(uint64(seed), 3)), dolttest.NewMemory()
			base := tree.Source{Chunks: store, Cache: tree.NewCache(1 << 20)}.Empty(bytewise())
			for range 60 {
				ourEdits, theirEdits := randomEdits(random, keySize), randomEdits(random, keySize)
				ourShare := random.IntN(3)
				for _, key := range slices.Sorted(maps.Keys(ourEdits)) {
					if _, both := theirEdits[key]; both && random.IntN(2) < ourShare {
						delete(theirEdits, key)
					} else if both {
						delete(ourEdits, key)
					}
				}
				ours, theirs := apply(t, base, store, ourEdits), apply(t, base, store, theirEdits)
				merged, err := tree.Merge(t.Context(), store, base, ours, theirs)
				require.NoError(t, err)
				require.Equal(t, apply(t, ours, store, theirEdits).Root.Bytes(), merged.Root.Bytes())

				var changes []tree.Difference
				for d, err := range tree.Diff(t.Context(), base, ours) {
					require.NoError(t, err)
					changes = append(changes, d)
				}
				if len(changes) > 0 {
					d := changes[random.IntN(len(changes))]
					values := slices.DeleteFunc([]string{"other", string(d.To.Value), ""},
						func(value string) bool { return value == string(d.From.Value) })
					theirs = apply(t, theirs, store, map[string]string{string(d.Key()): values[random.IntN(len(values))]})
					_, err = tree.Merge(t.Context(), store, base, ours, theirs)
					require.ErrorIs(t, err, tree.ErrOverlap)
				}
				base = merged
			}
		})
	}
}

type countedReads struct {
	chunk.ReadWriter
	reads atomic.Int64
}

func (c *countedReads) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	c.reads.Add(1)
	return c.ReadWriter.Get(ctx, addr)
}

func TestAMergeTakesWholeWhatOnlyOneSideChanged(t *testing.T) {
	span := func(first, end int, value string) map[string]string {
		entries := map[string]string{}
		for i := first; i < end; i++ {
			entries[fmt.Sprintf("%0100d", i)] = value
		}
		return entries
	}
	store := &countedReads{ReadWriter: dolttest.NewMemory()}
	base := build(t, store, span(0, 40_000, "old"))
	ours, theirs := apply(t, base, store, span(0, 20_000, "ours")), apply(t, base, store, span(20_000, 60_000, "theirs"))
	store.reads.Store(0)
	merged, err := tree.Merge(t.Context(), store, base, ours, theirs)
	require.NoError(t, err)
	require.EqualValues(t, 60_000, merged.Count())
	require.Less(t, store.reads.Load(), int64(150), "of over 1,500 leaves")
}

type countedWrites struct {
	chunk.ReadWriter
	writes atomic.Int64
}

func (c *countedWrites) PutChunk(ctx context.Context, made chunk.Chunk) error {
	c.writes.Add(1)
	return c.ReadWriter.PutChunk(ctx, made)
}

// Only a merge of many nodes is cut into parts, each of which writes some in vain.
func TestAMergeWritesLittleMoreThanItsResultHas(t *testing.T) {
	const rows = 20_000
	random, store := rand.New(rand.NewPCG(4, 4)), &countedWrites{ReadWriter: dolttest.NewMemory()}
	key := func(i int) string { return fmt.Sprintf("%0100d", i) }
	entries := map[string]string{}
	for i := range rows {
		entries[key(3*i)] = "old"
	}
	base := build(t, store, entries)
	for round := range 30 {
		var edits [2]map[string]string
		for side := range edits {
			edits[side] = map[string]string{}
			for range 20 << (round % 7) {
				edits[side][key(2*random.IntN(3*rows/2)+side)] = []string{"new", "longer than before", ""}[random.IntN(3)]
			}
		}
		ours, theirs := apply(t, base, store, edits[0]), apply(t, base, store, edits[1])
		want := apply(t, ours, store, edits[1])
		store.writes.Store(0)
		merged, err := tree.Merge(t.Context(), store, base, ours, theirs)
		require.NoError(t, err)
		require.Equal(t, want.Root.Bytes(), merged.Root.Bytes())

		written, needed := store.writes.Load(), nodesOf(t, store, merged)
		for _, side := range []tree.Tree{ours, theirs} {
			for addr := range nodesOf(t, store, side) {
				delete(needed, addr)
			}
		}
		require.LessOrEqual(t, written, int64(2*len(needed)+4))
	}
}

func nodesOf(t *testing.T, store chunk.Getter, of tree.Tree) map[chunk.Addr]bool {
	nodes := map[chunk.Addr]bool{}
	for todo := [][]byte{of.Root.Bytes()}; len(todo) > 0; todo = todo[1:] {
		children, err := serial.Format{}.Children(nil, todo[0])
		require.NoError(t, err)
		for _, addr := range children {
			data, err := store.Get(t.Context(), addr)
			require.NoError(t, err)
			nodes[addr], todo = true, append(todo, data)
		}
	}
	return nodes
}
