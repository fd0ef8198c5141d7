package tree

import (
	"bytes"
	"context"
	"fmt"
	"testing"
	"unique"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

func TestATreeInAnotherOrderIsSearchedEvenIfItDoesNotFitInMemory(t *testing.T) {
	order := func(sign int) Layout {
		return Tuples(func(_ context.Context, a, b []byte) (int, error) { return sign * bytes.Compare(a, b), nil }, nil)
	}
	chunks := memoryChunks{}
	editor := Source{Chunks: chunks}.Empty(order(-1)).Edit(chunks)
	for i := range 5000 {
		require.NoError(t, editor.Put(t.Context(), tuple.Append(nil, fmt.Appendf(nil, "%08d", 5000-i)), tuple.Append(nil, []byte("v"))))
	}
	stored, err := editor.Finish(t.Context())
	require.NoError(t, err)
	stored.Layout = order(1).Doubting(&Doubt{Order: unique.Make("bytes"), Name: "the index"})
	sortWithin := func(room int64) error {
		stored.Source.Cache = NewCache(1 << 20)
		stored.Source.Cache.sorted.maxBytes = room
		_, err := stored.Sorted(t.Context())
		return err
	}
	require.NoError(t, sortWithin(minSortedBytes))
	err = sortWithin(32 << 10)
	knownbug.Open(t, "large-reordered-index-is-refused", "does not fit", func(t require.TestingT) { require.NoError(t, err) })
}
