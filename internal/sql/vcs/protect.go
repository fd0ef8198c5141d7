package vcs

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Nothing here waits for a lock. A transaction gathers a table.Footprint for each branch, and its commit fails if
// another has changed what lies in one.

// errTwoDatabases refuses locks, and serializable transactions, that span databases.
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
	c, err := t.OpenCommit(ctx, revision.Database, revision.Commit)
	if err != nil {
		return nil, err
	}
	if revision.Branch == "" || t.readMode < table.SerializableReads && !t.HoldsLocks() {
		return t.standingIn(c), t.watchFixed(revision)
	}
	branch, err := t.Open(ctx, Name{Database: revision.Database, Revision: revision.Source.Name})
	if err != nil {
		return nil, err
	}
	branch.readAsOf = true
	c.Root.StandInFor(branch.Root)
	return c, nil
}

// standingIn makes a bare commit stand in for each branch that was read AS OF it, since a hash cannot tell them apart.
func (t *Tx) standingIn(c *Checkout) *Checkout {
	if c.Branch != "" {
		return c
	}
	var branches []*table.Root
	for _, branch := range t.checkouts {
		if branch.readAsOf && branch.Commit.Addr == c.Commit.Addr {
			branches = append(branches, branch.Root)
		}
	}
	c.Root.StandInFor(branches...)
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
	branches := t.protected()
	if len(branches) == 0 {
		return nil
	}
	view, err := t.repo.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	defer view.Release()
	if err := t.checkBranches(ctx, view, branches); err != nil {
		return err
	}
	for _, c := range branches {
		if c.rivals.unseenAfter() != 0 { // without an entry, the group cannot say whether the branch was forced
			return unseenReset(c.Source.Ref)
		}
	}
	return nil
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

// checkOthers checks all that the transaction depends on besides the rows of the written branch, up to a view.
func (t *Tx) checkOthers(ctx *sql.Context, view repo.View, written *Checkout, repeatable bool) error {
	others := t.othersProtected(written)
	for _, c := range others {
		if c.Database != written.Database && (c.Root.Guards() || t.readMode >= table.SerializableReads) {
			return errTwoDatabases(written.Database, c.Database)
		}
	}
	if err := t.checkBranches(ctx, view, others); err != nil {
		return err
	}
	return t.checkWatches(view, written.Database, repeatable)
}

// checkBranches checks their footprints up to a view.
func (t *Tx) checkBranches(ctx *sql.Context, view repo.View, branches []*Checkout) error {
	for _, c := range branches {
		state, err := view.Ref(c.Source.Ref)
		if err != nil {
			return err
		}
		if state.Incarnation != c.Source.Incarnation {
			return &table.ClashError{Clashes: []string{"branch " + c.Branch + " was deleted since it was read"}}
		}
		head, err := t.repo.head(ctx, view, state.Target)
		if err != nil {
			return err
		}
		if err := t.repo.rivals.checkFootprint(ctx, view, c, head.Root); err != nil {
			return err
		}
	}
	return nil
}
