package pushcheck

import (
	"context"
	"fmt"
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// checkRows refuses a root value in which a column has more values that its type cannot hold than in any of the bases.
// So a row that came before this check, or through a mirror, stops no push.
func (p push) checkRows(ctx context.Context, bases []chunk.Addr, root chunk.Addr) error {
	for name, err := range merge.ChangedTables(ctx, p.store, bases[0], root) {
		if err != nil {
			return err
		}
		columns, err := p.notableColumns(ctx, root, name)
		if err != nil {
			return err
		}
		columns = slices.DeleteFunc(columns, func(c layout.NotableColumn) bool { return !c.Noted || c.Virtual })
		var misfits []misfit
		for _, base := range bases {
			if len(columns) == 0 {
				break
			}
			if misfits, err = p.gainedMisfits(ctx, base, root, name, columns); unlessUnreadable(err) != nil {
				return err
			}
			columns = slices.DeleteFunc(columns, func(c layout.NotableColumn) bool {
				return !slices.ContainsFunc(misfits, func(m misfit) bool { return m.column.Tag == c.Tag })
			})
		}
		if len(misfits) > 0 {
			return misfits[0].refusal(name)
		}
	}
	return nil
}

// misfit tallies the values of a column that its type cannot hold.
type misfit struct {
	column layout.Column
	gained int64
	// example is one of them, and nearest is what the column could hold in its place.
	example, nearest any
}

func (m misfit) refusal(table string) error {
	return fmt.Errorf("%w: %s.%s is %s, which Dolt does not heed, and cannot hold %v; the nearest value is %v. "+
		"Correct such values in the clone (it has %d), commit and push again",
		reflog.ErrInvalid, table, m.column.Name, m.column.SQLType, m.example, m.nearest, m.gained)
}

// gainedMisfits gives those of some columns that have more misfits than in a base.
func (p push) gainedMisfits(
	ctx context.Context, base, root chunk.Addr, name string, columns []layout.NotableColumn,
) ([]misfit, error) {
	was, found, err := p.locate(ctx, base, name, columns[0].Tag)
	if err != nil {
		return nil, err
	} else if !found {
		was.table = name
	}
	diff, err := merge.DiffTable(ctx, p.store, base, root, was.table, name)
	if err != nil {
		return nil, err
	}
	var kept, retyped []layout.NotableColumn
	for _, c := range columns {
		if from := diff.From.Layout; from != nil && slices.ContainsFunc(from.Columns, func(earlier layout.Column) bool {
			return earlier.Tag == c.Tag && earlier.SQLType == c.SQLType
		}) {
			kept = append(kept, c)
		} else {
			retyped = append(retyped, c) // even a row that is unchanged may not fit
		}
	}
	changed, err := tally(ctx, diff, kept)
	if err != nil || len(retyped) == 0 {
		return changed, err
	}
	if diff, err = merge.DiffTable(ctx, p.store, chunk.Addr{}, root, name, name); err != nil {
		return nil, err
	}
	all, err := tally(ctx, diff, retyped)
	return append(changed, all...), err
}

// tally gives those of some columns that gain misfits in a diff.
func tally(ctx context.Context, diff *merge.Diff, columns []layout.NotableColumn) ([]misfit, error) {
	if len(columns) == 0 {
		return nil, nil
	}
	from, to := diff.From.Layout, diff.To.Layout
	misfits := make([]misfit, len(columns))
	for i, c := range columns {
		misfits[i].column = to.Columns[to.ColumnByTag(c.Tag)]
	}
	for row, err := range diff.Rows(sql.NewContext(ctx), tree.Progress{}) {
		if err != nil {
			return nil, err
		}
		for i := range misfits {
			m := &misfits[i]
			_, _, had := m.in(from, row.Before)
			value, nearest, has := m.in(to, row.After)
			if has && !had {
				m.gained, m.example, m.nearest = m.gained+int64(row.Copies), value, nearest
			} else if had && !has {
				m.gained -= int64(row.Copies)
			}
		}
	}
	return slices.DeleteFunc(misfits, func(m misfit) bool { return m.gained <= 0 }), nil
}

// in reports whether a row, which may be nil, has a misfit in the column.
func (m *misfit) in(l *layout.Layout, row sql.Row) (value, nearest any, isMisfit bool) {
	if row == nil {
		return nil, nil, false
	}
	value = row[l.ColumnByTag(m.column.Tag)]
	nearest, err := m.column.Bounds.Fit(value, m.column.Codec.Type)
	// Dolt computes a generated value whenever it writes the row, so no commit could round it.
	if _, isDecimal := value.(*apd.Decimal); isDecimal || m.column.Generated {
		return value, nearest, err != nil
	}
	nearest = coerce.WithDeclaredDigits(nearest, m.column.Codec.Type)
	return value, nearest, nearest != value
}
