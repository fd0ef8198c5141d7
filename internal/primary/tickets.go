package primary

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// tickets numbers the writes of this process, for the group's fences.
type tickets struct {
	voter string
	run   uint64
	// admitted is closed once the group has taken this run in place of the one before, whose writes have then landed or
	// never will. No ticket is given until then.
	admitted chan struct{}

	mu sync.Mutex
	// last is the highest number that was given, and abandoned the highest of a write whose outcome is unknown.
	last, abandoned uint64
}

func newTickets(voter string) *tickets {
	return &tickets{voter: voter, run: rand.Uint64() | 1, admitted: make(chan struct{})} //nolint:gosec // it need only differ
}

func (ts *tickets) next() reflog.Ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.last++
	return reflog.Ticket{Voter: ts.voter, Run: ts.run, Number: ts.last}
}

func (ts *tickets) abandon(t reflog.Ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.abandoned = max(ts.abandoned, t.Number)
}

// fence voids the tickets up to the last that was abandoned. Those of them that are still wanted are taken anew.
func (ts *tickets) fence(replaces uint64) order {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	return order{Fence: &fenceOrder{Voter: ts.voter, Run: run{ID: ts.run, Void: ts.abandoned}, Replaces: replaces}}
}

// currentRun is the process that the group takes for this voter, as far as the voter has applied.
func (g *Group) currentRun() uint64 { return g.machine.state.Load().fences.Runs[g.name].ID }

// beginRun has the group admit this process.
func (g *Group) beginRun(ctx context.Context) {
	for g.currentRun() != g.tickets.run {
		err := g.barrier(ctx)
		if err == nil {
			err = g.order(ctx, g.tickets.fence(g.currentRun())).err
		}
		if err != nil && !parallel.Sleep(ctx, retryInterval) {
			return
		}
	}
	close(g.tickets.admitted)
}

func (g *Group) awaitAdmission(ctx context.Context, patience time.Duration) error {
	if err := g.refusal(); err != nil || parallel.IsClosed(g.tickets.admitted) {
		return err
	}
	return g.await(ctx, g.tickets.admitted, patience)
}

// NewTicket implements repo.Sequencer.
func (g sequencer) NewTicket(ctx context.Context) (reflog.Ticket, error) {
	if err := g.awaitAdmission(ctx, writePatience); err != nil {
		return reflog.Ticket{}, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	if g.currentRun() != g.tickets.run {
		return reflog.Ticket{}, fmt.Errorf("%w: another process has run as %s since this one started; stop one, and "+
			"restart the other", repo.ErrUnavailable, g.name)
	}
	return g.tickets.next(), nil
}

// Abandon implements repo.Sequencer.
func (g sequencer) Abandon(t reflog.Ticket) { g.tickets.abandon(t) }

// Fence implements repo.Sequencer.
func (g sequencer) Fence(ctx context.Context) error {
	if err := g.awaitAdmission(ctx, writePatience); err != nil {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	return g.order(ctx, g.tickets.fence(g.tickets.run)).err
}

// Tenure implements repo.Sequencer.
func (g sequencer) Tenure() uint64 { return g.machine.state.Load().fences.Tenure }
