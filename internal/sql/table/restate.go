package table

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// restater gives whole versions of one table in other layouts, as a migration would. Tags pair the columns.
type restater struct {
	root *Root
	name string
}

// restate shares the rows and the indexes that can stay as they are. It tests unique keys, and no other constraint.
// fill is to, with the defaults that the rows are to get in the columns that they lack.
func (s restater) restate(ctx *sql.Context, table *contents, to, fill *layout.Layout) (_ *contents, err error) {
	if table, err = table.settle(ctx, &s.root.storage); err != nil {
		return nil, err
	} else if keepsRows(table.layout, fill) {
		return (&Table{root: s.root, name: s.name}).reindexed(ctx, table, to)
	}
	from, defaults := newCoder(table.layout, s.name, &s.root.storage), newCoder(fill, s.name, &s.root.storage)
	narrowed := newNarrowing(table.layout, to)
	next, err := s.mapRows(ctx, table, to, func(c *coder, row layout.Row) (layout.Row, error) {
		if err := narrowed.refuseMisfit(ctx, from, row); err != nil {
			return row, err
		}
		var values sql.Row
		if err := strictly(ctx, func() (err error) {
			values, err = convertValues(ctx, from, defaults, row, nil)
			return err
		}); err != nil {
			return row, s.refuse(ctx, table, row, err)
		}
		return c.EncodeUnchecked(ctx, values, layout.Row{})
	})
	if err == nil {
		next.autoIncrement = max(next.autoIncrement, table.autoIncrement)
	}
	return next, err
}

// keepsRows reports whether the stored rows of one layout, and its counter, are those of another.
func keepsRows(from, to *layout.Layout) bool {
	isNewCounter := to.AutoIncrement >= 0 && (from.AutoIncrement < 0 || sameColumn(from, from.AutoIncrement, to) != to.AutoIncrement)
	return extends(from, to) && !isNewCounter && !changesColumn(from, to, func(was, is *layout.Column) bool {
		return losesValues(was, is) || is.Generated && !hasSameFormula(*was, *is)
	})
}

// mapRows makes a settled table of what each row becomes. It drops a row for which change gives none.
func (s restater) mapRows(
	ctx *sql.Context, table *contents, to *layout.Layout, change func(*coder, layout.Row) (layout.Row, error),
) (*contents, error) {
	w := s.root.newWriter(s.name, emptyContents(to))
	defer w.abandon()
	err := s.root.eachRow(ctx, table, func(row layout.Row) error {
		copies := uint64(1)
		if table.layout.Keyless {
			copies = copiesOf(row)
		}
		changed, err := change(w.coder, row)
		for ; copies > 0 && err == nil && changed.Exists(); copies-- {
			err = w.insertEncoded(ctx, changed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	next, err := w.finish()
	if err != nil {
		return nil, err
	}
	return next.settle(ctx, &s.root.storage)
}

// conform is restate for a layout with the same columns, whose checks and NOT NULLs it also tests where they are new.
func (s restater) conform(ctx *sql.Context, table *contents, to *layout.Layout) (*contents, error) {
	next, err := s.restate(ctx, table, to, to)
	isStricter := !slices.Equal(table.layout.Message.Checks, to.Message.Checks) ||
		changesColumn(table.layout, to, func(was, is *layout.Column) bool { return was.Nullable && !is.Nullable })
	if err != nil || !isStricter {
		return next, err
	}
	c := newCoder(to, s.name, &s.root.storage)
	return next, s.root.eachRow(ctx, next, func(row layout.Row) error {
		values, err := c.Decode(ctx, row)
		if err == nil {
			err = strictly(ctx, func() error { return c.Check(ctx, values) })
		}
		if isRowClash(err) {
			return s.refuse(ctx, next, row, err)
		}
		return err
	})
}

func (s restater) refuse(ctx *sql.Context, table *contents, row layout.Row, cause error) error {
	return cmp.Or(ctx.Err(), error(schemaClash(fmt.Sprintf("row %s: %v", s.root.describeRow(ctx, s.name, table.layout, row), cause))))
}
