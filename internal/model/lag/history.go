package lag

import (
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

// A History has one point for each Step of the last Span, whatever the size of the cluster.
const (
	Step = 10 * time.Second
	Span = time.Hour
)

// History keeps the worst of each step. It is safe for concurrent use, and its zero value is empty.
type History struct {
	mu     sync.Mutex
	points []status.ClusterLag
}

// Add takes the newest figure. If the clock has gone back, the points that now lie ahead are dropped.
func (h *History) Add(newest status.ClusterLag) {
	h.mu.Lock()
	defer h.mu.Unlock()
	stepOf := func(p status.ClusterLag) int64 { return p.UnixMilli / Step.Milliseconds() }
	h.points = slices.DeleteFunc(h.points, func(p status.ClusterLag) bool {
		age := stepOf(newest) - stepOf(p)
		return age < 0 || age >= int64(Span/Step)
	})
	if len(h.points) == 0 || stepOf(h.points[len(h.points)-1]) != stepOf(newest) {
		h.points = append(h.points, newest)
		return
	}
	last := &h.points[len(h.points)-1]
	median := max(last.Median, newest.Median)
	if newest.Worst > last.Worst || last.Node == "" {
		*last = newest
	}
	last.Median = median
}

// Points lists them, the oldest first.
func (h *History) Points() []status.ClusterLag {
	h.mu.Lock()
	defer h.mu.Unlock()
	return slices.Clone(h.points)
}
