package tree_test

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

// withRandomTrees gives trees of many depths, each with some keys that it may have.
func withRandomTrees(t *testing.T, check func(_ tree.Tree, keys [][]byte)) {
	for seed, keySize := range []int{4, 100, 900} {
		random, store := rand.New(rand.NewPCG(uint64(seed), 7)), dolttest.NewMemory()
		current := tree.Source{Chunks: store}.Empty(bytewise())
		for range 30 {
			keys := make([][]byte, random.IntN(tree.FoundTogether+1))
			for i := range keys {
				keys[i] = fmt.Appendf(nil, "%0*d", keySize, random.IntN(1600))
			}
			check(current, keys)
			current = apply(t, current, store, randomEdits(random, keySize))
		}
	}
}

func TestKeysThatAreFoundTogetherAreThoseThatAreFoundAlone(t *testing.T) {
	withRandomTrees(t, func(rows tree.Tree, keys [][]byte) {
		uncached := rows.FindCached(t.Context(), keys)
		rows.Source.Cache = tree.NewCache(256 << 20)
		for i, key := range keys {
			before := rows.FindCached(t.Context(), keys)[i]
			stored, value, _, err := rows.Find(t.Context(), key)
			require.NoError(t, err)
			want := tree.Entry{Key: stored, Value: value}
			require.Subset(t, []tree.Entry{{}, want}, []tree.Entry{uncached[i], before})
			require.Equal(t, want, rows.FindCached(t.Context(), keys)[i])
		}
	})
}

func TestACursorSkipsToWhereASeekWouldPutIt(t *testing.T) {
	withRandomTrees(t, func(rows tree.Tree, keys [][]byte) {
		skipping, err := rows.First(t.Context())
		require.NoError(t, err)
		for _, key := range slices.SortedFunc(slices.Values(keys), bytes.Compare) {
			sought, err := rows.SeekKey(t.Context(), key)
			require.NoError(t, err)
			require.NoError(t, skipping.SkipTo(t.Context(), func(k []byte) (bool, error) { return bytes.Compare(k, key) >= 0, nil }))
			if require.Equal(t, sought.Valid(), skipping.Valid()); sought.Valid() {
				require.Equal(t, sought.Key(), skipping.Key())
			}
			require.Equal(t, sought.Ordinal(), skipping.Ordinal())
		}
	})
}
