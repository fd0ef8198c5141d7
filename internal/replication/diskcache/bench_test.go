package diskcache

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"
)

// BenchmarkHitRate reads 20 times as many chunks as fit, by Zipf's law, with or without a scan now and then.
func BenchmarkHitRate(b *testing.B) {
	const reads, scanEvery = 100 * held, 10 * held
	for _, skew := range []float64{1.01, 1.3, 1.8} {
		for _, scan := range []int{0, 4 * held} {
			b.Run(fmt.Sprintf("skew=%v/scan=%d", skew, scan), func(b *testing.B) {
				c := start(b, b.TempDir(), limit)
				zipf := rand.NewZipf(rand.New(rand.NewPCG(1, 2)), skew, 1, 20*held)
				var misses int
				for i := range 2 * reads {
					if i%scanEvery == 0 {
						hits(b, c, reads+i, reads+i+scan)
					}
					if !visit(b, c, int(zipf.Uint64())) && i >= reads {
						misses++
					}
				}
				b.ReportMetric(100*float64(misses)/reads, "miss%")
			})
		}
	}
}

// BenchmarkLarge gives the memory for each chunk, and the times of a restart and of a hit.
func BenchmarkLarge(b *testing.B) {
	const count = 2_000_000
	heap := func() float64 {
		var stats runtime.MemStats
		runtime.GC()
		runtime.ReadMemStats(&stats)
		return float64(stats.HeapAlloc)
	}
	dir, before := b.TempDir(), heap()
	c := start(b, dir, 1<<40)
	for i := range count {
		c.Put(addrOf(i), []byte("small, so that the files are"))
	}
	perChunk := (heap() - before) / count
	c.Close()
	b.Run("restart", func(b *testing.B) {
		for b.Loop() {
			start(b, dir, 1<<40).Close()
		}
		b.ReportMetric(perChunk, "B/chunk")
	})
	c = start(b, dir, 1<<40)
	b.Run("hit", func(b *testing.B) {
		for b.Loop() {
			if c.Get(addrOf(rand.IntN(count))) == nil {
				b.Fatal("a chunk is lost")
			}
		}
	})
}
