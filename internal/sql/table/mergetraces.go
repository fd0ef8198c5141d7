package table

import (
	"cmp"
	"context"
	"iter"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A column that was dropped and added again looks like the old one, and a table that had another name for a while has
// generated keys that other branches generated too. A merge guesses in neither case: the rows in doubt clash.

// Branches are the root values of a merge, and what lies between the base and each side.
type Branches struct {
	Base, Ours, Theirs chunk.Addr
	ByUs, ByThem       Traces
}

// Tables yields the names of the tables that may clash.
func (b Branches) Tables(ctx context.Context, store Store) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		for _, names := range []iter.Seq2[string, error]{
			ChangedTables(ctx, store, b.Base, b.Theirs), b.seemingUnchanged(ctx, store),
		} {
			for name, err := range names {
				if !yield(name, err) || err != nil {
					return
				}
			}
		}
	}
}

// seemingUnchanged yields the tables that ours has changed, and that theirs may have given a new column though it has
// the same bytes as the base.
func (b Branches) seemingUnchanged(ctx context.Context, store Store) iter.Seq2[string, error] {
	return func(yield func(string, error) bool) {
		if len(b.ByThem.drops) == 0 {
			return
		}
		base, theirs, err := openBoth(ctx, store, b.Base, b.Theirs)
		if err != nil {
			yield("", err)
			return
		}
		for name, err := range ChangedTables(ctx, store, b.Base, b.Ours) {
			was, wasErr := base.TableAddr(ctx, name)
			is, isErr := theirs.TableAddr(ctx, name)
			err = cmp.Or(err, wasErr, isErr)
			if (err != nil || was == is) && (!yield(name, err) || err != nil) {
				return
			}
		}
	}
}

func (m *merger) mergeSeemingUnchanged(ctx *sql.Context) error {
	for name, err := range m.branches.seemingUnchanged(ctx, m.root.store) {
		if err == nil {
			err = m.mergeTable(ctx, name)
		}
		if err != nil && !isBadDefinition(err) {
			return err
		}
	}
	return nil
}

// replacedColumns lists the positions in one side's table of the columns that only that side has dropped and added again.
func replacedColumns(base, side *contents, bySide, byOther Traces) (positions []int) {
	if base == nil || side == nil {
		return nil
	}
	for i, column := range base.layout.Columns {
		if bySide.drops[column.Tag] == 0 || byOther.drops[column.Tag] != 0 {
			continue
		}
		at := sameColumn(base.layout, i, side.layout)
		if at >= 0 && !side.layout.Columns[at].Generated && !bySide.succeeds(side.layout.Columns[at].Tag, column.Tag) {
			positions = append(positions, at)
		}
	}
	return positions
}

// replaced is replacedColumns for both sides. Nothing is in doubt if either has dropped the table.
func (m *merger) replaced(base, ours, theirs *contents) (byUs, byThem []int) {
	if ours == nil || theirs == nil {
		return nil, nil
	}
	return replacedColumns(base, ours, m.branches.ByUs, m.branches.ByThem), replacedColumns(base, theirs, m.branches.ByThem, m.branches.ByUs)
}

// refuseOldValues takes a change of theirs in our layout. It may give no value to a column that ours has replaced.
func (r *rowMerger) refuseOldValues(ctx *sql.Context, base, ours, theirs layout.Row) (err error) {
	if len(r.replacedByUs) == 0 || !theirs.Exists() || sameRow(ours, theirs) {
		return nil
	}
	if !base.Exists() {
		if base, err = r.withDefaults(ctx, theirs, r.replacedByUs); err != nil {
			return err
		}
	}
	for _, i := range r.replacedByUs {
		kept, err := r.writer.coder.Same(ctx, i, base, theirs)
		if err == nil && !kept && ours.Exists() {
			kept, err = r.writer.coder.Same(ctx, i, ours, theirs)
		}
		if err != nil {
			return err
		} else if !kept {
			return rowClash("one side set " + r.ours.layout.Columns[i].Name +
				", and the other dropped that column and added one of the same name")
		}
	}
	return nil
}

// withDefaults gives a row as it would be if the columns at some positions had been added to it.
func (r *rowMerger) withDefaults(ctx *sql.Context, row layout.Row, positions []int) (layout.Row, error) {
	coder := r.writer.coder
	values, err := coder.Decode(ctx, row)
	if err != nil {
		return row, err
	}
	if err := coder.Compute(ctx, values, positions); err != nil {
		return row, err
	}
	return coder.EncodeUnchecked(ctx, values, layout.Row{})
}

// hadTwoCounters reports whether the sides may have generated the same keys for a table.
func (m *merger) hadTwoCounters(l *layout.Layout) bool {
	if l.AutoIncrement < 0 {
		return false
	}
	tag := l.Columns[l.AutoIncrement].Tag
	for ours := range m.branches.ByUs.counters {
		for theirs := range m.branches.ByThem.counters {
			if ours.tag == tag && theirs.tag == tag && ours.table != theirs.table {
				return true
			}
		}
	}
	return false
}

const errKeyGeneratedTwice rowClash = "both sides added it, and each may have generated its key for a row of its own " +
	"while the table had different names"
