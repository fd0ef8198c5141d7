package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// rowsOf identifies the rows of a table.
type rowsOf struct {
	layout, root chunk.Addr
	count        uint64
}

func rowsIn(contents *table.Contents) rowsOf {
	return rowsOf{contents.Layout.ID, serial.Format{}.Hash(contents.Maps[0].StoredRoot()), contents.Count}
}

// isCopy reports whether a table has just the rows of another, in the columns that they share by name, or else by
// tag. Either may be nil.
func isCopy(ctx *sql.Context, r *table.Root, contents, of *table.Contents, byName bool) (bool, error) {
	switch {
	case contents == nil || of == nil || contents.Count != of.Count:
		return false, nil
	case contents.Layout.ID == of.Layout.ID:
		return rowsIn(contents) == rowsIn(of), nil
	}
	var own, others []int
	for i, other := range pairColumns(of.Layout, contents.Layout, byName, nil) {
		if other >= 0 && !contents.Layout.Columns[i].Generated && !of.Layout.Columns[other].Generated {
			own, others = append(own, i), append(others, other)
		}
	}
	a, errA := digest(ctx, r, contents, own)
	b, errB := digest(ctx, r, of, others)
	return a == b, cmp.Or(errA, errB)
}

// hasNamesOf reports whether a layout has a namesake of each column that holds values in another.
func hasNamesOf(l, other *layout.Layout) bool {
	return !slices.ContainsFunc(other.Columns, func(c layout.Column) bool { return !c.Generated && l.ColumnByName(c.Name) < 0 })
}

// digest sums up some columns of all rows, whatever the order of the rows and wherever their large values are.
func digest(ctx *sql.Context, r *table.Root, contents *table.Contents, columns []int) (sum uint64, _ error) {
	rows, err := contents.Maps[0].Tree(ctx, &r.Storage, contents.Layout.Primary)
	if err != nil {
		return 0, err
	}
	err = table.EachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) (err error) {
		var hash uint64
		for _, position := range columns {
			column := &contents.Layout.Columns[position]
			field := row.At(column.Place)
			if field == nil {
				hash++
			} else if column.MayBeLarge() {
				if field, err = column.Codec.Content(ctx, &r.Storage, field); err != nil {
					return err
				}
			}
			hash = xxh3.HashSeed(field, hash)
		}
		sum += hash
		return nil
	})
	return sum, err
}
