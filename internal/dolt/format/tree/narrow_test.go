package tree_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestANarrowedDiffIsThePartOfTheWholeInItsRange(t *testing.T) {
	const size = 30_000
	random, store, entries := rand.New(rand.NewPCG(1, 1)), dolttest.NewMemory(), map[string]string{}
	key := func(i int) string { return fmt.Sprintf("%08d", i) }
	for i := 0; i < size; i += 2 {
		entries[key(i)] = strings.Repeat("v", 200)
	}
	from := build(t, store, entries)
	for range 40 {
		edits := map[string]string{}
		for range 1 << random.IntN(12) {
			edits[key(random.IntN(size))] = strings.Repeat("w", 200)
		}
		to := apply(t, from, store, edits)
		first := random.IntN(size)
		low, high := key(first), key(first+random.IntN(1<<random.IntN(15)))
		within := func(key []byte) int {
			return min(strings.Compare(string(key), low), 0) + max(strings.Compare(string(key), high), 0)
		}
		var want, got []string
		for difference, err := range tree.Diff(t.Context(), from, to) {
			require.NoError(t, err)
			if within(difference.Key()) == 0 {
				want = append(want, string(difference.Key()))
			}
		}
		far := &farChunks{Getter: store, sentFor: map[chunk.Addr]bool{}, read: map[chunk.Addr]bool{}}
		a, b := from, to
		a.Source, b.Source = tree.Source{Chunks: far}, tree.Source{Chunks: far}
		differ, err := tree.NewDiffer(t.Context(), a, b)
		require.NoError(t, err)
		differ.Narrow(within)
		for {
			difference, found, err := differ.Next(t.Context())
			require.NoError(t, err)
			if !found {
				break
			}
			got = append(got, string(difference.Key()))
		}
		require.Equal(t, want, got, "from %s to %s", low, high)
		require.Zero(t, far.surprises, "nodes that were not prefetched")
	}
}
