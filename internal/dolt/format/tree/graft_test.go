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

func TestAGraftGivesTheTreeOfBothEditsOrNone(t *testing.T) {
	const keys = 3000
	var grafted, declined int
	for seed, keySize := range []int{4, 100, 900} {
		random, store := rand.New(rand.NewPCG(uint64(seed), 5)), dolttest.NewMemory()
		key := func(i int) string { return fmt.Sprintf("%0*d", keySize, i) }
		entries := map[string]string{}
		for i := 0; i < keys; i += 2 {
			entries[key(i)] = strings.Repeat("v", 50)
		}
		// Each side has keys of its own, some of them beyond the end. An empty value deletes.
		edits := func(side int) map[string]string {
			changes := map[string]string{}
			for range 1 + random.IntN(3) {
				changes[key(random.IntN(keys+200)&^2|2*side)] = strings.Repeat(fmt.Sprint(random.IntN(10)), 50*random.IntN(3))
			}
			return changes
		}
		base := build(t, store, entries)
		for range 300 {
			theirEdits := edits(1)
			ours, theirs := apply(t, base, store, edits(0)), apply(t, base, store, theirEdits)
			written := dolttest.NewMemory()
			root, err := tree.Graft(t.Context(), written, base, ours, theirs)
			require.NoError(t, err)
			if root == nil {
				declined++
				base = ours
				continue
			}
			grafted++
			joined := tree.Tree{Source: tree.Source{Chunks: chunk.Either(written, store)}, Layout: base.Layout, Root: root}
			for _, err := range tree.Diff(t.Context(), base, joined) {
				require.NoError(t, err, "all its nodes are stored")
			}
			base = apply(t, ours, store, theirEdits)
			require.Equal(t, base.Root.Bytes(), root.Bytes())
		}
	}
	require.Greater(t, grafted, 200)
	require.Greater(t, declined, 100)
}
