package index

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

// BenchmarkUnfound looks up as many chunks as a large change names, in the index of 2 GB. "cold" needs a real disk
// under TMPDIR.
func BenchmarkUnfound(b *testing.B) {
	const stored, asked = 1 << 20, 128
	dir, err := files.Lock(disk.System, b.TempDir())
	require.NoError(b, err)
	defer dir.Close()
	random, entries := rand.NewChaCha8([32]byte{}), make([]Entry, stored)
	for i := range entries {
		_, _ = random.Read(entries[i].Addr[:])
	}
	run, err := WriteUnsorted(b.Context(), dir, slices.Clone(entries))
	require.NoError(b, err)
	defer run.File.Release()
	require.NoError(b, run.File.Sync())

	addrs := make([]chunk.Addr, asked)
	lookUp := func(b *testing.B) {
		for i := range addrs {
			addrs[i] = entries[random.Uint64()%stored].Addr
		}
		if unfound, err := Unfound([]*Run{run}, nil, addrs); err != nil || len(unfound) > 0 {
			b.Fatal(len(unfound), err)
		}
	}
	b.Run("warm", func(b *testing.B) {
		for b.Loop() {
			lookUp(b)
		}
	})
	b.Run("cold", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			require.NoError(b, unix.Madvise(run.File.Mapped(), unix.MADV_PAGEOUT))
			b.StartTimer()
			lookUp(b)
		}
	})
}
