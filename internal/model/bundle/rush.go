package bundle

import (
	"math"
	"sync"
	"time"
)

const (
	// rushChunks a second take about a seventh of a follower's core.
	rushChunks = 5000
	// rushMemory is the time over which commits are averaged.
	rushMemory = 2 * time.Second
	// A commit counts for at most mostCounted, so that a few big ones are no rush.
	mostCounted = 2000
)

// Rush tells when an origin's commits come fast enough to name their leaves. That spares each follower a third of its work,
// and adds a quarter to the bytes, which a quiet cluster would only feel as lag. See journal/leaves-when-they-are-read.md.
// The zero Rush is quiet, and a nil one stays so.
type Rush struct {
	mu sync.Mutex
	// chunks is the sum of the commits up to a time, each of which fades.
	chunks float64
	at     time.Time
}

// Count adds a commit, and reports whether it is part of a rush.
func (r *Rush) Count(chunks int, now time.Time) bool {
	if r == nil {
		return false
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if now.After(r.at) {
		r.chunks, r.at = r.chunks*math.Exp(-now.Sub(r.at).Seconds()/rushMemory.Seconds()), now
	}
	r.chunks += float64(min(chunks, mostCounted))
	return r.chunks >= rushChunks*rushMemory.Seconds()
}
