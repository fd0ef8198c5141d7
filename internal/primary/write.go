package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

const (
	// writePatience is how long a command waits for a leader and for its outcome. A large one gets a second more
	// for each patienceBytes.
	writePatience = 10 * time.Second
	patienceBytes = 1 << 20
	// maxWaiters bounds the commands that are under way from one voter.
	maxWaiters = 16384
)

// writer takes the writes of this voter, and those that it makes for others, as far as the core.
type writer struct {
	*surroundings
	machine  *machine.Machine
	prepared *preparedWrites
	rooms    *room.Watch
	seat     *seat
	calls    *leaderCalls
	tickets  *tickets
	routing  *routing
	supply   *supply

	lull  lull
	rush  bundle.Rush
	brake roster.Brake
}

// Submit implements repo.Node. It works on any voter, and rides through an election.
func (g *Group) Submit(ctx context.Context, p *reflog.Proposal, staged repo.Stage) (reflog.Position, error) {
	return g.writer.propose(ctx, p, staged)
}

func (wr *writer) propose(ctx context.Context, p *reflog.Proposal, staged repo.Stage) (reflog.Position, error) {
	if err := p.Validate(); err != nil {
		return 0, err
	}
	own, isOwn := staged.(*stage)
	if staged != nil && !isOwn {
		return 0, errors.New("the stage is not from this node")
	}
	if err := wr.awaitLull(ctx, p); err != nil {
		return 0, err
	}
	p, err := wr.checkAhead(ctx, p)
	if err != nil {
		return 0, err
	}
	position, err := wr.submit(ctx, p, own)
	if !chunk.IsMissing(err) {
		return position, err
	}
	// The chunk may be in an entry that this voter has yet to apply. Or it is gone with a branch that was deleted
	// long ago, and then the conflict is the better reason.
	if err := wr.seat.barrier(ctx); err != nil {
		return 0, fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	view := wr.store.View()
	defer view.Release()
	if _, err := wr.machine.Next(view, &command.Write{Proposal: p}); machine.IsRefusal(err) {
		return 0, err
	}
	return wr.submit(ctx, p, own)
}

// checkAhead refuses only by the latest state, since this voter may have yet to hear that a protection is lifted.
func (wr *writer) checkAhead(ctx context.Context, p *reflog.Proposal) (checked *reflog.Proposal, err error) {
	err = wr.checkCurrent(ctx, func(view *store.View) (err error) {
		checked, err = wr.machine.CheckAhead(view, p)
		return err
	})
	return checked, err
}

// checkReach proves the commits of a write's guards here, so that the group need only know what has been forced since.
// The write has its ticket by now, so this voter has applied all that an earlier release did, which noted no rewrites.
func (wr *writer) checkReach(ctx context.Context, w *command.Write) error {
	if !w.HasReach() {
		return nil
	}
	return wr.checkCurrent(ctx, func(view *store.View) error {
		w.ReachedAt = view.Head().Position
		return w.CheckReach(ctx, view, wr.opts.Format, view)
	})
}

// checkCurrent repeats a check that refuses, once this voter has caught up.
func (wr *writer) checkCurrent(ctx context.Context, check func(*store.View) error) error {
	checkView := func() error {
		view := wr.store.View()
		defer view.Release()
		return check(view)
	}
	if err := checkView(); !machine.IsRefusal(err) {
		return err
	}
	if err := wr.seat.barrier(ctx); err != nil {
		return fmt.Errorf("%w: %w", repo.ErrUnavailable, err)
	}
	return checkView()
}

func (wr *writer) submit(ctx context.Context, p *reflog.Proposal, staged *stage) (_ reflog.Position, err error) {
	w := &command.Write{Proposal: p}
	if staged != nil {
		if err = staged.pack(ctx, w); isDiskFull(err) {
			return 0, fmt.Errorf("%w: there is no room for this write on the disk of %s: %w",
				repo.ErrUnavailable, wr.name, err)
		} else if err != nil {
			return 0, err
		}
	}
	return wr.submitWrite(ctx, w, order{})
}

// order is a write's place among others. The zero order has none.
type order struct {
	// after is closed once the core may have the command, and placed is called whenever it has.
	after  <-chan struct{}
	placed func()
}

func (o order) await() {
	if o.after != nil {
		<-o.after
	}
}

// submitWrite gives the write a ticket, unless it is another voter's.
func (wr *writer) submitWrite(ctx context.Context, w *command.Write, inTurn order) (position reflog.Position, err error) {
	defer func() {
		if err == nil {
			size := int64(len(w.Bundle)) + w.ShippedBytes
			if pause := wr.brake.Pause(time.Now(), position, size, wr.routing.taken()); pause > 0 {
				parallel.Sleep(ctx, pause) // the write has landed, however this ends
			}
		}
	}()
	if isGuest(w.Proposal) {
		return wr.submitTicketed(ctx, w, inTurn)
	}
	own := *w
	own.Proposal = new(*w.Proposal)
	for {
		if own.Fencing.Ticket, err = wr.tickets.issue(ctx); err != nil {
			return 0, err
		}
		position, err = wr.submitTicketed(ctx, &own, inTurn)
		if errors.Is(err, repo.ErrUnknownOutcome) {
			wr.tickets.abandon(own.Fencing.Ticket)
		}
		if !errors.Is(err, reflog.ErrVoidTicket) { // else the fence for a later write has overtaken it
			return position, err
		}
	}
}

// isGuest reports whether the leader makes a write for another voter.
func isGuest(p *reflog.Proposal) bool { return p.Fencing.Ticket != reflog.Ticket{} }

// checkDisk refuses a write that would only wait for this voter's hung disk, and end in doubt.
func (wr *writer) checkDisk() error {
	err, isNeeded := wr.store.Disk().Check(), false
	if err != nil {
		wr.seat.tell(func(core *consensus.Core) { isNeeded = core.GroupWaitsForDisk() })
	}
	if !isNeeded {
		return nil
	}
	return fmt.Errorf("%w: on %s, %w", repo.ErrUnavailable, wr.name, err)
}

func (wr *writer) submitTicketed(ctx context.Context, w *command.Write, inTurn order) (reflog.Position, error) {
	if err := wr.checkDisk(); err != nil {
		return 0, err
	}
	if err := wr.checkReach(ctx, w); err != nil {
		return 0, err
	}
	if err := wr.rehearse(w); err != nil {
		return 0, err
	}
	data := w.Encode()
	if len(data) > reflog.MaxEntrySize {
		return 0, fmt.Errorf("%w: it has %d bytes, and the limit is %d",
			reflog.ErrInvalid, len(data), reflog.MaxEntrySize)
	}
	if !makesRoom(w) && w.Edit == nil { // a decision may be the way to free room
		if err := wr.claimRoom(ctx, int64(len(data)+w.Unpacked.StoredBytes())); err != nil {
			return 0, err
		}
	}
	prepared, err := wr.prepared.prepare(ctx, data, w.Unpacked)
	if err != nil {
		return 0, err
	}
	release := prepared.releaseLeases
	defer func() { release() }()
	premise := w.Fencing.Premise
	if !wr.seat.rounds.passesSoon(premise.Round) {
		return 0, reflog.ErrFalsePremise
	}
	inTurn.await()
	o := wr.seat.execute(ctx, len(data), func(core *consensus.Core, id consensus.ID) {
		release = wr.prepared.share(id, prepared)
		core.SubmitOn(consensus.Premise{Term: premise.Term, After: premise.After}, data)
		if inTurn.placed != nil {
			inTurn.placed()
		}
	})
	return o.Position, o.Err
}
