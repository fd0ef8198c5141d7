// Package pushcheck refuses a push that breaks a rule which Dolt does not heed. Its types have no room for UNSIGNED on a
// fraction, the places of a DOUBLE(8,2), or the whole seconds of a TIME. Our SQL stores such a type as a note in the
// column's comment, and only a column with a note is ever checked. Dolt also skips the checks of a table that has a
// virtual column, and commits rows that break a check if it is forced to.
//
// A commit cannot be corrected here, since its hash covers it. For those rules only a ref's new target counts, so one
// more commit in the clone always mends a refusal.
package pushcheck

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/refname"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// cacheBytes is for one push, whose chunks must not enter the cache of queries before it is accepted.
const cacheBytes = 4 << 20

// Check fails with reflog.ErrInvalid if the updates must be refused. What a ref had before is never held against it. Nor
// is, for a new ref, what it takes from the commits that the cluster has, which had tells.
func Check(ctx context.Context, chunks chunk.Getter, had func(chunk.Addr) (bool, error), updates []reflog.Update) error {
	return push{store: storeOf(chunks), had: had}.check(ctx, updates)
}

func (p push) check(ctx context.Context, updates []reflog.Update) error {
	checked := make(map[[2]chunk.Addr]bool)
	for _, u := range updates {
		move := [2]chunk.Addr{u.Expect.Target, u.Target}
		if u.Target.IsZero() || checked[move] {
			continue
		}
		checked[move] = true
		if err := p.checkMove(ctx, u.Expect.Target, u.Target); err != nil {
			name, _ := refname.Short(u.Name)
			if refname.IsTag(u.Name) {
				return fmt.Errorf("tag '%s': %w", name, err)
			}
			return fmt.Errorf("branch '%s': %w", name, err)
		}
	}
	return nil
}

// CheckEdit is CheckMoves for a root value that is to follow another, in a commit that has yet to be made.
// It reads the base from committed.
func CheckEdit(ctx context.Context, committed table.Store, chunks chunk.Getter, base, root chunk.Addr) error {
	p := push{store: storeOf(chunks), anyZone: true}
	if _, err := commit.LoadRoot(ctx, p.source(), root); err != nil {
		return err
	} else if err := p.checkEditedTrees(ctx, committed, base, root); err != nil {
		return err
	}
	return p.checkTables(ctx, []chunk.Addr{base}, root)
}

type push struct {
	store table.Store
	had   func(chunk.Addr) (bool, error)
	// anyZone is for rows that our SQL has written on a follower. Their writers may have been in any time zones, so a check
	// that goes by the zone is not held against them.
	anyZone bool
}

func storeOf(chunks chunk.Getter) table.Store {
	return table.Store{Cache: table.NewCache(cacheBytes), Chunks: chunks}
}

func (p push) source() tree.Source { return tree.Source{Chunks: p.store.Chunks} }

func (p push) checkMove(ctx context.Context, from, to chunk.Addr) error {
	head, err := commit.Peel(ctx, p.store.Chunks, to)
	if err != nil {
		return err
	}
	// bases are the root values of the commits that the new ones build on.
	var bases []chunk.Addr
	err = p.walk(ctx, head, func(c *commit.Commit, isNew bool) (bool, error) {
		if !isNew {
			bases = append(bases, c.Root)
			return false, nil
		}
		return true, p.checkMerge(ctx, head, c)
	})
	if err != nil {
		return err
	}
	if !from.IsZero() { // a commit that the cluster has may be one from the middle of a push, which nothing has checked
		old, err := commit.Peel(ctx, p.store.Chunks, from)
		if err != nil {
			return err
		}
		if err := p.checkRebase(ctx, old, head); err != nil {
			return err
		}
		bases = []chunk.Addr{old.Root}
	} else if len(bases) == 0 {
		bases = []chunk.Addr{{}}
	}
	return p.checkTables(ctx, bases, head.Root)
}

func (p push) checkTables(ctx context.Context, bases []chunk.Addr, root chunk.Addr) error {
	if err := p.checkRows(ctx, bases, root); err != nil {
		return err
	}
	return p.checkConstraints(ctx, bases, root)
}

// walk visits head, and once each the parents of a commit for which visit returns true.
func (p push) walk(ctx context.Context, head *commit.Commit, visit func(c *commit.Commit, isNew bool) (bool, error)) error {
	seen := make(map[chunk.Addr]bool)
	for todo := []chunk.Addr{head.Addr}; len(todo) > 0; todo = todo[1:] {
		c, err := commit.Load(ctx, p.store.Chunks, todo[0])
		if err != nil {
			return err
		}
		had, err := p.had(c.Addr)
		if err != nil {
			return err
		}
		goesOn, err := visit(c, !had)
		if err != nil {
			return err
		}
		for _, parent := range c.Parents {
			if goesOn && !seen[parent] {
				seen[parent], todo = true, append(todo, parent)
			}
		}
	}
	return ctx.Err()
}

func (p push) notableColumns(ctx context.Context, root chunk.Addr, name string) ([]layout.NotableColumn, error) {
	schema, err := p.schemaOf(ctx, root, name)
	if schema == nil {
		return nil, err
	}
	return layout.NotableColumns(schema), nil
}

// schemaOf is nil if there is no such table, or none that SQL could read.
func (p push) schemaOf(ctx context.Context, root chunk.Addr, name string) (*serial.Schema, error) {
	if root.IsZero() {
		return nil, nil
	}
	value, err := commit.LoadRoot(ctx, p.source(), root)
	if err != nil {
		return nil, err
	}
	addr, err := value.Tables.Addr(ctx, name)
	if addr.IsZero() || err != nil {
		return nil, err
	}
	data, err := p.store.Chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	stored, err := serial.DecodeTable(data)
	if err != nil || stored.Schema.IsZero() {
		return nil, unlessUnreadable(err)
	}
	if data, err = p.store.Chunks.Get(ctx, stored.Schema); err != nil {
		return nil, err
	}
	schema, err := serial.DecodeSchema(data)
	if err != nil {
		return nil, unlessUnreadable(err)
	}
	return schema, nil
}

// unlessUnreadable drops the error of a table that every query refuses, and that can thus give no wrong answer.
func unlessUnreadable(err error) error {
	if errors.Is(err, serial.ErrUnsupported) || errors.Is(err, serial.ErrMalformed) {
		return nil
	}
	return err
}

func byTag(columns []layout.NotableColumn, tag uint64) (_ layout.NotableColumn, found bool) {
	if i := slices.IndexFunc(columns, func(c layout.NotableColumn) bool { return c.Tag == tag }); i >= 0 {
		return columns[i], true
	}
	return layout.NotableColumn{}, false
}
