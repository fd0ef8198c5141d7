package turns_test

import (
	"context"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// BenchmarkUsefulShare reports how much of the processors' time is left to four tasks for each.
func BenchmarkUsefulShare(b *testing.B) {
	const piece = 20 * time.Microsecond
	processors := runtime.GOMAXPROCS(0)
	var tasks sync.WaitGroup
	for range 4 * processors {
		tasks.Go(func() {
			ctx := turns.With(context.Background(), new(turns.Task))
			for range b.N {
				for began := time.Now(); time.Since(began) < piece; { //nolint:revive // this is the work
				}
				_ = turns.Step(ctx)
			}
		})
	}
	tasks.Wait()
	b.ReportMetric(100*float64(4*time.Duration(b.N)*piece)/float64(b.Elapsed()), "%useful")
}

func BenchmarkStep(b *testing.B) {
	ctx := turns.With(context.Background(), new(turns.Task))
	for b.Loop() {
		_ = turns.Step(ctx)
	}
}

// BenchmarkLoneLookup is what a lookup pays on a quiet node.
func BenchmarkLoneLookup(b *testing.B) {
	var asker turns.Asker
	for b.Loop() {
		asker.Admit(context.Background(), "user", 1)
		asker.Resume(context.Background())
	}
}
