package merge

import (
	"cmp"
	"slices"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Where ours has another schema than base or theirs, each of their changes is restated in it before it is merged.

// convertChange restates a change in the layout of ours, unless that would lose a value.
func (r *rowMerger) convertChange(ctx *sql.Context, base, theirs layout.Row) (_, _ layout.Row, err error) {
	if coder := r.coders[r.theirs.Layout]; coder != nil && theirs.Exists() && base.Exists() {
		if err := r.refuseDroppedEdit(ctx, coder, base, theirs); err != nil {
			return base, theirs, err
		}
	}
	return r.convertBoth(ctx, base, theirs)
}

func (r *rowMerger) refuseDroppedEdit(ctx *sql.Context, coder *coding.Coder, base, theirs layout.Row) error {
	for i, column := range r.theirs.Layout.Columns {
		if same, err := coder.Same(ctx, i, base, theirs); err != nil {
			return err
		} else if !same && !column.Generated && sameColumn(r.theirs.Layout, i, r.ours.Layout) < 0 {
			return rowClash("one side changed " + column.Name + " and the other dropped that column" + r.sequelOfDrop(&column))
		}
	}
	return nil
}

func (r *rowMerger) convertBoth(ctx *sql.Context, base, theirs layout.Row) (_, _ layout.Row, err error) {
	if base, theirs, err = r.withoutMisfits(ctx, base, theirs); err != nil {
		return base, theirs, err
	}
	converted, added, err := r.convert(ctx, r.base.Layout, r.start, base, nil)
	if err == nil && added != nil {
		converted, err = r.recallAdded(ctx, base, converted, added)
	}
	if err != nil {
		return base, theirs, err
	}
	if added != nil || r.coders[r.theirs.Layout] == nil || !theirs.Exists() { // so it needs no default
		theirs, _, err = r.convert(ctx, r.theirs.Layout, r.writer.Coder, theirs, added)
		return converted, theirs, err
	} else if err := r.findFresh(ctx); err != nil {
		return base, theirs, err
	} else if err := r.refuseUnpairedDefaults(ctx); err != nil {
		return base, theirs, err
	}
	restated, values, err := r.convert(ctx, r.theirs.Layout, r.fresh, theirs, nil)
	if err == nil && values != nil && r.dropInvented(r.theirs.Layout, values) {
		restated, _, err = r.convert(ctx, r.theirs.Layout, r.fresh, theirs, values)
	}
	return converted, restated, err
}

// convert restates a row in our layout, with the defaults of a coder, and also returns its values.
func (r *rowMerger) convert(
	ctx *sql.Context, from *layout.Layout, defaults *coding.Coder, row layout.Row, added sql.Row,
) (layout.Row, sql.Row, error) {
	if r.coders[from] == nil || !row.Exists() {
		return row, nil, nil
	}
	values, err := convertValues(ctx, r.coders[from], defaults, row, added)
	if err != nil {
		return row, nil, err
	}
	converted, err := r.writer.Coder.EncodeUnchecked(ctx, values, layout.Row{})
	if err == nil && r.ours.Layout.Keyless {
		converted = table.WithCopies(converted, tuple.Copies(row.Value))
	}
	return converted, values, err
}

// convertValues gives those of a row in another layout. Columns that from lacks come from added if that is not nil,
// so that a default such as UUID() does not look like a change.
func convertValues(ctx *sql.Context, from, to *coding.Coder, row layout.Row, added sql.Row) (sql.Row, error) {
	old, err := from.Decode(ctx, row)
	if err != nil {
		return nil, err
	}
	values := make(sql.Row, len(to.Layout.Columns))
	copy(values, added)
	var missing, widened []int
	for i := range to.Layout.Columns {
		is, position := &to.Layout.Columns[i], sameColumn(to.Layout, i, from.Layout)
		if position < 0 || is.Generated && !keepsFormula(from.Layout, position, to.Layout, i) {
			if added == nil || is.Generated {
				missing = append(missing, i)
			}
			continue
		}
		values[i] = old[position]
		if was := &from.Layout.Columns[position]; was.SQLType != is.SQLType && !layout.Widens(was.Codec.Type, is.Codec.Type) {
			widened = append(widened, i)
			if values[i], err = modified(ctx, values[i], was, is); err != nil {
				return nil, err
			}
		}
	}
	if missing, err = to.Outdated(ctx, missing, widened); err != nil {
		return nil, err
	}
	return values, to.Compute(ctx, values, missing)
}

// keepsFormula takes a column in two layouts. The same text reads other columns once a name has passed to another.
func keepsFormula(from *layout.Layout, was int, to *layout.Layout, is int) bool {
	return table.HasSameFormula(from.Columns[was], to.Columns[is]) &&
		!slices.ContainsFunc(layout.ColumnsIn(to.Columns[is].Default), func(input string) bool {
			at := to.ColumnByName(input)
			return at >= 0 && sameColumn(to, at, from) != from.ColumnByName(input)
		})
}

// modified is a value after its column has got another type. A TIMESTAMP goes as an instant, since the session's zone
// may show two alike.
func modified(ctx *sql.Context, value any, from, to *layout.Column) (any, error) {
	wall, isTime := value.(time.Time)
	if !isTime || !types.IsTimestampType(from.Codec.Type) || !types.IsTimestampType(to.Codec.Type) {
		return table.ModifiedValue(ctx, value, from, to)
	}
	view := calendar.ViewOf(ctx)
	value, err := table.ModifiedValue(ctx.WithContext(calendar.WithView(ctx.Context, nil)), view.Instant(wall), from, to)
	if instant, isTime := value.(time.Time); isTime {
		value = view.Show(instant)
	}
	return value, err
}

// refuseOldValues takes a row's versions in our layout. Neither side may give a value to a column that the other has emptied.
func (r *rowMerger) refuseOldValues(ctx *sql.Context, base, ours, theirs layout.Row) error {
	var emptiedByThem []int
	for _, at := range r.byThem.emptied {
		if own := sameColumn(r.theirs.Layout, at, r.ours.Layout); own >= 0 {
			emptiedByThem = append(emptiedByThem, own)
		}
	}
	return cmp.Or(
		r.unlessUnpaired(ctx, r.theirs, r.refuseValuesIn(ctx, r.byUs.emptied, base, theirs, ours)),
		r.unlessUnpaired(ctx, r.ours, r.refuseValuesIn(ctx, emptiedByThem, base, ours, theirs)))
}

// refuseValuesIn refuses an edit that gives some columns a value which the other side's row lacks.
func (r *rowMerger) refuseValuesIn(ctx *sql.Context, columns []int, base, edited, other layout.Row) (err error) {
	if len(columns) == 0 || !edited.Exists() || table.SameRow(other, edited) {
		return nil
	}
	if !base.Exists() {
		if base, err = withDefaults(ctx, r.writer.Coder, edited, columns); err != nil {
			return err
		}
	}
	for _, i := range columns {
		kept, err := r.writer.Coder.Same(ctx, i, base, edited)
		if err == nil && !kept && other.Exists() {
			kept, err = r.writer.Coder.Same(ctx, i, other, edited)
		}
		if err != nil {
			return err
		} else if column := &r.ours.Layout.Columns[i]; !kept {
			return rowClash("one side set " + column.Name + ", and the other emptied that column in one commit, which may have dropped it " +
				"and added it again, or may have brought back an earlier one" + r.advice[column.Tag])
		}
	}
	return nil
}

// withDefaults gives a row as it would be if the columns at some positions had been added to it.
func withDefaults(ctx *sql.Context, coder *coding.Coder, row layout.Row, positions []int) (layout.Row, error) {
	values, err := coder.Decode(ctx, row)
	if err != nil {
		return row, err
	}
	outdated, err := coder.Outdated(ctx, positions, nil)
	if err == nil {
		err = coder.Compute(ctx, values, outdated)
	}
	if err != nil {
		return row, err
	}
	return coder.EncodeUnchecked(ctx, values, layout.Row{})
}
