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
