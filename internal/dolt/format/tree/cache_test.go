package tree_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
)

func TestWrittenNodesMayHaveAllOfTheCache(t *testing.T) {
	const cacheBytes, valueBytes = 4 << 20, 100
	store, entries := &countedReads{ReadWriter: dolttest.NewMemory()}, map[string]string{}
	for i := range cacheBytes / 4 / valueBytes {
		entries[fmt.Sprintf("%08d", i)] = strings.Repeat("v", valueBytes)
	}
	written := apply(t, tree.Source{Chunks: store, Cache: tree.NewCache(cacheBytes)}.Empty(bytewise()), store, entries)
	for key := range entries {
		_, found, err := written.Get(t.Context(), []byte(key))
		require.NoError(t, err)
		require.True(t, found)
	}
	require.Less(t, store.reads.Load(), int64(10), "of about 300 leaves, a few may meet a full set")
}
