package lag

import (
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/latency"
	"github.com/relaychain/relaychain/internal/model/status"
)

// windowSeconds is how many whole seconds a node's figure covers, besides the one that has begun. Lag.Earlier covers
// earlierSeconds more.
const windowSeconds, earlierSeconds = 5, 2

// Meter measures the entries that one node shows. It is safe for concurrent use, and its zero value is ready.
type Meter struct {
	Clock Clock
	all   latency.Histogram

	mu      sync.Mutex
	seconds [earlierSeconds + windowSeconds + 1]second
}

type second struct {
	unix    int64
	entries uint64
	// sum is a float, since the ages of an old log would overflow a Duration.
	sum   float64
	worst time.Duration
}

// Observe notes that an entry of a time has just been shown. It measures nothing before the Clock knows the time, when the node
// answers no reads either.
func (m *Meter) Observe(dated time.Time) {
	now, isKnown := m.Clock.Now()
	if !isKnown {
		return
	}
	lag, unix := max(now.Time.Sub(dated), 0), now.Time.Unix()
	m.all.Observe(lag)
	m.mu.Lock()
	defer m.mu.Unlock()
	s := &m.seconds[max(unix, 0)%int64(len(m.seconds))]
	if s.unix != unix {
		*s = second{unix: unix}
	}
	s.entries, s.sum, s.worst = s.entries+1, s.sum+float64(lag), max(s.worst, lag)
}

// Recent is nil while the Clock knows no time.
func (m *Meter) Recent() *status.Lag {
	now, isKnown := m.Clock.Now()
	if !isKnown {
		return nil
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	recent, sum := &status.Lag{Doubt: now.Doubt, UnixMicro: now.Time.UnixMicro()}, 0.0
	for _, s := range m.seconds {
		if age := now.Time.Unix() - s.unix; age >= -1 && age <= windowSeconds {
			recent.Entries, recent.Worst, sum = recent.Entries+s.entries, max(recent.Worst, s.worst), sum+s.sum
		} else if age > 0 && age <= windowSeconds+earlierSeconds {
			recent.Earlier = max(recent.Earlier, s.worst)
		}
	}
	recent.Mean = time.Duration(sum / float64(max(recent.Entries, 1)))
	return recent
}

// Summary has all that was measured since the node started.
func (m *Meter) Summary() latency.Summary { return m.all.Summary() }
