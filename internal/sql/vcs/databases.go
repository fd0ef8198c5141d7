package vcs

import (
	"context"
	"errors"
	"fmt"

	"github.com/relaychain/relaychain/internal/dolt/defaultbranch"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// CreateDatabase finishes a transaction without edits by making a database with one empty commit.
func (t *Tx) CreateDatabase(ctx context.Context, name string, collation uint16, meta commit.Meta) error {
	t.finished = true
	if err := refname.CheckDatabase(name); err != nil {
		return err
	}
	if err := t.StartWriting(); err != nil {
		return err
	}
	first, err := commit.Initial(ctx, t.stage, collation, meta)
	if err != nil {
		return err
	}
	update := reflog.Update{Name: refname.Branch(defaultbranch.Initial), Target: first.Addr}
	_, err = t.submit(ctx, &reflog.Proposal{Database: name, Scope: reflog.CreateDatabase,
		Updates: []reflog.Update{update}})
	if _, twin := errors.AsType[*reflog.TwinError](err); twin || errors.Is(err, reflog.ErrDatabaseExists) {
		return fmt.Errorf("database %s %w", name, ErrExists)
	}
	return err
}

// DropDatabase finishes a transaction without edits by deleting all refs of a database, in one entry.
func (t *Tx) DropDatabase(ctx context.Context, name string) error {
	t.finished = true
	if err := t.StartWriting(); err != nil {
		return err
	}
	name, err := t.Database(ctx, name)
	if err != nil {
		return err
	}
	_, err = t.submit(ctx, &reflog.Proposal{Database: name, Scope: reflog.DropDatabase})
	return err
}
