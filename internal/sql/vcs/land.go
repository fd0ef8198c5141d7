package vcs

import (
	"errors"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	// maxQueuedBytes is the most chunks that a transaction may have written and still be replayed while others wait.
	maxQueuedBytes = 1 << 20
	// Scattered edits write many chunks, which travel as short deltas. Up to maxQueuedEdits may write maxScatteredBytes.
	maxQueuedEdits    = 4 << 20
	maxScatteredBytes = 48 << 20
)

// fitsQueue reports whether the writers behind a draft may wait while its chunks are packed and sent.
func (d *draft) fitsQueue() bool {
	size := d.stage.size()
	return size <= maxQueuedBytes || d.editBytes > 0 && d.editBytes <= maxQueuedEdits && size <= maxScatteredBytes
}

// lander is a transaction that has become a draft, and takes it to its branch.
type lander struct{ *Tx }

// land makes the commit of a draft.
func (t lander) land(ctx *sql.Context, c *Checkout, d draft) (landing, error) {
	// A queued commit moves one ref forward, and depends on no other.
	plain := !d.amend && len(t.turns)+len(t.watches) == 0 &&
		len(t.othersProtected(c)) == 0 && (d.Adoption == nil || !d.Adoption.onlyOwn)
	if t.repo.uplink != nil {
		return visitor(t).land(ctx, c, d, plain)
	}
	queued, ownBytes := plain && d.fitsQueue(), d.stage.size()
	if t.place != nil {
		if landed, err := t.landInPlace(ctx, d, queued); !errors.Is(err, errOvertaken) {
			return landed, err
		}
	}
	for tries := 0; queued && tries < maxQueuedTries; tries++ {
		landed, err := t.repo.landQueued(ctx, d)
		if errors.Is(err, errMustHold) || d.mayOutlast(err) {
			break
		}
		if !errors.Is(err, errOvertaken) {
			return landed, err
		}
		queued = t.stage.size() <= maxQueuedBytes // a bigger one is slow enough to lose again
	}
	if err := t.catchUp(ctx, c, &d, ownBytes); err != nil {
		return landing{}, err
	}
	return t.landAlone(ctx, c, &d)
}

// buildAhead builds the trees of many edits before the turn, on the newest head that this voter has.
func (t lander) buildAhead(ctx *sql.Context, d *draft) error {
	if d.unbuilt == nil || d.unbuilt.AreFew() {
		return nil
	} else if t.place != nil {
		return d.build(ctx)
	} else if t.repo.buildsLater(d) {
		return nil
	}
	_, head, err := t.appliedHead(ctx, d, d.Position)
	if err != nil {
		return err
	}
	return t.repo.replay(ctx, d, head.Commit)
}

func (r *Repo) landQueued(ctx *sql.Context, d draft) (landing, error) {
	if err := ctx.Err(); err != nil {
		return landing{}, err
	}
	if err := r.rivals.checkBeforeSending(ctx, &d); err != nil {
		return landing{}, err
	}
	if !r.sequencer.Leading() && (r.sequencer.Contested(d.Ref) || r.rivals.areManyElsewhere(ctx, &d)) {
		if landed, err := r.forward(ctx, d); !errors.Is(err, repo.ErrNotAsked) {
			return landed, err
		}
		if d.stage.size() > maxQueuedBytes { // in this voter's queue it would lose the race to the leader's
			return landing{}, errMustHold
		}
	}
	return r.enqueue(ctx, d)
}

// landAlone holds the turn until the draft has landed. Each failure means that someone else's write succeeded, so after
// one it also holds the turns of all the branches that it depends on.
func (t lander) landAlone(ctx *sql.Context, c *Checkout, d *draft) (landed landing, err error) {
	err = t.persist(ctx, func() error {
		position, err := t.holdTurn(ctx, d.Ref)
		if err != nil {
			return err
		}
		p, err := t.propose(ctx, c, d, position)
		if err != nil {
			return err
		}
		landed = landing{Before: p.Updates[0].Expect.Target, Head: p.Updates[0].Target}
		landed.Position, err = submitStaged(ctx, t.Tx, p)
		err = verdictOn(p, d.Position, err)
		if _, moved := conflictIn(err); moved {
			return tryAgain(append(t.dependencies(), d.Ref))
		}
		return err
	})
	return landed, err
}

// appliedHead readies a draft for a replay on the head that this voter knows, once it has applied a position.
func (t lander) appliedHead(ctx *sql.Context, d *draft, atLeast reflog.Position) (repo.View, branchHead, error) {
	if err := ctx.Err(); err != nil {
		return nil, branchHead{}, err
	}
	view, err := t.repo.progress.Applied(ctx, max(atLeast, t.refusedAt))
	if err != nil {
		return nil, branchHead{}, err
	}
	view = t.watch(view)
	t.earlier, d.chunks, d.Position = append(t.earlier, view), chunk.Either(d.chunks, view), view.Head().Position
	head, err := t.repo.headIn(ctx, view, d)
	if err != nil {
		return nil, branchHead{}, err
	}
	d.meetLocks(view)
	return view, head, d.Merge.followSource(ctx, t.repo, view, d.chunks)
}

// propose checks the transaction up to the draft's appliedHead, replays the draft on that, and writes its commit.
func (t lander) propose(ctx *sql.Context, c *Checkout, d *draft, atLeast reflog.Position) (*reflog.Proposal, error) {
	view, head, err := t.appliedHead(ctx, d, atLeast)
	if err != nil {
		return nil, err
	}
	if err := t.repo.rivals.check(ctx, view, d); err != nil {
		return nil, err
	}
	if err := t.checkOthers(ctx, view, c, d.Repeatable); err != nil {
		return nil, err
	}
	var made *commit.Commit
	if d.amend {
		made, err = t.repo.commitInPlaceOf(ctx, d, head)
	} else if err = t.repo.replayOrAlter(ctx, d, head.Commit); err == nil {
		made, err = t.repo.commitOn(ctx, d, head.Commit)
	}
	if err != nil {
		return nil, err
	}
	t.repo.rivals.note(d, move{head.Addr, made.Addr})
	p := d.proposal(view, head.state, made.Addr)
	p.Updates[0].Force = d.amend
	return p, t.reliance(c).bind(p, view)
}

// commitInPlaceOf writes the commit of a draft that amends head.
func (r *Repo) commitInPlaceOf(ctx *sql.Context, d *draft, head branchHead) (*commit.Commit, error) {
	if head.state != d.Read {
		return nil, &reflog.ConflictError{Ref: d.Ref, Expected: d.Read, Found: head.state}
	}
	parents, err := commit.LoadParents(ctx, d.chunks, head.Commit)
	if err != nil {
		return nil, err
	}
	if owns, err := adopts(ctx, tree.Source{Chunks: d.chunks, Cache: r.nodes}, head.Commit); err != nil {
		return nil, err
	} else if owns {
		return r.commitAdopting(ctx, d, parents[0], parents[1])
	}
	return r.mergingOf(d).amend(ctx, head.Commit, parents, d.Root, d.Meta)
}
