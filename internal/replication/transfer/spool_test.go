package transfer

import (
	"crypto/ed25519"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSpoolsTakeHalfOfTheSpareDiskAtMost(t *testing.T) {
	const disk = 1 << 20
	room := &spoolRoom{}
	room.spare = func() int64 { return disk - room.used.Load() }
	_, secret, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	first, second := newSpool(t.TempDir(), room), newSpool(t.TempDir(), room)
	defer second.close()
	for err == nil {
		err = first.add(secret, partChunks, make([]byte, 10_000))
	}
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.InDelta(t, disk/2-10_000, first.extent().size, 10_000)
	first.close()
	require.NoError(t, second.add(secret, partChunks, make([]byte, 10_000)))
}
