package vcs

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Nothing here waits for a lock. A transaction gathers a table.Footprint for each branch, and its commit fails if
// another has changed what lies in one.

// errTwoDatabases refuses locks, and serializable transactions, that span databases: no entry could make them safe.
func errTwoDatabases(written, read string) error {
	return hook.Unsupported("a transaction cannot write to one database (%s) and protect rows of another (%s)",
		written, read)
}

// Serializable protects all that the transaction reads from now on. A transaction that does not write needs no check at
// its commit, since all that it read was true at one position.
func (t *Tx) Serializable() { t.readMode = max(t.readMode, table.SerializableReads) }

// ProtectReads protects what is read at least as mode does, until stop is called.
func (t *Tx) ProtectReads(mode table.ReadMode) (stop func()) {
	before := t.readMode
	t.readMode = max(before, mode)
	return func() { t.readMode = before }
}

// OpenAsOf returns a read-only Checkout of a revision, without the transaction's edits. If that is the head of a
// branch, locks and SERIALIZABLE protect what is read of it, also when it is then opened by its hash.
func (t *Tx) OpenAsOf(ctx context.Context, revision Revision) (*Checkout, error) {
	if revision.Branch != "" && (t.readMode >= table.SerializableReads || t.HoldsLocks()) {
		branch, err := t.Open(ctx, Name{Database: revision.Database, Revision: revision.Source.Name})
		if err != nil {
			return nil, err
		}
		branch.readAsOf = true
	}
	c, err := t.OpenCommit(ctx, revision.Database, revision.Commit)
	return t.standingIn(c), cmp.Or(err, t.watchFixed(revision))
}

// standingIn makes a bare commit, which may be nil, stand in for the branch that was read AS OF it.
func (t *Tx) standingIn(c *Checkout) *Checkout {
	for _, branch := range t.checkouts {
		if c != nil && c.Branch == "" && branch.readAsOf && branch.Commit.Addr == c.Commit.Addr {
			c.Root.StandInFor(branch.Root)
		}
	}
	return c
}

// HoldsLocks reports whether Commit may fail even if the transaction has no edits.
func (t *Tx) HoldsLocks() bool {
	return slices.ContainsFunc(t.checkouts, func(c *Checkout) bool { return c.Root.HoldsLocks() })
}

func (t *Tx) protectsReads() bool { return t.readMode != table.SnapshotReads || t.HoldsLocks() }

// protected lists the branches that have a footprint. No other revision can be written.
func (t *Tx) protected() (branches []*Checkout) {
	for _, c := range t.checkouts {
		if c.Branch != "" && len(c.Root.Footprint()) > 0 {
			branches = append(branches, c)
		}
	}
	return branches
}

func (t *Tx) othersProtected(written *Checkout) []*Checkout {
	return slices.DeleteFunc(t.protected(), func(c *Checkout) bool { return c == written })
}

// checkLocks is all that there is to the commit of a transaction that changes nothing.
func (t *Tx) checkLocks(ctx *sql.Context) error {
	if !t.HoldsLocks() {
		return nil
	}
	_, err := t.checkBranches(ctx, t.protected())
	return err
}

// dependencies lists the branches whose writers could make the commit fail.
func (t *Tx) dependencies() []reflog.Ref {
	return append(refsOf(t.protected()), t.watchedBranches()...)
}

func refsOf(branches []*Checkout) (refs []reflog.Ref) {
	for _, c := range branches {
		refs = append(refs, c.Source.Ref)
	}
	return refs
}

// checkOthers checks the footprints on the branches that are not written. It returns updates that make the commit fail
// if one of those branches in its own database moves first.
func (t *Tx) checkOthers(ctx *sql.Context, written *Checkout) ([]reflog.Update, error) {
	others := t.othersProtected(written)
	for _, c := range others {
		if c.Database != written.Database && (c.Root.Guards() || t.readMode >= table.SerializableReads) {
			return nil, errTwoDatabases(written.Database, c.Database)
		}
	}
	heads, err := t.checkBranches(ctx, others)
	var expectations []reflog.Update
	for _, head := range heads {
		if head.Database == written.Database {
			expectations = append(expectations, reflog.Update{Name: head.Name, Expect: head.State, Target: head.Target})
		}
	}
	return expectations, err
}

// checkBranches checks footprints against the latest heads, and returns those.
func (t *Tx) checkBranches(ctx *sql.Context, branches []*Checkout) (heads []reflog.LiveRef, _ error) {
	if len(branches) == 0 {
		return nil, nil
	}
	view, err := t.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return nil, err
	}
	defer view.Release()
	for _, c := range branches {
		state, err := view.Ref(c.Source.Ref)
		if err != nil {
			return nil, err
		}
		if state.Incarnation != c.Source.Incarnation {
			return nil, &table.ClashError{Clashes: []string{"branch " + c.Branch + " was deleted since it was read"}}
		}
		head, err := commit.Load(ctx, view, state.Target)
		if err != nil {
			return nil, err
		}
		if err := t.repo.rivals.checkFootprint(ctx, view, c, head.Root); err != nil {
			return nil, err
		}
		heads = append(heads, reflog.LiveRef{Ref: c.Source.Ref, State: state})
	}
	return heads, nil
}
