package vcs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// A write whose outcome is unknown may still be on its way to the log, where no read barrier sees it. A look that does
// not find it is final only once the write is settled: it has landed, or never will.

// Doubt numbers a voter's writes of unknown outcome, from 1.
type Doubt uint64

// AllDoubts stands for those that there are so far.
const AllDoubts Doubt = math.MaxUint64

type doubts struct {
	raised, settled atomic.Uint64
	// run tells this process's tickets from those of others. lastTicket is the last one's number.
	run        uint64
	lastTicket atomic.Uint64

	mu sync.Mutex
	// forwarded is the highest ticket that is in doubt, and term the latest in which such a one was sent.
	forwarded, term uint64
}

// ticket names one request to land a draft. It is zero from a voter of an earlier release.
type ticket struct{ Run, Number uint64 }

func newDoubts() *doubts { return &doubts{run: rand.Uint64()} } //nolint:gosec // it need only differ

func (d *doubts) newTicket() ticket { return ticket{d.run, d.lastTicket.Add(1)} }

// note takes the error of each write that this voter has submitted or forwarded.
func (d *doubts) note(err error) {
	if errors.Is(err, repo.ErrUnknownOutcome) {
		d.raised.Add(1)
	}
}

// noteForwarded comes before note, for a request that the leader of a term may still act on.
func (d *doubts) noteForwarded(t ticket, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.forwarded, d.term = max(d.forwarded, t.Number), max(d.term, term)
}

func (d *doubts) open(upTo Doubt) bool { return d.settled.Load() < min(uint64(upTo), d.raised.Load()) }

// LastDoubt includes each write that has ended with repo.ErrUnknownOutcome so far.
func (r *Repo) LastDoubt() Doubt { return Doubt(r.doubts.raised.Load()) }

// Settle returns once the writes up to a doubt are settled, or else fails with repo.ErrStale.
func (r *Repo) Settle(ctx context.Context, upTo Doubt) error {
	d := r.doubts
	if !d.open(upTo) {
		return nil
	}
	raised := d.raised.Load()
	d.mu.Lock()
	last, term := ticket{d.run, d.forwarded}, d.term
	d.mu.Unlock()
	voided := last.Number == 0 || r.sequencer.TermOver(term) || r.voidAtLeader(ctx, last)
	err := r.sequencer.Fence(ctx)
	if err == nil && !voided && !r.sequencer.TermOver(term) {
		err = errors.New("the leader did not answer")
	}
	if err != nil { // only the text is kept, since the fence's own outcome is of no concern
		return fmt.Errorf("%w: a write whose outcome is unknown may still land: %s", repo.ErrStale, err.Error())
	}
	d.mu.Lock()
	defer d.mu.Unlock()
	d.settled.Store(max(d.settled.Load(), raised))
	return nil
}

// voidAtLeader has the leader settle this voter's requests up to a ticket.
func (r *Repo) voidAtLeader(ctx context.Context, last ticket) bool {
	said, answer := r.askLeader(ctx, request{Void: &last}, 0)
	answer.End()
	return answer.Term != 0 && !said.Unknown
}

// guests are the requests of other voters to land a draft, as the leader sees them.
type guests struct {
	mu sync.Mutex
	// void has, for each run that has had a doubt, the number up to which its requests are no longer taken.
	void    map[uint64]uint64
	running map[ticket]chan struct{}
}

// admit returns nil for a request that comes too late.
func (g *guests) admit(t ticket) (done func()) {
	if t.Number == 0 {
		return func() {}
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if t.Number <= g.void[t.Run] {
		return nil
	}
	if g.running == nil {
		g.running = make(map[ticket]chan struct{})
	}
	ended := make(chan struct{})
	g.running[t] = ended
	return func() {
		g.mu.Lock()
		defer g.mu.Unlock()
		delete(g.running, t)
		close(ended)
	}
}

// shutOut takes no more requests up to a ticket, and waits for those that it has taken.
func (g *guests) shutOut(ctx context.Context, last ticket) error {
	g.mu.Lock()
	if g.void == nil {
		g.void = make(map[uint64]uint64)
	}
	g.void[last.Run] = max(g.void[last.Run], last.Number)
	var running []chan struct{}
	for t, ended := range g.running {
		if t.Run == last.Run && t.Number <= last.Number {
			running = append(running, ended)
		}
	}
	g.mu.Unlock()
	for _, ended := range running {
		if err := parallel.Await(ctx, ended); err != nil {
			return err
		}
	}
	return nil
}
