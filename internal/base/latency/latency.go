// Package latency counts durations for a metric. Prometheus's own histogram is one word that all cores would write at
// each point read.
package latency

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"
)

// bounds are the upper ends of the buckets. One more bucket has what is longer.
var bounds = [...]time.Duration{
	100 * time.Microsecond, 250 * time.Microsecond, 500 * time.Microsecond,
	time.Millisecond, 2500 * time.Microsecond, 5 * time.Millisecond,
	10 * time.Millisecond, 25 * time.Millisecond, 50 * time.Millisecond,
	100 * time.Millisecond, 250 * time.Millisecond, 500 * time.Millisecond,
	time.Second, 2500 * time.Millisecond, 5 * time.Second, 10 * time.Second, 30 * time.Second,
	time.Minute, 5 * time.Minute,
}

const stripes = 32

// Histogram is safe for concurrent use, and its zero value is empty.
type Histogram struct {
	stripes [stripes]struct {
		// micros is the sum. In nanoseconds, a replica that replays a year of the log would overflow it.
		micros atomic.Int64
		counts [len(bounds) + 1]atomic.Uint64
	}
}

// Observe counts a duration. One that is negative, as between two clocks, counts as zero.
func (h *Histogram) Observe(d time.Duration) {
	bucket, _ := slices.BinarySearch(bounds[:], d)
	stripe := &h.stripes[rand.N(stripes)] //nolint:gosec // no secret
	stripe.counts[bucket].Add(1)
	stripe.micros.Add(max(d, 0).Round(time.Microsecond).Microseconds())
}

// Summary is a Histogram at one moment, in seconds.
type Summary struct {
	Count uint64
	Sum   float64
	// AtMost has, for each bound, how many were no longer.
	AtMost map[float64]uint64
}

// Summary adds up what has been observed.
func (h *Histogram) Summary() Summary {
	s := Summary{AtMost: make(map[float64]uint64, len(bounds))}
	for bucket := range len(bounds) + 1 {
		for i := range h.stripes {
			s.Count += h.stripes[i].counts[bucket].Load()
		}
		if bucket < len(bounds) {
			s.AtMost[bounds[bucket].Seconds()] = s.Count
		}
	}
	for i := range h.stripes {
		s.Sum += float64(h.stripes[i].micros.Load()) * time.Microsecond.Seconds()
	}
	return s
}
