package tree_test

import (
	"context"
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// farChunks counts the reads of chunks that were not sent for.
type farChunks struct {
	chunk.Getter
	sentFor, read map[chunk.Addr]bool
	surprises     int
}

func (f *farChunks) IsCold() bool { return true }

func (f *farChunks) Prefetch(addrs []chunk.Addr) {
	for _, addr := range addrs {
		f.sentFor[addr] = true
	}
}

func (f *farChunks) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	if !f.sentFor[addr] && chunk.IsDryRun(ctx) {
		return nil, chunk.Postpone(ctx, addr)
	}
	f.read[addr] = true
	if !f.sentFor[addr] {
		f.surprises++
	}
	return f.Getter.Get(ctx, addr)
}

func TestAColdDiffSendsForWhatItReadsAndLittleElse(t *testing.T) {
	store, entries, edits := dolttest.NewMemory(), map[string]string{}, map[string]string{}
	for i := range 30_000 {
		key := fmt.Sprintf("%08d", i)
		entries[key] = strings.Repeat("v", 200)
		if i%100 == 0 {
			edits[key] = strings.Repeat("w", 200)
		}
	}
	from := build(t, store, entries)
	to := apply(t, from, store, edits)
	far := &farChunks{Getter: store, sentFor: map[chunk.Addr]bool{}, read: map[chunk.Addr]bool{}}
	from.Source, to.Source = tree.Source{Chunks: far}, tree.Source{Chunks: far}
	var differences int
	for _, err := range tree.Diff(t.Context(), from, to) {
		require.NoError(t, err)
		differences++
	}
	require.Equal(t, len(edits), differences)
	require.Less(t, far.surprises, len(far.read)/20)
	require.Less(t, len(far.sentFor), len(far.read)*11/10)
}
