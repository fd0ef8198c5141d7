package vcs

import (
	"cmp"
	"context"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Outdated returns why the transaction can read commits only by their hashes, or nil if it can read refs too.
func (t *Tx) Outdated() error {
	if view, outdated := t.view.(repo.Outdated); outdated {
		return view.Reason
	}
	return nil
}

// CheckRefs fails if the transaction can read a database's commits only by their hashes: its view is outdated, or the
// database is a mirror that has lost its source. The view must be open.
func (t *Tx) CheckRefs(database string) error {
	return cmp.Or(t.Outdated(), t.checkSource(database))
}

func (t *Tx) checkSource(database string) error {
	if t.repo.mirroring == nil || t.Outdated() != nil {
		return nil
	}
	unproven, err := t.repo.mirroring.CheckSource(t.view, database, t.need)
	if (unproven || err != nil) && t.rights.Within(database) < access.ReadOnly {
		return nil // to this user the database is absent
	}
	t.unproven = t.unproven || unproven
	return err
}

// ForgetOutdated lets the next read try for a current position. No edits are lost, as no branch could be opened.
func (t *Tx) ForgetOutdated() {
	if t.Outdated() != nil {
		t.forget()
	}
}

// chunks reads the transaction's chunks. An outdated view would hide that they can be prefetched.
func (t *Tx) chunks() chunk.Getter {
	if view, outdated := t.view.(repo.Outdated); outdated {
		return view.Old
	}
	return t.view
}

// resolveOutdated finds a commit that a name gives by its hash. It does not say that there is none, since the commit
// may be newer than the view.
func (t *Tx) resolveOutdated(ctx context.Context, view repo.Outdated, name Name) (Revision, error) {
	base, _ := splitSteps(name.Revision)
	if _, err := chunk.ParseAddr(base); err != nil {
		return Revision{}, view.Reason
	}
	old := Tx{repo: t.repo, owner: t.owner, view: view.Old, rights: t.rights, sharesView: true}
	revision, err := old.Resolve(ctx, name)
	if IsNotFound(err) || revision.Source.Exists() {
		return Revision{}, view.Reason
	}
	return revision, err
}
