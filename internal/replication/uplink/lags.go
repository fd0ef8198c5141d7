package uplink

import (
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// recentHeads has the positions that a voter has lately had. It tells by its own clock whether a follower lags.
type recentHeads struct {
	mu sync.Mutex
	// samples has the oldest first, and no other is older than patience.
	samples []headSample
}

type headSample struct {
	at       time.Time
	position reflog.Position
}

// overdue notes the voter's position, and returns one that it had at least patience ago, or zero.
func (h *recentHeads) overdue(position reflog.Position) reflog.Position {
	h.mu.Lock()
	defer h.mu.Unlock()
	now := time.Now()
	if n := len(h.samples); n == 0 || now.Sub(h.samples[n-1].at) >= pingInterval/4 {
		h.samples = append(h.samples, headSample{now, position})
	}
	for len(h.samples) > 1 && now.Sub(h.samples[1].at) >= patience {
		h.samples = h.samples[1:]
	}
	if now.Sub(h.samples[0].at) < patience {
		return 0
	}
	return h.samples[0].position
}
