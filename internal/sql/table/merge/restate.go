package merge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// restater gives whole versions of one table in other layouts, as a migration would. Tags pair the columns.
type restater struct {
	root *table.Root
	name string
}

// restate shares the rows and the indexes that can stay as they are. It tests unique keys, and no other constraint.
// fill is to, with the defaults that the rows are to get in the columns that they lack.
func (s restater) restate(ctx *sql.Context, contents *table.Contents, to, fill *layout.Layout) (_ *table.Contents, err error) {
	if contents, err = contents.Settle(ctx, &s.root.Storage); err != nil {
		return nil, err
	} else if keepsRows(contents.Layout, fill) {
		return s.root.Reindexed(ctx, s.name, contents, to)
	}
	from, defaults := coding.NewCoder(contents.Layout, s.name, &s.root.Storage), coding.NewCoder(fill, s.name, &s.root.Storage)
	narrowed := newNarrowing(contents.Layout, to)
	next, err := s.mapRows(ctx, contents, to, func(c *coding.Coder, row layout.Row) (layout.Row, error) {
		if err := narrowed.refuseMisfit(ctx, from, row); err != nil {
			return row, err
		}
		var values sql.Row
		if err := strictly(ctx, func() (err error) {
			values, err = convertValues(ctx, from, defaults, row, nil)
			return err
		}); err != nil {
			return row, s.refuse(ctx, contents, row, err)
		}
		return c.EncodeUnchecked(ctx, values, layout.Row{})
	})
	if err == nil {
		next.AutoIncrement = max(next.AutoIncrement, contents.AutoIncrement)
	}
	return next, err
}

// keepsRows reports whether the stored rows of one layout, and its counter, are those of another.
func keepsRows(from, to *layout.Layout) bool {
	isNewCounter := to.AutoIncrement >= 0 && (from.AutoIncrement < 0 || sameColumn(from, from.AutoIncrement, to) != to.AutoIncrement)
	return extends(from, to) && !isNewCounter && !changesColumn(from, to, func(was, is *layout.Column) bool {
		return losesValues(was, is) || is.Generated && !keepsFormula(from, from.ColumnByTag(was.Tag), to, to.ColumnByTag(is.Tag))
	})
}

// mapRows makes a settled table of what each row becomes. It drops a row for which change gives none.
func (s restater) mapRows(
	ctx *sql.Context, contents *table.Contents, to *layout.Layout, change func(*coding.Coder, layout.Row) (layout.Row, error),
) (*table.Contents, error) {
	w := s.root.NewWriter(s.name, table.EmptyContents(to))
	defer w.Abandon()
	err := s.root.EachRow(ctx, contents, func(row layout.Row) error {
		copies := uint64(1)
		if contents.Layout.Keyless {
			copies = table.CopiesOf(row)
		}
		changed, err := change(w.Coder, row)
		for ; copies > 0 && err == nil && changed.Exists(); copies-- {
			err = w.InsertEncoded(ctx, changed)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	next, err := w.Finish()
	if err != nil {
		return nil, err
	}
	return next.Settle(ctx, &s.root.Storage)
}

// conform is restate for a layout with the same columns, whose checks and NOT NULLs it also tests where they are new.
func (s restater) conform(ctx *sql.Context, contents *table.Contents, to *layout.Layout) (*table.Contents, error) {
	next, err := s.restate(ctx, contents, to, to)
	isStricter := !slices.Equal(contents.Layout.Message.Checks, to.Message.Checks) ||
		changesColumn(contents.Layout, to, func(was, is *layout.Column) bool { return was.Nullable && !is.Nullable })
	if err != nil || !isStricter {
		return next, err
	}
	c := coding.NewCoder(to, s.name, &s.root.Storage)
	return next, s.root.EachRow(ctx, next, func(row layout.Row) error {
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

func (s restater) refuse(ctx *sql.Context, contents *table.Contents, row layout.Row, cause error) error {
	return cmp.Or(ctx.Err(), error(schemaClash(fmt.Sprintf("row %s: %v", s.root.DescribeRow(ctx, s.name, contents.Layout, row), cause))))
}
