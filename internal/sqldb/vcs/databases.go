package vcs

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/relaychain/relaychain/internal/dolt/commit"
	"github.com/relaychain/relaychain/internal/dolt/refname"
	"github.com/relaychain/relaychain/internal/ledger"
)

const maxDatabaseName = 64

// CreateDatabase finishes a transaction without edits by making a database with one empty commit.
func (t *Tx) CreateDatabase(ctx context.Context, name string, collation uint16, meta commit.Meta) error {
	t.finished = true
	forbidden := func(r rune) bool { return r == '/' || r == utf8.RuneError || unicode.IsControl(r) }
	if name == "" || utf8.RuneCountInString(name) > maxDatabaseName || strings.ContainsFunc(name, forbidden) || strings.HasSuffix(name, " ") {
		return fmt.Errorf("%.80q is not a valid database name: it has 1 to %d characters, no slash and no space at the end", name, maxDatabaseName)
	}
	if err := t.StartWriting(); err != nil {
		return err
	}
	first, err := commit.Initial(ctx, t.stage, collation, meta)
	if err != nil {
		return err
	}
	update := ledger.Update{Name: refname.Branch(firstBranch), Target: first.Addr}
	_, err = t.submit(ctx, &ledger.Proposal{Database: name, Scope: ledger.CreateDatabase, Updates: []ledger.Update{update}})
	if errors.Is(err, ledger.ErrDatabaseExists) {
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
	if _, err := t.submit(ctx, &ledger.Proposal{Database: name, Scope: ledger.DropDatabase}); err != nil {
		return err
	}
	t.repo.counters.Delete(name)
	return nil
}
