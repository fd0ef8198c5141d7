package table

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

// drawSpare takes AUTO_INCREMENT values that an earlier run of the statement drew, if some are left that no row has.
// Other writers may have stored higher ones since.
func (t *Table) drawSpare(ctx *sql.Context, table *contents) (found bool, _ error) {
	for d := &t.root.drawn; ; {
		from, to := t.root.store.Counters.Spare(t.name)
		if to == 0 {
			return false, nil
		}
		if from = max(from, d.given); from >= to || (to-from)/d.step < d.rows {
			continue
		}
		if taken, err := t.mayHaveValue(ctx, table, from, to); err != nil {
			return false, err
		} else if !taken {
			d.next, d.end, d.below = from, to, table.autoIncrement
			return true, nil
		}
	}
}

// mayHaveValue is false only if no row that the statement found has an AUTO_INCREMENT value from from up to to.
func (t *Table) mayHaveValue(ctx *sql.Context, table *contents, from, to uint64) (bool, error) {
	if table.autoIncrement <= from {
		return false, nil
	}
	l := table.layout
	for i, entries := range table.maps {
		index := table.index(i)
		if !index.Searchable || len(index.Declared) == 0 || index.Declared[0] != l.AutoIncrement {
			continue
		}
		stored, err := entries.Tree(ctx, &t.root.storage, index)
		if err != nil {
			return true, err
		}
		next := func(key tuple.Tuple) uint64 { return nextAfterField(&l.Columns[l.AutoIncrement], key.Field(0)) }
		cursor, err := stored.Seek(ctx, func(key []byte) (bool, error) { return next(key) > from, nil })
		return err != nil || cursor.Valid() && next(cursor.Key()) <= to, err
	}
	return true, nil
}
