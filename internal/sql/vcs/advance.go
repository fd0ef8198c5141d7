package vcs

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Advance moves a started transaction to the node's present position, as READ COMMITTED does before each statement.
// Its edits and its footprint go with it, so it meets the clashes that a commit would, and is then finished.
// After any other error it is as it was.
// Of the earlier savepoints, only those in keep may still be used.
func (t *Tx) Advance(ctx *sql.Context, keep []Savepoint) error {
	view, err := t.read(ctx)
	if err != nil {
		return err
	}
	old, behind := t.view, t.checkouts
	t.earlier, t.view, t.checkouts = append(t.earlier, old), t.watch(view), nil
	t.finished = true // should there be a panic
	for _, c := range behind {
		if c.Branch == "" || !c.Root.Dirty() && len(c.Root.Footprint()) == 0 {
			continue
		}
		carried, err := t.carry(ctx, c)
		if isClash(err) {
			return fmt.Errorf("%w; the transaction was rolled back", err)
		} else if err != nil {
			t.view.Release()
			t.earlier, t.view, t.checkouts, t.finished = t.earlier[:len(t.earlier)-1], old, behind, false
			return err
		}
		t.checkouts = append(t.checkouts, carried)
	}
	t.finished = false
	t.earlier = slices.DeleteFunc(t.earlier, func(old repo.View) bool {
		reads := func(c *Checkout) bool { return c != nil && c.view == old }
		if slices.ContainsFunc(t.checkouts, reads) ||
			slices.ContainsFunc(keep, func(p Savepoint) bool { return reads(p.edited) }) {
			return false
		}
		old.Release()
		return true
	})
	return nil
}

func isClash(err error) bool {
	_, ref := errors.AsType[*reflog.ConflictError](err)
	return ref || isRowClash(err)
}

func isRowClash(err error) bool {
	_, clash := errors.AsType[*table.ClashError](err)
	return clash
}

// carry gives the checkout of c's branch at the transaction's position, with c's edits and footprint.
func (t *Tx) carry(ctx *sql.Context, c *Checkout) (*Checkout, error) {
	found, err := t.view.Ref(c.Source.Ref)
	if err != nil || found == c.Source.State {
		return c, err
	}
	if err := checkIncarnation(c.Source.Ref, c.Source.State, found); err != nil {
		return nil, err
	}
	revision, err := t.Resolve(ctx, Name{Database: c.Database, Revision: c.Branch})
	if err != nil {
		return nil, err
	}
	next, err := t.openRevision(ctx, revision)
	if err != nil {
		return nil, err
	}
	next.names = c.names
	next.Root.Succeed(c.Root)
	t.repo.rivals.guard(t, c)
	defer func() { next.unseenAfter = c.rivals.unseenAfter() }()
	if !c.Root.Dirty() {
		return next, t.repo.rivals.checkFootprint(ctx, t.view, c, next.Commit.Root)
	}
	root, err := c.Root.Flush(ctx)
	if err != nil {
		return nil, err
	}
	d := t.draft(c, root)
	d.meetLocks(t.view)
	if err := t.repo.rivals.check(ctx, t.view, &d); err != nil {
		return nil, err
	}
	if err := t.repo.replay(ctx, &d, next.Commit); err != nil {
		return nil, err
	}
	return next, next.Root.Adopt(ctx, d.Root)
}

// Savepoint is the state of a transaction between two statements, when it has edits in at most one checkout.
type Savepoint struct {
	edited *Checkout
	state  table.Savepoint
}

// Savepoint records the present state.
func (t *Tx) Savepoint() Savepoint {
	if c := t.Edited(); c != nil {
		return Savepoint{c, c.Root.Savepoint()}
	}
	return Savepoint{}
}

// Rollback undoes the edits since a savepoint that no Advance has followed.
func (t *Tx) Rollback(to Savepoint) {
	for _, c := range t.checkouts {
		c.Root.Rollback(c.opened)
	}
	if to.edited != nil {
		to.edited.Root.Rollback(to.state)
	}
}

// MayUndo is called before the first savepoint that a client can roll back to.
func (t *Tx) MayUndo() { t.mayUndo = true }

// RollbackTo is Rollback for any savepoint of a client's. The rows that it undoes stay protected. If Advance has since
// replaced the savepoint's checkout, its edits are carried to the present position. If that fails, nothing is undone.
func (t *Tx) RollbackTo(ctx *sql.Context, to Savepoint) error {
	if old := to.edited; old != nil && !slices.Contains(t.checkouts, old) {
		old.Root.Rollback(to.state)
		old.Root.Succeed(new(table.Root)) // its successor has its footprint, which holds up to the present position
		next, err := t.carry(ctx, old)
		if err != nil {
			t.finished = isClash(err)
			return err
		}
		t.checkouts = slices.DeleteFunc(t.checkouts, func(c *Checkout) bool {
			replaced := c.Branch != "" && c.Source.Ref == next.Source.Ref
			if replaced {
				next.Root.Succeed(c.Root)
			}
			return replaced
		})
		t.checkouts, to = append(t.checkouts, next), Savepoint{next, next.Root.Savepoint()}
	}
	t.Rollback(to)
	for _, c := range t.checkouts {
		c.Root.ProtectUndoable()
	}
	return nil
}
