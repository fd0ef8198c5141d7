package merge

import (
	"bytes"
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// The rules that only add clashes compare cells of the base with those of a side, across their layouts.

// baseRows finds a side's version of the rows of the base.
type baseRows struct {
	*rowMerger
	side     *table.Contents
	by       standIn
	from, to *coding.Coder
	// keepsKeys says that a row has the same stored key in both.
	keepsKeys bool
}

func (r *rowMerger) newBaseRows(side *table.Contents, by standIn) baseRows {
	from, to := r.base.Layout, side.Layout
	return baseRows{
		rowMerger: r, side: side, by: by, keepsKeys: !from.Keyless && ordersAlike(from, to),
		from: coding.NewCoder(from, r.name, &r.root.Storage), to: coding.NewCoder(to, r.name, &r.root.Storage),
	}
}

// find gives no row for one that does not fit the side's types.
func (b *baseRows) find(ctx *sql.Context, row layout.Row) (layout.Row, error) {
	if !b.keepsKeys {
		values, misfit := convertValues(ctx, b.from, b.to, row, nil)
		if misfit == nil {
			row, misfit = b.to.EncodeUnchecked(ctx, values, layout.Row{})
		}
		if misfit != nil && !convertible(b.from.Layout, b.to.Layout) {
			return layout.Row{}, ctx.Err()
		} else if misfit != nil {
			return layout.Row{}, misfit
		}
	}
	if found, named, err := b.namesakeBy(ctx, b.by, b.to, b.side, row); named || err != nil {
		return found, err
	}
	return b.side.Maps[0].Find(ctx, &b.root.Storage, b.side.Layout.Primary, row.Key)
}

// cell is a column of a row in the layout of a coder.
type cell struct {
	coder *coding.Coder
	at    int
	row   layout.Row
}

func (c cell) column() *layout.Column { return &c.coder.Layout.Columns[c.at] }

// isNull is false for a virtual column, whose value is not stored.
func (c cell) isNull() bool { return !c.column().Virtual && c.row.At(c.column().Place) == nil }

func (c cell) value(ctx *sql.Context) (any, error) {
	if column := c.column(); !column.Virtual {
		return column.Codec.Decode(ctx, c.coder.Blobs, c.row.At(column.Place))
	}
	values, err := c.coder.Decode(ctx, c.row)
	if err != nil {
		return nil, err
	}
	return values[c.at], nil
}

// holds reports whether a stored cell has what a copy of another would give it. Its row may be gone.
func (c cell) holds(ctx *sql.Context, original cell) (bool, error) {
	is, was := c.column(), original.column()
	if !c.row.Exists() {
		return false, nil
	} else if !was.Virtual {
		a, b := c.row.At(is.Place), original.row.At(was.Place)
		if a == nil || b == nil {
			return a == nil && b == nil, nil
		} else if isEqual := bytes.Equal(a, b); is.SQLType == was.SQLType && (isEqual || !is.MayBeLarge()) {
			return isEqual, nil
		}
	}
	own, ownErr := c.value(ctx)
	other, otherErr := original.value(ctx)
	if err := cmp.Or(ownErr, otherErr); err != nil {
		return false, err
	}
	copied, misfit := modified(ctx, other, was, is)
	return misfit == nil && coding.IsSameValue(ctx, copied, own), ctx.Err()
}
