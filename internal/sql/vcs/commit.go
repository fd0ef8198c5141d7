package vcs

import (
	"cmp"
	"context"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// CommitOptions describes the commit that a transaction becomes.
type CommitOptions struct {
	commit.Meta
	// Branch takes the commit if the transaction has edited none. Only the options below make a commit then.
	Branch     *Checkout
	AllowEmpty bool
	// Amend replaces the head that the transaction read, which must not have moved.
	Amend bool
	// Adopt makes the changes of unnamed commits at the branch's head those of this commit too.
	Adopt Adopting
	// Repeatable says that a clash only makes the statement run again, and so need not be certain.
	Repeatable bool
	// Alteration may be nil.
	Alteration *Alteration
}

// Outcome is the end of a commit or a merge.
type Outcome struct {
	// Head is the branch's head afterwards, or zero if no branch was involved.
	Head chunk.Addr
	// Moved is false if there was nothing to do.
	Moved       bool
	FastForward bool
}

// Commit finishes the transaction. If its branch has moved, the edits are replayed on the new head, or it fails with a
// *table.ClashError, as it does if a row in its footprint has changed.
// If the branch is gone, or is another incarnation, it fails with a *reflog.ConflictError.
func (t *Tx) Commit(ctx *sql.Context, options CommitOptions) (outcome Outcome, err error) {
	t.finished = true
	defer func() { err = t.confirmUnlessMoved(ctx, outcome.Moved, err) }()
	if err := t.CheckOneBranch(); err != nil {
		return Outcome{}, err
	}
	for _, c := range t.checkouts {
		if !options.Repeatable {
			t.repo.rivals.guard(t, c)
		}
	}
	c := cmp.Or(t.Edited(), options.Branch)
	if c == nil {
		return Outcome{}, t.checkLocks(ctx)
	}
	t.clashed = c.Source
	root := c.Commit.Root
	unbuilt, err := merge.RowEditsOf(ctx, c.Root)
	touched := unbuilt.BeginTouched(ctx)
	defer func() { _, _ = touched() }()
	// The holder of LOCK TABLES asks afterwards for the addresses of its own tables.
	if err == nil && c.Root.Dirty() && (unbuilt == nil || options.Amend || c.Root.HoldsLocks()) {
		unbuilt = nil
		root, err = c.Root.Flush(ctx)
	}
	if err != nil {
		return Outcome{}, err
	}
	adopted, err := t.findAdoption(ctx, c, options)
	if err != nil {
		return Outcome{}, err
	}
	if root == c.Commit.Root && unbuilt == nil && !options.AllowEmpty && !options.Amend && adopted == nil {
		return Outcome{Head: c.Commit.Addr}, t.checkLocks(ctx)
	}
	if err := t.StartWriting(); err != nil {
		return Outcome{}, err
	}
	if c.Branch == "" {
		return Outcome{}, ErrNotBranch
	}
	d := t.draft(c, root)
	if unbuilt != nil {
		d.unbuilt, d.editBytes = unbuilt, t.stage.size()+int64(c.Root.PendingBytes())
	} else if written := c.Root.WrittenBytes(); written <= maxQueuedBytes && options.Alteration == nil {
		d.editBytes = written
	}
	d.Meta, d.amend, d.Repeatable = options.Meta, options.Amend, options.Repeatable
	d.Adoption, d.alteration = adopted, options.Alteration.of(c, countersOf(t, c.Database))
	if err := (lander{t}).buildAhead(ctx, &d); err != nil {
		return Outcome{}, err
	}
	if d.Touched, err = touched(); err != nil {
		return Outcome{}, err
	}
	landed, err := lander{t}.landForOwner(ctx, c, &d)
	if err != nil {
		return Outcome{}, err
	}
	t.owner.OwnWrites().note(&d, landed)
	return Outcome{Head: landed.Head, Moved: true}, nil
}

// landForOwner is land, with what the session must know of it. After a clash the turns stay held, for another try.
func (t lander) landForOwner(ctx *sql.Context, c *Checkout, d *draft) (landing, error) {
	var landed landing
	t.repo.rivals.moves.follow(t.view)
	err := t.onPremise(ctx, &d.Fencing, func() (err error) {
		landed, err = t.land(ctx, c, *d)
		return err
	})
	t.repo.doubts.note(err)
	if !isRowClash(err) {
		t.releaseTurns()
	}
	if err == nil {
		t.owner.Wrote(landed.Position)
	}
	return landed, err
}

func (t *Tx) submit(ctx context.Context, p *reflog.Proposal) (reflog.Position, error) {
	p.Request = t.owner.Program().NewRequest()
	rights, err := t.owner.Rights()
	if err != nil {
		return 0, err
	}
	p.Author, p.Fencing.Tenure = rights.Author, t.owner.Tenure()
	var position reflog.Position
	err = t.onPremise(ctx, &p.Fencing, func() (err error) {
		position, err = submitStaged(ctx, t, p)
		return err
	})
	t.repo.doubts.note(err)
	if err == nil {
		t.owner.Wrote(position)
	} else if applied, unknown := t.repo.progress.Applied(ctx, 0); unknown == nil {
		t.refusedAt = max(t.refusedAt, applied.Head().Position)
		applied.Release()
	}
	return position, err
}
