package pushcheck

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// checkMerge refuses a merge that has dropped one side's change of a type, unless the column was declared anew on the way
// to head. To Dolt's merge, two columns that differ only in their notes are equal, and it keeps its own.
func (p push) checkMerge(ctx context.Context, head, merged *commit.Commit) error {
	if len(merged.Parents) != 2 {
		return nil
	}
	var sides [2]*commit.Commit
	for i, addr := range merged.Parents {
		var err error
		if sides[i], err = commit.Load(ctx, p.store.Chunks, addr); err != nil {
			return err
		}
	}
	for _, side := range sides {
		for name, err := range merge.ChangedTables(ctx, p.store, side.Root, merged.Root) {
			if err == nil {
				err = p.checkMergedTable(ctx, head, merged, sides, side, name)
			}
			if err != nil {
				return err
			}
		}
	}
	return nil
}

func (p push) checkMergedTable(
	ctx context.Context, head, merge *commit.Commit, sides [2]*commit.Commit, side *commit.Commit, name string,
) error {
	merged, err := p.notableColumns(ctx, merge.Root, name)
	if len(merged) == 0 || err != nil {
		return err
	}
	brought, err := p.notableColumns(ctx, side.Root, name)
	if err != nil {
		return err
	}
	for _, kept := range merged {
		dropped, found := byTag(brought, kept.Tag)
		if !found || dropped.SQLType == kept.SQLType || dropped.Printed != kept.Printed || !dropped.Noted && !kept.Noted {
			continue
		}
		if changed, err := p.changedSinceBase(ctx, sides, name, dropped); err != nil {
			return err
		} else if !changed {
			continue
		}
		if now, stands, err := p.standsAt(ctx, head, merge, located{name, kept}); err != nil {
			return err
		} else if stands {
			return fmt.Errorf("%w: Dolt's merge %s has dropped the change of %s.%s from %s to %s, which Dolt cannot see. "+
				"Run this in the clone, commit and push again: %s", reflog.ErrInvalid, merge.Addr, now.table, now.Name,
				kept.SQLType, dropped.SQLType, now.redeclaration(dropped.SQLType))
		}
	}
	return nil
}

// changedSinceBase reports whether each merge base has the column with another type.
func (p push) changedSinceBase(
	ctx context.Context, sides [2]*commit.Commit, name string, column layout.NotableColumn,
) (bool, error) {
	bases, err := commit.MergeBases(ctx, p.source(), sides[0], sides[1])
	if errors.Is(err, commit.ErrUnrelated) {
		return false, nil
	} else if err != nil {
		return false, err
	}
	for _, base := range bases {
		was, found, err := p.locate(ctx, base.Root, name, column.Tag)
		if !found || was.SQLType == column.SQLType || err != nil {
			return false, err
		}
	}
	return true, nil
}

// standsAt reports whether a merge's column comes to head by commits that all leave its type alone, and gives it as it
// is there.
func (p push) standsAt(ctx context.Context, head, merge *commit.Commit, kept located) (now located, stands bool, _ error) {
	err := p.walk(ctx, head, func(c *commit.Commit, isNew bool) (bool, error) {
		stands = stands || c.Addr == merge.Addr
		column, found, err := p.locate(ctx, c.Root, kept.table, kept.Tag)
		if c.Addr == head.Addr {
			now = column
		}
		return isNew && found && column.SQLType == kept.SQLType && c.Height > merge.Height, err
	})
	return now, stands, err
}

// located is a column of a named table.
type located struct {
	table string
	layout.NotableColumn
}

// locate finds a column by its tag, in the table of that name or else in any, since that may have been renamed.
func (p push) locate(ctx context.Context, root chunk.Addr, name string, tag uint64) (located, bool, error) {
	columns, err := p.notableColumns(ctx, root, name)
	if column, found := byTag(columns, tag); found || err != nil {
		return located{name, column}, found, err
	}
	for name, err := range merge.ChangedTables(ctx, p.store, chunk.Addr{}, root) {
		if err == nil {
			columns, err = p.notableColumns(ctx, root, name)
		}
		if column, found := byTag(columns, tag); found || err != nil {
			return located{name, column}, found, err
		}
	}
	return located{}, false, nil
}

// redeclaration is the statement with which Dolt gives the column a type, and leaves the rest of it.
func (c located) redeclaration(sqlType string) string {
	c.SQLType = sqlType
	quote := sql.DefaultMySQLSchemaFormatter.QuoteIdentifier
	statement := fmt.Sprintf("ALTER TABLE %s MODIFY %s %s", quote(c.table), quote(c.Name), c.Printed)
	switch {
	case c.Generated && c.Virtual:
		statement += " AS " + c.Default
	case c.Generated:
		statement += " AS " + c.Default + " STORED"
	case c.Default != "":
		statement += " DEFAULT " + c.Default
	}
	if !c.Nullable {
		statement += " NOT NULL"
	}
	return statement + " COMMENT '" + strings.NewReplacer(`'`, `''`, `\`, `\\`).Replace(c.StoredComment()) + "'"
}
