package vcs

import (
	"bytes"
	"errors"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
)

func TestAPreviewKeepsWhatOutgrowsItsMemoryInFiles(t *testing.T) {
	t.Parallel()
	const size, onDisk = 1 << 20, 3
	files := &edits.Files{Dir: t.TempDir(), MaxBytes: onDisk * size, ErrTooLarge: errors.New("too large")}
	defer files.Close()
	room := newScratch(nil, files)
	numbered := func(i byte) chunk.Chunk { return chunk.Chunk{Addr: chunk.Addr{i}, Data: bytes.Repeat([]byte{i}, size)} }
	const count = scratchMemory/size + onDisk
	for i := range byte(2 * count) {
		require.NoError(t, room.PutChunk(t.Context(), numbered(i/2)))
	}
	require.ErrorIs(t, room.PutChunk(t.Context(), numbered(count)), files.ErrTooLarge)
	for i := range byte(count) {
		data, err := room.Get(t.Context(), chunk.Addr{i})
		require.NoError(t, err)
		require.True(t, bytes.Equal(numbered(i).Data, data))
	}
}
