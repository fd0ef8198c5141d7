package vcs

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/access"
)

// CheckSource fails if a database is a mirror that has lost its source, so that its refs must not be read.
func (t *Tx) CheckSource(ctx context.Context, database string) error {
	if _, err := t.View(ctx); err != nil || t.Outdated() != nil {
		return err // an outdated view refuses every ref by itself
	}
	err := t.repo.staleMirrors.Check(t.view, database)
	if err != nil && t.rights.Within(database) < access.ReadOnly {
		return nil // to this user the database is absent
	}
	return err
}
