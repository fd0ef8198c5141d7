package vcs

import (
	"cmp"
	"context"
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A statement that is a whole transaction runs again after a clash. A small write of rows does so in its turn in the
// queue, on the commit before it, which need not have landed. So the writers of one row do not each take a round of the
// group. The client learns nothing of that run unless the commit before it lands. Any other statement, and one that
// clashes again, holds the turn from a head that has landed until its own has.

// errBaseless ends a run that cannot count.
var errBaseless = &table.ClashError{Clashes: []string{"the branch changed while the statement ran again"}}

// place is the turn of a statement that runs again in the queue.
type place struct {
	turn
	// leave passes the turn if need be, and leaves the queue.
	leave func()
	// strayed says that the statement has read other refs, which may move before the earlier commit lands. Together
	// with that commit they are then the state of no position.
	strayed bool
}

// Requeue is Reopen for a statement that only writes rows. Vouch must follow the next run and its Commit.
func (t *Tx) Requeue(ctx context.Context) error {
	ref := t.clashed.Ref
	if t.requeued || t.repo.uplink != nil || len(t.checkouts) != 1 || len(t.turns)+len(t.watches) > 0 ||
		t.stage.size()+int64(t.checkouts[0].Root.PendingBytes()) > maxQueuedBytes/2 {
		return t.Reopen(ctx)
	}
	t.requeued = true
	// This read waits for a majority, so that none need do so in the turn.
	t.forgetRun()
	if err := cmp.Or(t.StartWriting(), t.start(ctx)); err != nil {
		return err
	}
	t.forget()
	r := t.repo
	q := r.queues.join(ref)
	position, giveBack, err := q.loans.borrow(ctx, func() (heldTurn, bool) { return r.holdAtLeader(ctx, ref) })
	p := &place{turn: turn{queue: q}}
	t.place, p.leave = p, func() {
		if p.pass != nil {
			p.pass()
		}
		giveBack()
		r.queues.leave(q)
	}
	if err == nil {
		p.pass, err = r.occupy(ctx, q)
	}
	if err != nil {
		return err
	}
	p.earlier = q.underWay()
	view, err := r.sequencer.Applied(ctx, position)
	if err != nil {
		return err
	}
	if p.earlier != nil {
		// The stage reads the node as it is now, where the chunks of the links go as they land.
		chunks := chunk.Either(p.earlier.link, chunk.Either(t.stage, view))
		view = viewAhead{view, reflog.LiveRef{Ref: ref, State: p.earlier.state}, chunks}
	}
	if t.view, err = t.admit(t.need.Checked(view, nil)); err != nil {
		return err
	}
	return t.resume()
}

// viewAhead shows a branch at a commit that has yet to land.
type viewAhead struct {
	repo.View
	branch reflog.LiveRef
	chunks chunk.Getter
}

func (v viewAhead) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return v.chunks.Get(ctx, addr)
}

func (v viewAhead) Ref(ref reflog.Ref) (reflog.State, error) {
	if ref == v.branch.Ref {
		return v.branch.State, nil
	}
	return v.View.Ref(ref)
}

// stray notes a read of more than the branch's head. p may be nil.
func (p *place) stray() {
	if p != nil && p.earlier != nil {
		p.strayed = true
	}
}

// leavePlace returns the one that the transaction had, or nil.
func (t *Tx) leavePlace() *place {
	p := t.place
	if t.place = nil; p != nil {
		p.leave()
	}
	return p
}

// GiveUpTurns precedes a wait for a client, which must keep no writer waiting. The run goes on, and may clash again.
func (t *Tx) GiveUpTurns() {
	t.releaseTurns()
	if p := t.leavePlace(); p != nil && p.earlier != nil {
		t.place = &place{turn: p.turn, leave: func() {}, strayed: true}
	}
}

// landInPlace uses the place for a draft, if that fits the queue. After errOvertaken the draft may land in any other way.
func (t lander) landInPlace(ctx *sql.Context, d draft, fits bool) (landing, error) {
	p := t.place
	defer t.leavePlace()
	if fits && !p.strayed && d.Ref == p.queue.ref { // a bare name may mean another branch by now
		if landed, err := t.repo.useTurn(ctx, p.turn, d); !errors.Is(err, errOvertaken) && !errors.Is(err, errMustHold) {
			return landed, err
		}
	}
	if p.earlier != nil {
		return landing{}, errBaseless
	}
	return landing{}, errOvertaken
}

// Vouch takes the end of a run after Requeue, which may be nil. If the run failed or changed nothing, it waits for the
// commit that the run read. It returns that end if the client may be told it, and else a *table.ClashError.
func (t *Tx) Vouch(ctx context.Context, end error) error {
	p := t.leavePlace()
	if p == nil || p.earlier == nil {
		return end
	}
	if err := p.earlier.confirm(ctx, t.Position(), nil); errors.Is(err, errOvertaken) || err == nil && p.strayed {
		return errBaseless
	} else if err != nil {
		return err
	}
	t.refusedAt = max(t.refusedAt, p.earlier.position)
	return end
}

// Reopen starts the transaction afresh after a clash. It holds the turns of the branches that it wrote or depended on,
// so that no writer on any voter can cause another, and fails if the written one is no longer the same incarnation.
func (t *Tx) Reopen(ctx context.Context) error {
	read := t.dependencies()
	t.forgetRun()
	if err := t.holdAfterLoss(ctx, append(read, t.clashed.Ref)...); err != nil {
		return err
	}
	if err := t.start(ctx); err != nil {
		return err
	}
	return t.resume()
}

// forgetRun is forget before another run of the transaction's only statement, which may use all that this one has used.
func (t *Tx) forgetRun() {
	t.spare, t.drawn = append(t.drawn, t.spare...), nil
	t.forget()
	t.files.Close()
	// The chunks of a run are kept, since the other voters may have them already. Those of many runs are not.
	if t.stage != nil && t.stage.size() > t.repo.maxBytes {
		t.withdrawCargo()
		t.stage.Close()
		t.stage = nil
	} else if t.stage != nil {
		t.stage.limit = t.stage.size() + t.repo.maxBytes
	}
}

func (t *Tx) resume() error {
	found, err := t.view.Ref(t.clashed.Ref)
	if err == nil {
		err = checkIncarnation(t.clashed.Ref, t.clashed.State, found)
	}
	t.finished = err != nil
	return err
}
