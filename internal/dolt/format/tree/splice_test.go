package tree_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

func TestSplicedEditsGiveTheSameTree(t *testing.T) {
	for seed, keySize := range []int{4, 40, 400, 900, 3000} {
		t.Run(fmt.Sprint(keySize), func(t *testing.T) {
			t.Parallel()
			random, store := rand.New(rand.NewPCG(uint64(seed), 2)), dolttest.NewMemory()
			current := tree.Source{Chunks: store}.Empty(bytewise())
			for range 60 {
				edits := randomEdits(random, keySize)
				var parts []tree.Tree
				var seams [][]byte
				for keys := range slices.Chunk(slices.Sorted(maps.Keys(edits)), len(edits)/(1+random.IntN(5))+1) {
					share := map[string]string{}
					for _, key := range keys {
						share[key] = edits[key]
					}
					parts, seams = append(parts, apply(t, current, store, share)), append(seams, []byte(keys[0]))
				}
				spliced, err := tree.Splice(t.Context(), store, parts, seams[1:])
				require.NoError(t, err)
				require.Equal(t, apply(t, current, store, edits).Root.Bytes(), spliced.Root.Bytes())
				current = spliced
			}
		})
	}
}
