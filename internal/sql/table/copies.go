package table

import (
	"bytes"
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// rowsOf identifies the rows of a table.
type rowsOf struct {
	layout, root chunk.Addr
	count        uint64
}

func rowsIn(table *contents) rowsOf {
	return rowsOf{table.layout.ID, serial.Format{}.Hash(table.maps[0].StoredRoot()), table.count}
}

// isCopy reports whether a table has just the rows of another, in the columns that they share by name, or else by
// tag. Either may be nil.
func (r *Root) isCopy(ctx *sql.Context, table, of *contents, byName bool) (bool, error) {
	switch {
	case table == nil || of == nil || table.count != of.count:
		return false, nil
	case table.layout.ID == of.layout.ID:
		return rowsIn(table) == rowsIn(of), nil
	}
	var own, others []int
	for i, other := range pairColumns(of.layout, table.layout, byName, nil) {
		if other >= 0 && !table.layout.Columns[i].Generated && !of.layout.Columns[other].Generated {
			own, others = append(own, i), append(others, other)
		}
	}
	a, errA := r.digest(ctx, table, own)
	b, errB := r.digest(ctx, of, others)
	return a == b, cmp.Or(errA, errB)
}

// digest sums up some columns of all rows, whatever the order of the rows and wherever their large values are.
func (r *Root) digest(ctx *sql.Context, table *contents, columns []int) (sum uint64, _ error) {
	rows, err := table.maps[0].Tree(ctx, &r.storage, table.layout.Primary)
	if err != nil {
		return 0, err
	}
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) (err error) {
		var hash uint64
		for _, position := range columns {
			column := &table.layout.Columns[position]
			field := row.At(column.Place)
			if field == nil {
				hash++
			} else if column.MayBeLarge() {
				if field, err = column.Codec.Content(ctx, &r.storage, field); err != nil {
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

// holdsCopy reports whether the column with a tag has the values of the one at a position, which are not all NULL.
func (r *Root) holdsCopy(ctx *sql.Context, table *contents, position int, tag uint64) (hasValue bool, _ error) {
	l, other := table.layout, table.layout.ColumnByTag(tag)
	rows, err := table.maps[0].Tree(ctx, &r.storage, l.Primary)
	if err != nil || other < 0 || other == position {
		return false, err
	}
	coder := newCoder(l, "", &r.storage)
	was, is := &l.Columns[position], &l.Columns[other]
	areStoredAlike := was.SQLType == is.SQLType && !was.Virtual && !is.Virtual
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		if areStoredAlike && bytes.Equal(row.At(was.Place), row.At(is.Place)) {
			hasValue = hasValue || row.At(was.Place) != nil
			return ctx.Err()
		}
		values, err := coder.Decode(ctx, row)
		if err != nil {
			return err
		}
		hasValue = hasValue || values[position] != nil
		if copied, err := modified(ctx, values[position], was, is); err != nil || !isSameValue(ctx, copied, values[other]) {
			return errAnotherTable
		}
		return ctx.Err()
	})
	if isConflict(err) {
		return false, nil
	}
	return hasValue, err
}
