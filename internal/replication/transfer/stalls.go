package transfer

import (
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/replication/peer"
)

// A source whose disk hangs, or that waits for such a source itself, goes on saying that it is alive. So it is judged
// by the data that it gives. One that gives none has stalled: it is left for another, and asked last for a while.
//
// A stall is measured up to the source's latest kindAlive, and not up to now. That frame stands in the same queue as the
// data, so neither a narrow link nor a busy caller is taken for a stalled source.
//
// The entrance of a region has not stalled while it waits behind other data on the region's link. If its replicas asked
// further afield then, each would add a copy to that link, and keep the entrance waiting for ever.

// longestStall is how long a source may give nothing if there is no better one, and how long a stall is remembered.
const longestStall = 30 * time.Second

var errStalled = fmt.Errorf("%w: it is alive, but gives nothing", errOutage)

// patience says when a request is given up.
type patience struct {
	silence time.Duration
	// givesUp is asked again and again while the request waits for its next frame, which it has done since began.
	givesUp func(source *session, began time.Time) bool
}

// patienceOf bears silence and a stall for equally long.
func patienceOf(limit time.Duration) patience {
	return patience{limit, func(source *session, began time.Time) bool { return source.idleSince(began) >= limit }}
}

// noteFrame records whether a frame was data or only a sign of life.
func (s *session) noteFrame(kind peer.Kind) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if kind == kindAlive || kind == kindQueued && s.address != s.x.sources.Load().Entrance {
		s.aliveAt = time.Now()
	} else if kind != kindHas {
		s.fedAt = time.Now()
	}
}

// idleSince is how long the server has given nothing to one who has waited since began. Bulk is answered in turn, so
// there the data for any other request counts too.
func (s *session) idleSince(began time.Time) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.service == urgentService.Name {
		return s.aliveAt.Sub(began)
	}
	// Before the first kindAlive the differences are so far below zero that taking off more would wrap round.
	return max(0, min(s.aliveAt.Sub(began), s.aliveAt.Sub(s.fedAt))) - s.slack()
}

// longestSegment is how long a piece of a frame takes on the slowest line that is catered for, which has 11 kB a second.
const longestSegment = 1500 * time.Millisecond

// IsArrivingFrom reports whether a source owes this node bulk, and is sending it.
func (x *Exchange) IsArrivingFrom(address string) bool {
	x.sessions.mu.Lock()
	s := x.sessions.open[sessionKey{address, bulkService.Name}]
	x.sessions.mu.Unlock()
	if s == nil || !s.connected.Load() {
		return false
	}
	idle := s.idleSince(s.dialledAt)
	s.mu.Lock()
	defer s.mu.Unlock()
	inFrame := s.owedSince.After(s.aliveAt)
	return len(s.calls) > 0 && time.Since(s.owedSince) < longestSegment && (inFrame || idle < longestSegment)
}

// stalled records that the server was given up, and returns the error for that.
func (s *session) stalled() error {
	s.x.stalls.note(s.sessionKey)
	return fmt.Errorf("%s: %w", s.address, errStalled)
}

// stalls remembers when each source last stalled.
type stalls struct {
	mu sync.Mutex
	at map[sessionKey]time.Time
}

func (st *stalls) note(source sessionKey) {
	st.mu.Lock()
	defer st.mu.Unlock()
	if st.at == nil {
		st.at = map[sessionKey]time.Time{}
	}
	st.at[source] = time.Now()
}

// forgive forgets the stalls of a node.
func (st *stalls) forgive(address string) {
	st.mu.Lock()
	defer st.mu.Unlock()
	maps.DeleteFunc(st.at, func(source sessionKey, _ time.Time) bool { return source.address == address })
}

// recent returns the stalls that still count. The caller holds the lock.
func (st *stalls) recent() map[sessionKey]time.Time {
	maps.DeleteFunc(st.at, func(_ sessionKey, at time.Time) bool { return time.Since(at) >= longestStall })
	return st.at
}

// putLast returns addresses with those that have stalled at the end, the latest last.
func (st *stalls) putLast(addresses []string, service peer.Service) []string {
	st.mu.Lock()
	defer st.mu.Unlock()
	at := st.recent()
	if len(at) == 0 || len(addresses) < 2 {
		return addresses
	}
	return slices.SortedStableFunc(slices.Values(addresses), func(a, b string) int {
		return at[sessionKey{a, service.Name}].Compare(at[sessionKey{b, service.Name}])
	})
}

// haveOther reports whether one of addresses, apart from source, has not stalled.
func (st *stalls) haveOther(addresses []string, source sessionKey) bool {
	st.mu.Lock()
	defer st.mu.Unlock()
	at := st.recent()
	return slices.ContainsFunc(addresses, func(address string) bool {
		return address != source.address && at[sessionKey{address, source.service}].IsZero()
	})
}
