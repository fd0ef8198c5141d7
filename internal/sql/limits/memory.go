// Package limits keeps a statement from killing its node. go-mysql-server allocates and recurses as far as its input
// says, and Go recovers neither from a failed allocation nor from an overflow of the stack.
package limits

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/memory"
)

const (
	erCapacityExceeded = 3170
	checkInterval      = 10 * time.Millisecond
	// smallValue is the size below which a value or a statement's text needs no claim.
	smallValue = 64 << 10
	// heavyPart is the fraction of the limit from which a statement is among the first to be stopped.
	heavyPart = 64
	// Expansion is about how much larger text becomes as a syntax tree, a JSON document or a pattern.
	Expansion = 32
)

// ErrMemory ends a statement when the node is near its limit.
var ErrMemory = mysql.NewSQLError(erCapacityExceeded, mysql.SSUnknownSQLState,
	"the statement was stopped, since the node is near its memory_limit; sort, group or join fewer rows, or try "+
		"again later")

// Memory stops statements when the live heap nears the runtime's memory limit.
//
// Go cannot tell whose memory is whose. So the statements that have counted a heavy part of it go first. Only if there
// are none go those that gather rows or handle large values, and then the others.
// The zero value is ready to use.
type Memory struct {
	mu       sync.Mutex
	running  map[*Share]struct{}
	watching bool
	claimed  int64
	// pardon is the last collection that may have counted the memory of statements that were stopped.
	pardon uint64
}

// Share is one statement's use of Memory. A nil Share has no limit.
type Share struct {
	memory *Memory
	stop   context.CancelCauseFunc
	client *memory.Client
	greedy atomic.Bool
	// kept is about how many bytes of rows the statement has gathered, though it may have dropped some again.
	kept  atomic.Int64
	views openViews

	// The rest is guarded by memory.mu. The statement has a part only in the collections after firstCycle.
	seen, stopped, spared bool
	firstCycle            uint64
	claim                 int64
}

// Start begins a statement, which stop must end. End must follow.
func (m *Memory) Start(ctx context.Context, stop context.CancelCauseFunc) *Share {
	s := &Share{memory: m, stop: stop, client: memory.ClientOf(ctx)}
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.running == nil {
		m.running = make(map[*Share]struct{})
	}
	m.running[s] = struct{}{}
	if !m.watching {
		m.watching = true
		time.AfterFunc(checkInterval, m.check)
	}
	return s
}

// End gives the statement's claim back.
func (s *Share) End() {
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	delete(m.running, s)
	m.claimed -= s.claim
	if s.stopped {
		m.pardon = memory.ReadHeap().Cycle + 1
	}
}

type shareKey struct{}

// With marks the context of a share's statement.
func With(ctx context.Context, s *Share) context.Context {
	return context.WithValue(ctx, shareKey{}, s)
}

// Spare keeps ctx's statement from being stopped until end is called. It is for a write that is being proposed: that would
// free nothing, and leave its client without the outcome.
func Spare(ctx context.Context) (end func()) {
	s, found := ctx.Value(shareKey{}).(*Share)
	if !found {
		return func() {}
	}
	s.spare(true)
	return func() { s.spare(false) }
}

func (s *Share) spare(spared bool) {
	s.memory.mu.Lock()
	defer s.memory.mu.Unlock()
	s.spared = spared
}

// Gathers notes that the statement keeps rows in memory.
func (s *Share) Gathers() {
	if s != nil {
		s.greedy.Store(true)
	}
}

// Claim comes before work on a value of a size, which nothing can interrupt. It fails if the node lacks the room, or
// has promised it to other statements.
func (s *Share) Claim(size int64) error { return s.reserve(size, Expansion) }

// Holds is Claim for a value that is only passed on, and so does not grow.
func (s *Share) Holds(size int64) error { return s.reserve(size, 1) }

func (s *Share) reserve(size, growth int64) error {
	if s == nil || size < smallValue {
		return nil
	}
	s.Gathers()
	if memory.Check(size) != nil {
		return ErrMemory
	}
	limit := memory.ReadHeap().Limit
	m := s.memory
	m.mu.Lock()
	defer m.mu.Unlock()
	if _, running := m.running[s]; !running {
		return nil
	}
	others, wanted := m.claimed-s.claim, max(s.claim, size*growth)
	if s.stopped || others > 0 && wanted > s.claim && others+wanted > limit {
		return ErrMemory
	}
	m.claimed, s.claim = others+wanted, wanted
	return nil
}

func (m *Memory) check() {
	h := memory.ReadHeap()
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.watching = len(m.running) > 0; m.watching {
		time.AfterFunc(checkInterval, m.check)
	}
	var heavy, greedy, others []*Share
	for s := range m.running {
		switch {
		case !s.seen:
			s.seen, s.firstCycle = true, h.Cycle
		case h.Room() >= 0 || h.Cycle <= max(s.firstCycle, m.pardon):
		case s.spared:
		case s.stopped && s.client.IsAwaited(): // it frees nothing until its client moves, so others must
			s.client.CutIfStalled()
		case s.kept.Load()+s.claim >= h.Limit/heavyPart:
			heavy = append(heavy, s)
		case s.greedy.Load():
			greedy = append(greedy, s)
		default:
			others = append(others, s)
		}
	}
	if heavy == nil {
		heavy = greedy
	}
	if heavy == nil {
		heavy = others
	}
	for _, s := range heavy {
		s.stopped = true
		s.stop(ErrMemory)
	}
}
