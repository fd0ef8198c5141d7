package table

import (
	"errors"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// restater gives whole versions of one table in other layouts. It tests unique keys, and no other constraint.
type restater struct {
	root *Root
	name string
}

// restate shares the rows and the indexes that can stay as they are.
func (s restater) restate(ctx *sql.Context, table *contents, to *layout.Layout) (_ *contents, err error) {
	if table.layout.ID == to.ID {
		return table, nil
	}
	if table, err = table.settle(ctx, &s.root.storage); err != nil {
		return nil, err
	}
	if !extends(table.layout, to) {
		return s.rewrite(ctx, table, to)
	}
	t, next := &Table{root: s.root, name: s.name}, table.copy()
	next.layout, next.maps = to, next.maps[:1]
	for _, index := range to.Indexes {
		same := slices.IndexFunc(table.layout.Indexes, func(old *layout.Index) bool {
			return sameEntries(table.layout, old, to, index) && slices.Equal(old.Directions, index.Directions)
		})
		var entries edits.Map
		if same >= 0 {
			entries, err = t.keepIndex(ctx, table.maps[1+same], to, index)
		} else if index.Unique && index.HasPrefix { // whose entries alone do not show all duplicates
			return s.rewrite(ctx, table, to)
		} else {
			entries, err = t.buildIndex(ctx, next, index)
		}
		if err != nil {
			return nil, err
		}
		next.maps = append(next.maps, entries)
	}
	return next.store(ctx, &s.root.storage)
}

func (s restater) rewrite(ctx *sql.Context, table *contents, to *layout.Layout) (*contents, error) {
	t := newTranslation(table.layout, newCoder(to, s.name, &s.root.storage))
	return s.mapRows(ctx, table, to, func(row layout.Row) (layout.Row, error) { return t.restate(ctx, row) })
}

// mapRows makes a table of what each row becomes.
func (s restater) mapRows(
	ctx *sql.Context, table *contents, to *layout.Layout, change func(layout.Row) (layout.Row, error),
) (*contents, error) {
	w := s.root.newWriter(s.name, emptyContents(to))
	defer w.abandon()
	err := s.eachRow(ctx, table, func(row layout.Row) error {
		changed, err := change(row)
		copies := uint64(1)
		if to.Keyless && err == nil {
			changed, copies = withCopies(changed, 1), copiesOf(row)
		}
		for ; copies > 0 && err == nil; copies-- {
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
	next.autoIncrement = max(next.autoIncrement, table.autoIncrement)
	return next.store(ctx, &s.root.storage)
}

// eachRow names the row that clashes.
func (s restater) eachRow(ctx *sql.Context, table *contents, visit func(layout.Row) error) error {
	rows, err := table.maps[0].Tree(ctx, &s.root.storage, table.layout.Primary)
	if err != nil {
		return err
	}
	return eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		err := visit(row)
		if isRowClash(err) {
			return &refusedRowError{s.root.describeRow(ctx, s.name, table.layout, row), err}
		} else if err != nil {
			return err
		}
		return ctx.Err()
	})
}

// refusedRowError is about a row that cannot be in another layout.
type refusedRowError struct {
	row   string
	cause error
}

func (e *refusedRowError) Error() string { return fmt.Sprintf("row %s: %v", e.row, e.cause) }
func (e *refusedRowError) Unwrap() error { return e.cause }

// approach is restate for a table on its way to a schema. A column keeps its type if a value does not fit the new one,
// since the merge may yet replace that value.
func (s restater) approach(ctx *sql.Context, table *contents, d *layout.Definition) (*contents, error) {
	for {
		to, err := buildMerged(d)
		if err != nil {
			return nil, err
		}
		next, err := s.restate(ctx, table, to)
		misfit, found := errors.AsType[*misfitError](err)
		if !found {
			return next, err
		}
		c := &d.Columns[misfit.position]
		c.SQLType, c.Encoding, c.Default, c.OnUpdate = misfit.from.SQLType, misfit.from.Encoding, "", ""
	}
}

// conform is restate that also tests the checks, and the columns that become NOT NULL.
func (s restater) conform(ctx *sql.Context, table *contents, to *layout.Layout) (*contents, error) {
	next, err := s.restate(ctx, table, to)
	isStricter := len(to.Message.Checks) > 0
	for i, column := range to.Columns {
		isStricter = isStricter || !column.Nullable && table.layout.Columns[sameColumn(to, i, table.layout)].Nullable
	}
	if err != nil || !isStricter {
		return next, err
	}
	coder := newCoder(to, s.name, &s.root.storage)
	return next, s.eachRow(ctx, next, func(row layout.Row) error {
		values, err := coder.Decode(ctx, row)
		if err != nil {
			return err
		}
		return coder.Check(ctx, values)
	})
}
