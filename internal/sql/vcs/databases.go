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
	err = t.submitUnderLocks(ctx, reflog.Proposal{Database: name, Scope: reflog.CreateDatabase, Updates: []reflog.Update{update}})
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
	return t.submitUnderLocks(ctx, reflog.Proposal{Database: name, Scope: reflog.DropDatabase})
}

// submitUnderLocks is for a proposal that is the same on any view, and depends only on the session's table locks.
func (t *Tx) submitUnderLocks(ctx context.Context, p reflog.Proposal) error {
	defer t.releaseTurns()
	return t.persist(ctx, func() error {
		if err := t.owner.HoldLocks(ctx); err != nil {
			return err
		}
		c := &change{Tx: t, proposal: p}
		err := c.send(ctx)
		if conflict, moved := conflictIn(err); moved && len(c.proposal.Watches) > 0 {
			t.forget()
			return tryAgain{conflict.Ref}
		}
		return err
	})
}
