package transfer

import (
	"cmp"
	"maps"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
)

// A sibling falls short if it gives less than the usual rate divided by slowdownBorne.
const slowdownBorne = 4

// shunning is how long a replica does without a sibling that has let it down.
var shunning = backoff.Range{Shortest: stallPatience, Longest: 6 * stallPatience}

// siblings is what a replica remembers of the others from one shipment to the next.
type siblings struct {
	began time.Time

	mu sync.Mutex
	// rate is what they usually give, in bytes a second. It is zero until a shipment has lasted long enough to show.
	rate    float64
	shunned map[string]backoff.Backoff
}

// due is the least that a sibling should give in so much time.
func (s *siblings) due(within time.Duration) int64 {
	s.mu.Lock()
	defer s.mu.Unlock()
	return max(1, int64(s.rate*within.Seconds()/slowdownBorne))
}

func (s *siblings) gave(bytes int64, within time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	rate := float64(bytes) / within.Seconds()
	s.rate = cmp.Or(s.rate, rate)
	s.rate += (rate - s.rate) / 8
}

// fellShort lowers the usual rate. If all siblings are slow, the replica so ends up content with them.
func (s *siblings) fellShort() {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.rate /= 2
}

func (s *siblings) shun(address string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	now := time.Since(s.began)
	maps.DeleteFunc(s.shunned, func(_ string, b backoff.Backoff) bool { return now-b.Until() > shunning.Longest })
	if pause := s.shunned[address]; now >= pause.Until() {
		pause.Begin(now, shunning)
		s.shunned[address] = pause
	}
}

func (s *siblings) shuns(address string) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	pause := s.shunned[address]
	return time.Since(s.began) < pause.Until()
}
