package faultnet

import (
	"sync"
	"time"
)

// Bottleneck sends bytes at a fixed rate, in the order in which it was given them, whichever connection they are of.
// The nil Bottleneck has no limit.
type Bottleneck struct {
	bytesPerSecond int64

	mu sync.Mutex
	// busyUntil is when it will have sent all that it has been given.
	busyUntil time.Time
}

// NewBottleneck returns nil if the rate is zero.
func NewBottleneck(bytesPerSecond int64) *Bottleneck {
	if bytesPerSecond == 0 {
		return nil
	}
	return &Bottleneck{bytesPerSecond: bytesPerSecond}
}

// enqueue puts n bytes at the end of the queue, no earlier than the given time, and returns when the last will leave.
func (b *Bottleneck) enqueue(earliest time.Time, n int) time.Time {
	if b == nil {
		return earliest
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	b.busyUntil = later(b.busyUntil, earliest).Add(time.Duration(n) * time.Second / time.Duration(b.bytesPerSecond))
	return b.busyUntil
}

func later(a, b time.Time) time.Time {
	if a.After(b) {
		return a
	}
	return b
}
