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
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/machine"
)

// tickets numbers the writes of this process, for the group's fences.
type tickets struct {
	*surroundings
	machine *machine.Machine
	seat    *seat

	run uint64
	// admitted is closed once the group has taken this run in place of the one before, whose writes have then landed or
	// never will. No ticket is given until then.
	admitted chan struct{}

	mu sync.Mutex
	// last is the highest number that was given, and abandoned the highest of a write whose outcome is unknown.
	last, abandoned uint64
}

func newTickets(v *seat) *tickets {
	return &tickets{
		surroundings: v.surroundings, seat: v, machine: v.machine,
		run: rand.Uint64() | 1, admitted: make(chan struct{}), //nolint:gosec // it need only differ
	}
}

func (ts *tickets) next() reflog.Ticket {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.last++
	return reflog.Ticket{Voter: ts.name, Run: ts.run, Number: ts.last}
}

func (ts *tickets) abandon(t reflog.Ticket) {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	ts.abandoned = max(ts.abandoned, t.Number)
}

// fence voids the tickets up to the last that was abandoned. Those of them that are still wanted are taken anew.
func (ts *tickets) fence(replaces uint64) command.Order {
	ts.mu.Lock()
	defer ts.mu.Unlock()
	run := command.Run{ID: ts.run, Void: ts.abandoned}
	return command.Order{Fence: &command.Fence{Voter: ts.name, Run: run, Replaces: replaces, ManyRewrites: true}}
}

// nudge has the group commit a command that changes nothing.
func (ts *tickets) nudge(ctx context.Context) {
	ts.seat.order(ctx, ts.fence(ts.run)) // a voter that sits out learns no outcome
}

// currentRun is the process that the group takes for this voter, as far as the voter has applied.
func (ts *tickets) currentRun() uint64 { return ts.machine.State().Fences.Runs[ts.name].ID }

// beginRun has the group admit this process.
func (ts *tickets) beginRun(ctx context.Context) {
	for ts.currentRun() != ts.run {
		err := ts.seat.barrier(ctx)
		if err == nil {
			err = ts.seat.order(ctx, ts.fence(ts.currentRun())).Err
		}
		if err != nil && !parallel.Sleep(ctx, retryInterval) {
			return
		}
	}
	close(ts.admitted)
}

func (ts *tickets) awaitAdmission(ctx context.Context, patience time.Duration) error {
	if err := ts.seat.refusal(); err != nil || parallel.IsClosed(ts.admitted) {
		return err
	}
	return ts.seat.await(ctx, ts.admitted, patience)
}

// NewTicket implements repo.Sequencer.
func (g sequencer) NewTicket(ctx context.Context) (reflog.Ticket, error) {
	return g.tickets.issue(ctx)
}

// issue waits until this run is admitted.
func (ts *tickets) issue(ctx context.Context) (reflog.Ticket, error) {
	if err := ts.awaitAdmission(ctx, writePatience); err != nil {
		return reflog.Ticket{}, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	if ts.currentRun() != ts.run {
		return reflog.Ticket{}, fmt.Errorf("%w: another process has run as %s since this one started; stop one, and "+
			"restart the other", repo.ErrUnavailable, ts.name)
	}
	return ts.next(), nil
}

// Abandon implements repo.Sequencer.
func (g sequencer) Abandon(t reflog.Ticket) { g.tickets.abandon(t) }

// Fence implements repo.Sequencer.
func (g sequencer) Fence(ctx context.Context) error {
	if err := g.tickets.awaitAdmission(ctx, writePatience); err != nil {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	return g.seat.order(ctx, g.tickets.fence(g.tickets.run)).Err
}

// FenceOrigin is Fence for the tickets of a follower: see command.Order.
func (g *Group) FenceOrigin(ctx context.Context, upTo reflog.Ticket) error {
	return g.seat.order(ctx, command.Order{FenceOrigin: &upTo}).Err
}

// Tenure implements repo.Sequencer.
func (g sequencer) Tenure() uint64 { return g.machine.State().Fences.Tenure }
