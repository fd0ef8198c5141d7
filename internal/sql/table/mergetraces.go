package table

import (
	"cmp"
	"context"
	"errors"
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
	// InFull, unless it is nil, gives the same with the traces of routine commits, which these may lack. It is slow.
	InFull func(context.Context) (Branches, error)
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
		if !b.ByThem.hasDrops() {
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
func replacedColumns(name string, base, side *contents, bySide, byOther Traces) (positions []int) {
	for i, column := range base.layout.Columns {
		if !bySide.lost(name, column.Tag) || byOther.lost(name, column.Tag) {
			continue
		}
		at := sameColumn(base.layout, i, side.layout)
		if at >= 0 && !side.layout.Columns[at].Generated && !bySide.succeeds(name, side.layout.Columns[at].Tag, column.Tag) {
			positions = append(positions, at)
		}
	}
	return positions
}

// replaced is replacedColumns for both sides. Nothing is in doubt unless all three have the table.
func (m *merger) replaced(name string, base, ours, theirs *contents) (byUs, byThem []int) {
	if base == nil || ours == nil || theirs == nil {
		return nil, nil
	}
	us, them := m.branches.ByUs, m.branches.ByThem
	return replacedColumns(name, base, ours, us, them), replacedColumns(name, base, theirs, them, us)
}

// withoutOldValues gives a base in which each column that both sides have dropped and added again has its default, as
// it had when they began to fill it. A value that a side has written anew may otherwise look untouched.
func (m *merger) withoutOldValues(ctx *sql.Context, name string, base, ours, theirs *contents) (*contents, error) {
	if base == nil || ours == nil || theirs == nil || sameContents(ours, theirs) {
		return base, nil
	}
	var positions []int
	for i, column := range base.layout.Columns {
		if m.branches.ByUs.lost(name, column.Tag) && m.branches.ByThem.lost(name, column.Tag) && !column.Generated &&
			!column.Place.InKey && sameColumn(base.layout, i, ours.layout) >= 0 && sameColumn(base.layout, i, theirs.layout) >= 0 {
			positions = append(positions, i)
		}
	}
	if positions == nil {
		return base, nil
	}
	target, positions := m.withNewDefaults(base.layout, ours.layout, theirs.layout, positions)
	coder := newCoder(target, name, &m.root.storage)
	reset, err := restater{m.root, name}.mapRows(ctx, base, target, func(row layout.Row) (layout.Row, error) {
		return withDefaults(ctx, coder, row, positions)
	})
	if _, refused := errors.AsType[*refusedRowError](err); refused {
		return nil, &ClashError{Clashes: []string{"table " + name + ": both sides rewrote it"}}
	}
	return reset, err
}

// withNewDefaults gives the layout whose defaults the columns at some positions of base started from, and their
// positions in it. That is the sides' own, if they agree on it and it reads the rows of base.
func (m *merger) withNewDefaults(base, ours, theirs *layout.Layout, positions []int) (*layout.Layout, []int) {
	if m.mode == Replay || ours.ID != theirs.ID || !convertible(base, ours) || !extends(base, ours) {
		return base, positions
	}
	moved, differs := make([]int, len(positions)), false
	for i, position := range positions {
		moved[i] = sameColumn(base, position, ours)
		was, is := base.Columns[position], ours.Columns[moved[i]]
		differs = differs || was.Default != is.Default || was.Nullable != is.Nullable
	}
	if !differs {
		return base, positions
	}
	return ours, moved
}

// refuseUnknownStart catches a column that both sides added again, and to which withoutOldValues could not give the
// default that they chose.
func (r *rowMerger) refuseUnknownStart() error {
	for i, was := range r.base.layout.Columns {
		if was.Generated || !r.branches.ByUs.lost(r.name, was.Tag) || !r.branches.ByThem.lost(r.name, was.Tag) {
			continue
		}
		for _, side := range []*layout.Layout{r.ours.layout, r.theirs.layout} {
			at := sameColumn(r.base.layout, i, side)
			if at >= 0 && (side.Columns[at].Default != was.Default || side.Columns[at].Nullable != was.Nullable) {
				return schemaClashf("both sides dropped %s, and added it again with another default", was.Name)
			}
		}
	}
	return nil
}

// refuseOldValues takes a change of theirs in our layout. It may give no value to a column that ours has replaced.
func (r *rowMerger) refuseOldValues(ctx *sql.Context, base, ours, theirs layout.Row) (err error) {
	if len(r.replacedByUs) == 0 || !theirs.Exists() || sameRow(ours, theirs) {
		return nil
	}
	if !base.Exists() {
		if base, err = withDefaults(ctx, r.writer.coder, theirs, r.replacedByUs); err != nil {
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
func withDefaults(ctx *sql.Context, coder *coder, row layout.Row, positions []int) (layout.Row, error) {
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
func (m *merger) hadTwoCounters(ctx context.Context, l *layout.Layout) (bool, error) {
	if l.AutoIncrement < 0 {
		return false, nil
	}
	tag := l.Columns[l.AutoIncrement].Tag
	if m.copied[tag] {
		return true, nil
	}
	b := &m.branches
	if b.InFull != nil {
		full, err := b.InFull(ctx)
		if err != nil {
			return false, err
		}
		b.ByUs.counters, b.ByThem.counters, b.InFull = full.ByUs.counters, full.ByThem.counters, nil
	}
	for ours := range b.ByUs.counters {
		for theirs := range b.ByThem.counters {
			if ours.tag == tag && theirs.tag == tag && ours.table != theirs.table {
				return true, nil
			}
		}
	}
	return false, nil
}

const errKeyGeneratedTwice rowClash = "both sides added it, and each may have generated its key for a row of its own " +
	"while the table had different names"
