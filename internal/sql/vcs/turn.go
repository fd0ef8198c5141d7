package vcs

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// contestInterval is how often the other voters are reminded of a turn that is held.
const contestInterval = 250 * time.Millisecond

// fenceInterval is how often an empty command goes through the group while a turn is held. The turn may keep all other
// commands away, and only by a command does a voter find out that its disk is stuck. It then loses the turn, or the
// lead.
const fenceInterval = 4 * contestInterval

// heldTurn keeps the writers of every voter off a branch, for work that they would otherwise undo again and again.
type heldTurn struct {
	ref reflog.Ref
	// position includes the commits of all earlier turns.
	position reflog.Position
	release  func()
	// lost is closed if the leader that gave the turn is gone, or has it back. It is nil for a turn of this voter's
	// own queue.
	lost <-chan struct{}
	// lapsed is nil on a follower, and else says that a deadline has ended the turn.
	lapsed *atomic.Bool
}

func (turn heldTurn) isGone() bool {
	return parallel.IsClosed(turn.lost) || turn.lapsed != nil && turn.lapsed.Load()
}

// holdTurn waits until the transaction has its turn on ref and on others, besides those it had, and returns a
// position that includes the commits of their earlier turns. Turns are taken in the order of their refs, so no two transactions wait for each other.
func (t *Tx) holdTurn(ctx context.Context, ref reflog.Ref, others ...reflog.Ref) (reflog.Position, error) {
	needed := append([]reflog.Ref{ref}, others...)
	refs, lost, own := slices.Clone(needed), false, false
	for _, turn := range t.turns {
		// Another that is gone is left so, since taking it again would let the waiting writers in first.
		refs, lost, own = append(refs, turn.ref), lost || turn.isGone() && slices.Contains(needed, turn.ref), own || turn.lost == nil
	}
	// A turn in this voter's own queue keeps nobody off who uses another leader's.
	lost = lost || own && t.repo.reachesAnotherLeader(ctx)
	slices.SortFunc(refs, reflog.Ref.Compare)
	if refs = slices.Compact(refs); lost || len(refs) > len(t.turns) {
		if err := t.takeTurns(ctx, refs); err != nil {
			return 0, err
		}
	}
	if t.losses.heldSince.IsZero() {
		t.losses.heldSince = time.Now()
	}
	return t.heldAt(), nil
}

func (t *Tx) heldAt() (position reflog.Position) {
	for _, turn := range t.turns {
		position = max(position, turn.position)
	}
	return position
}

func (t *Tx) takeTurns(ctx context.Context, refs []reflog.Ref) error {
	t.releaseTurns()
	if t.repo.uplink != nil {
		return visitor{t}.takeTurns(ctx, refs)
	}
	for _, ref := range refs {
		turn, err := t.leaseTurn(ctx, ref)
		if err != nil {
			return err
		}
		t.turns = append(t.turns, turn)
	}
	return nil
}

func (r *Repo) takeTurn(ctx context.Context, ref reflog.Ref) (heldTurn, error) {
	if turn, given := r.holdAtLeader(ctx, ref); given {
		return turn, nil
	}
	return r.holdHere(ctx, ref)
}

// awaitTurns takes those of the contested refs that a proposal moves, or it would spoil the work of whoever holds one.
func (t *Tx) awaitTurns(ctx context.Context, p *reflog.Proposal) (err error) {
	if refs := t.repo.contestedBy(p); len(refs) > 0 {
		_, err = t.holdTurn(ctx, refs[0], refs[1:]...)
	}
	return err
}

// contestedBy lists none on a follower, whose Guest waits for it.
func (r *Repo) contestedBy(p *reflog.Proposal) []reflog.Ref {
	return slices.DeleteFunc(movedBy(p), func(ref reflog.Ref) bool { return r.sequencer == nil || !r.sequencer.Contested(ref) })
}

// movedBy leaves out the refs that a proposal makes or deletes.
func movedBy(p *reflog.Proposal) (refs []reflog.Ref) {
	for _, u := range p.Updates {
		if u.Expect.Exists() && u.Target != u.Expect.Target && !u.Target.IsZero() {
			refs = append(refs, reflog.Ref{Database: p.Database, Name: u.Name})
		}
	}
	return refs
}

// AwaitTurns is for a proposal that was made outside SQL, and may be made. Its chunks go ahead while others write.
// release must be called, even after an error.
func (r *Repo) AwaitTurns(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (release func(), _ error) {
	t := r.Begin(nil) // it only holds turns, and so needs no owner
	t.rights = access.Holding(p.Author.Name, access.ReadWrite)
	if len(r.contestedBy(p)) == 0 {
		return t.Close, nil
	} else if err := stage.SendAhead(ctx, p); err != nil {
		return t.Close, err
	}
	return t.Close, t.awaitTurns(ctx, p)
}

func (t *Tx) releaseTurns() {
	t.allowance.Store(nil)
	release(t.turns)
	t.turns = nil
}

func release(turns []heldTurn) {
	for _, turn := range turns {
		turn.release()
	}
}

// occupy takes the turn in a queue that the caller has joined, for work that may take long.
func (r *Repo) occupy(ctx context.Context, q *queue) (pass func(), _ error) {
	r.sequencer.Contest(q.ref)
	if err := q.take(ctx); err != nil {
		return nil, err
	}
	held, stop := context.WithCancel(context.Background())
	go func() {
		for parallel.Sleep(held, contestInterval) {
			r.sequencer.Contest(q.ref)
		}
	}()
	go func() {
		for parallel.Sleep(held, fenceInterval) {
			_ = r.sequencer.Fence(held) // its outcome does not matter
		}
	}()
	return sync.OnceFunc(func() {
		stop()
		q.pass()
	}), nil
}

// holdHere takes the turn in this voter's queue, and waits for the commits that are under way.
func (r *Repo) holdHere(ctx context.Context, ref reflog.Ref) (heldTurn, error) {
	q := r.queues.join(ref)
	pass, err := r.occupy(ctx, q)
	if err != nil {
		r.queues.leave(q)
		return heldTurn{}, err
	}
	turn := heldTurn{ref: ref, release: func() {
		pass()
		r.queues.leave(q)
	}}
	if last := q.underWay(); last != nil {
		if err := parallel.Await(ctx, last.ended); err != nil {
			turn.release()
			return heldTurn{}, err
		}
	}
	view, err := r.sequencer.Applied(ctx, 0)
	if err != nil {
		turn.release()
		return heldTurn{}, err
	}
	defer view.Release()
	turn.position = view.Head().Position
	return turn, nil
}
