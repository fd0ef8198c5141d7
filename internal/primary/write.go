package primary

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

const (
	// writePatience is how long a command waits for a leader and for its outcome. A large one gets a second more
	// for each patienceBytes.
	writePatience = 10 * time.Second
	patienceBytes = 1 << 20
	// maxWaiters bounds the commands that are under way from one voter.
	maxWaiters = 16384
)

// Submit implements repo.Node. It works on any voter, and rides through an election.
func (g *Group) Submit(ctx context.Context, p *reflog.Proposal, staged repo.Stage) (reflog.Position, error) {
	if err := p.Validate(); err != nil {
		return 0, err
	}
	own, isOwn := staged.(*stage)
	if staged != nil && !isOwn {
		return 0, errors.New("the stage is not from this node")
	}
	if err := g.awaitLull(ctx, p); err != nil {
		return 0, err
	}
	p, err := g.checkAhead(ctx, p)
	if err != nil {
		return 0, err
	}
	position, err := g.submit(ctx, p, own)
	if !chunk.IsMissing(err) {
		return position, err
	}
	// The chunk may be in an entry that this voter has yet to apply. Or it is gone with a branch that was deleted
	// long ago, and then the conflict is the better reason.
	if err := g.barrier(ctx); err != nil {
		return 0, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	view := g.store.View()
	defer view.Release()
	if _, err := g.machine.next(view, &write{Proposal: p}); isRefusal(err) {
		return 0, err
	}
	return g.submit(ctx, p, own)
}

// checkAhead refuses only by the latest state, since this voter may have yet to hear that a protection is lifted.
func (g *Group) checkAhead(ctx context.Context, p *reflog.Proposal) (*reflog.Proposal, error) {
	check := func() (*reflog.Proposal, error) {
		view := g.store.View()
		defer view.Release()
		return g.machine.policies.CheckAhead(view, p)
	}
	if checked, err := check(); !isRefusal(err) {
		return checked, err
	}
	if err := g.barrier(ctx); err != nil {
		return nil, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	return check()
}

func (g *Group) submit(ctx context.Context, p *reflog.Proposal, staged *stage) (_ reflog.Position, err error) {
	w := &write{Proposal: p}
	if staged != nil {
		if w.bundle, err = staged.bundleFor(ctx, p); isDiskFull(err) {
			return 0, fmt.Errorf("%w: there is no room for this write on the disk of %s: %w",
				repo.ErrUnavailable, g.name, err)
		} else if err != nil {
			return 0, err
		}
		w.shippedBytes = staged.shippedBytes
	}
	return g.submitWrite(ctx, w, func() {})
}

// submitWrite gives the write a ticket, unless it is another voter's. It calls placed whenever the core has the command.
func (g *Group) submitWrite(ctx context.Context, w *write, placed func()) (position reflog.Position, err error) {
	defer func() {
		if err == nil {
			size := int64(len(w.bundle)) + w.shippedBytes
			if pause := g.brake.Pause(time.Now(), position, size, g.routing.taken()); pause > 0 {
				parallel.Sleep(ctx, pause) // the write has landed, however this ends
			}
		}
	}()
	if isGuest(w.Proposal) {
		return g.submitTicketed(ctx, w, placed)
	}
	own := *w
	own.Proposal = new(*w.Proposal)
	for {
		if own.Fencing.Ticket, err = (sequencer{g}).NewTicket(ctx); err != nil {
			return 0, err
		}
		position, err = g.submitTicketed(ctx, &own, placed)
		if errors.Is(err, repo.ErrUnknownOutcome) {
			g.tickets.abandon(own.Fencing.Ticket)
		}
		if !errors.Is(err, reflog.ErrVoidTicket) { // else the fence for a later write has overtaken it
			return position, err
		}
	}
}

// isGuest reports whether the leader makes a write for another voter.
func isGuest(p *reflog.Proposal) bool { return p.Fencing.Ticket != reflog.Ticket{} }

func (g *Group) submitTicketed(ctx context.Context, w *write, placed func()) (reflog.Position, error) {
	data := w.encode()
	if len(data) > reflog.MaxEntrySize {
		return 0, fmt.Errorf("%w: it has %d bytes, and the limit is %d",
			reflog.ErrInvalid, len(data), reflog.MaxEntrySize)
	}
	if !w.makesRoom() && w.edit == nil { // a decision may be the way to free room
		if err := g.claimRoom(ctx, int64(len(data))); err != nil {
			return 0, err
		}
	}
	prepared, err := g.prepared.prepare(ctx, data)
	if err != nil {
		return 0, err
	}
	if w.unpacked != nil {
		prepared.unpacking.Do(func() { prepared.ahead = w.unpacked })
	}
	release := prepared.releaseLeases
	defer func() { release() }()
	o := g.execute(ctx, len(data), func(id consensus.ID) {
		release = g.prepared.share(id, prepared)
		g.core.Submit(data)
		placed()
	})
	return o.position, o.err
}

func (g *Group) order(ctx context.Context, o order) outcome {
	data, err := o.encode()
	if err != nil {
		return outcome{err: err}
	}
	return g.execute(ctx, len(data), func(consensus.ID) { g.core.Submit(data) })
}

// execute has submit, which runs with the lock, give the core one command of some size, and waits for its outcome.
func (g *Group) execute(ctx context.Context, size int, submit func(consensus.ID)) outcome {
	if err := ctx.Err(); err != nil {
		return outcome{err: fmt.Errorf("%w: %w", repo.ErrUnavailable, err)}
	}
	result, refusal := make(chan outcome, 1), errStopping
	var id consensus.ID
	g.tell(func() {
		refusal = cmp.Or(g.refusal(), g.displaced())
		if refusal == nil && len(g.waiters) >= maxWaiters {
			refusal = fmt.Errorf("%d writes are under way on %s, which is the limit", maxWaiters, g.name)
		}
		if refusal == nil {
			id = g.core.NextID()
			g.waiters[id] = result
			submit(id)
		}
	})
	if refusal != nil {
		return outcome{err: fmt.Errorf("%w: %w", repo.ErrUnavailable, refusal)}
	}
	patience := time.NewTimer(writePatience + time.Duration(size/patienceBytes)*time.Second)
	defer patience.Stop()
	var cause error
	select {
	case o := <-result:
		return o
	case <-ctx.Done():
		cause = ctx.Err()
	case <-g.life.Done():
		cause = errStopping
	case <-patience.C:
	}
	g.giveUp(id, cause)
	return <-result
}

// giveUp ends a command, unless its outcome has just come.
func (g *Group) giveUp(id consensus.ID, cause error) {
	if s := g.standing(); cause == nil && s.current {
		cause = errors.New("the leader has not committed it in time")
	} else if cause == nil {
		cause = errors.New(s.whyNotCurrent())
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	class := repo.ErrUnavailable
	if g.core.Abandon(id) {
		class = repo.ErrUnknownOutcome
	}
	g.settle(id, outcome{err: fmt.Errorf("%w: %w", class, cause)})
}

// settle wakes whoever waits for a command. The caller holds mu.
func (g *Group) settle(id consensus.ID, o outcome) {
	if result, ok := g.waiters[id]; ok {
		delete(g.waiters, id)
		result <- o
	}
}
