package index

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// BenchmarkUnfound looks up as many chunks as a large change names, in the index of 2 GB. "cold" needs a real disk
// under TMPDIR.
func BenchmarkUnfound(b *testing.B) {
	const stored, asked = 1 << 20, 128
	_, runs, entries := randomRuns(b, disk.System, stored)
	addrs := make([]chunk.Addr, asked)
	lookUp := func(b *testing.B) {
		for i := range addrs {
			addrs[i] = entries[rand.IntN(stored)].Addr
		}
		if unfound, err := Unfound(runs, nil, addrs); err != nil || len(unfound) > 0 {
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
			require.NoError(b, unix.Madvise(runs[0].File.Mapped(), unix.MADV_PAGEOUT))
			b.StartTimer()
			lookUp(b)
		}
	})
}

func BenchmarkMerge(b *testing.B) {
	const stored = 1 << 20
	for _, ways := range []int{4, 16, 64} {
		b.Run(fmt.Sprint(ways), func(b *testing.B) {
			dir, runs, _ := randomRuns(b, disk.System, slices.Repeat([]int{stored / ways}, ways)...)
			for b.Loop() {
				merged, err := Merge(b.Context(), dir, runs)
				require.NoError(b, err)
				merged.File.Release()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N)/stored, "ns/entry")
		})
	}
}

// BenchmarkFind has runs as merges leave them.
func BenchmarkFind(b *testing.B) {
	_, runs, entries := randomRuns(b, disk.System, 4<<20, 1<<20, 1<<19, 1<<17, 1<<17, 1<<15, 1<<15, 1<<15)
	b.Run("present", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			requireFound(b, runs, Quick, entries[i%len(entries)])
		}
	})
	b.Run("absent", func(b *testing.B) {
		for i := 0; b.Loop(); i++ {
			addr := entries[i%len(entries)].Addr
			slices.Reverse(addr[:])
			if _, found, err := Find(runs, nil, addr, Checked); found || err != nil {
				b.Fatal(found, err)
			}
		}
	})
}
