package vcs

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// checkDefinitions follows the move of a draft's edits to head. It fails with a clash if, since the transaction read its
// branch, a table that it used has got other foreign keys, or was redefined, even if it looks the same again.
func (r *Repo) checkDefinitions(ctx *sql.Context, d *draft, head *commit.Commit) error {
	// A merge follows history by its own rules, and an ALTER TABLE is as if it had run on head.
	if head.Addr == d.Read.Target || d.Merge != nil || d.alteration != nil {
		return nil
	}
	read, err := r.head(ctx, d.chunks, d.Read.Target)
	if err != nil {
		return err
	}
	m := r.mergingOf(d)
	relinked, err := merge.WithChangedForeignKeys(ctx, m.historyStore(), read.Root, head.Root)
	if err != nil {
		return err
	}
	redefined, err := m.redefinedBetween(ctx, read, head)
	if err != nil || len(relinked)+len(redefined) == 0 {
		return err
	}
	used, err := merge.UsedTables(ctx, d.Footprint, m.historyStore(), d.Base, d.Root)
	for _, name := range used {
		clash := func(what string) error {
			return d.changedSince(&table.ClashError{Clashes: []string{"table " + name + ": another transaction " + what}})
		}
		isIt := func(other string) bool { return strings.EqualFold(other, name) }
		if slices.ContainsFunc(redefined, isIt) {
			return clash("replaced it, or changed its schema")
		} else if slices.ContainsFunc(relinked, isIt) {
			return clash("changed its foreign keys")
		}
	}
	return err
}

// redefinedBetween looks both ways, since a branch may have been reset.
func (m merging) redefinedBetween(ctx context.Context, a, b *commit.Commit) (names []string, _ error) {
	if landmark := b.Landmark.Addr; !landmark.IsZero() && (landmark == a.Addr || landmark == a.Landmark.Addr) {
		return nil, nil
	}
	for _, ends := range [][]*commit.Commit{{b, a}, {a, b}} {
		for c, err := range commit.Landmarks(ctx, m.source(), ends[:1], ends[1:]) {
			var own []string
			if err == nil {
				own, err = m.redefinedBy(ctx, c)
			}
			if err != nil {
				return nil, err
			}
			names = append(names, own...)
		}
	}
	return names, nil
}

// redefinedBy leaves out the tables that a merge has taken from one of its parents.
func (m merging) redefinedBy(ctx context.Context, c *commit.Commit) (own []string, _ error) {
	parents, err := commit.LoadParents(ctx, m.chunks, c)
	if err != nil {
		return nil, err
	}
	for i, parent := range parents {
		names, err := merge.Redefined(ctx, m.historyStore(), parent.Root, c.Root)
		if err != nil {
			return nil, err
		}
		own = slices.DeleteFunc(names, func(name string) bool { return i > 0 && !slices.Contains(own, name) })
	}
	told, err := m.accountOf(ctx, c, parents)
	for _, origin := range told.origins {
		own = append(own, origin.Table)
	}
	return own, err
}
