package vcs

import (
	"context"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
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
	// unanswered covers the requests that a leader may still act on.
	unanswered requests

	// voiding is held while the leader is asked, and guards the rest. voided covers the requests that have landed by
	// position voidedAt, or never will.
	voiding  *semaphore.Weighted
	voided   requests
	voidedAt reflog.Position
}

// requests are those with a ticket up to last that were sent in a term up to term.
type requests struct{ last, term uint64 }

// ticket names one request to land a draft. It is zero from a voter of an earlier release.
type ticket struct{ Run, Number uint64 }

func newDoubts() *doubts {
	return &doubts{run: rand.Uint64(), voiding: semaphore.NewWeighted(1)} //nolint:gosec // it need only differ
}

func (d *doubts) newTicket() ticket { return ticket{d.run, d.lastTicket.Add(1)} }

// note takes the error of each write that this voter has submitted or forwarded.
func (d *doubts) note(err error) {
	if errors.Is(err, repo.ErrUnknownOutcome) {
		d.raised.Add(1)
	}
}

// noteUnanswered comes before note, for a request that the leader of a term may still act on.
func (d *doubts) noteUnanswered(t ticket, term uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.unanswered = requests{max(d.unanswered.last, t.Number), max(d.unanswered.term, term)}
}

func (d *doubts) allUnanswered() requests {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.unanswered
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
	sent := d.allUnanswered()
	voided := sent.last == 0 || r.sequencer.TermOver(sent.term) || r.void(ctx, sent)
	err := r.sequencer.Fence(ctx)
	if err == nil && !voided && !r.sequencer.TermOver(sent.term) {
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

// void has the leader settle some unanswered requests, and reports whether this voter has applied all of them that will
// ever land. Writers that have lost one connection share one question.
func (r *Repo) void(ctx context.Context, wanted requests) bool {
	d := r.doubts
	if d.voiding.Acquire(ctx, 1) != nil {
		return false
	}
	defer d.voiding.Release(1)
	if d.voided.last < wanted.last || d.voided.term < wanted.term {
		all := d.allUnanswered()
		said, answer := r.askLeader(ctx, request{Void: &ticket{d.run, all.last}}, 0)
		if answer.End(); said.VoidedAt == nil || answer.Term < all.term {
			return false
		}
		d.voided, d.voidedAt = all, *said.VoidedAt
	}
	view, err := r.sequencer.Applied(ctx, d.voidedAt)
	if err == nil {
		view.Release()
	}
	return err == nil
}

// voidHere is the leader's side of void.
func (r *Repo) voidHere(ctx context.Context, last ticket) response {
	if r.guests.shutOut(ctx, last) != nil || r.sequencer.Fence(ctx) != nil {
		return response{}
	}
	view, err := r.sequencer.Applied(ctx, 0)
	if err != nil {
		return response{}
	}
	defer view.Release()
	return response{VoidedAt: new(view.Head().Position)}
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
