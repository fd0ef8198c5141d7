package merge

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
)

// The reverts of Dolt and of earlier releases do not say which of the dropped columns with one tag they bring back. A merge
// takes the last. It doubts that if there was another, unless the revert has restored the very values of the last.

// doubtRevivals takes a table before and after a leg, and marks the dropped columns that this only seems to bring back.
func (d *descent) doubtRevivals(ctx *sql.Context, l *tableLife, later *table.Contents, leg Leg) error {
	if leg.Past == nil {
		return nil
	}
	for i := range later.Layout.Columns {
		column := &later.Layout.Columns[i]
		_, isTold := leg.says(BroughtBack, column)
		if isTold || column.Generated || l.table.Layout.ColumnByTag(column.Tag) >= 0 {
			continue
		}
		at := l.revived(column, later, true, leg)
		if at < 0 {
			continue
		}
		isSure, err := restoresValues(ctx, d.start, l.name, &l.buried[at], later, i)
		if err == nil && !isSure {
			isSure, err = d.droppedOnlyOne(ctx, l, column.Tag, leg)
		}
		if err != nil {
			return err
		} else if isSure {
			continue
		}
		l.buried[at].mayBeAnother = true
		for _, other := range l.buriedOnceWith(column.Tag) {
			l.buried[other].mayBeRenamed = true
		}
	}
	return nil
}

// droppedOnlyOne reports whether a table had lost no second column with a tag before a leg.
func (d *descent) droppedOnlyOne(ctx *sql.Context, l *tableLife, tag uint64, leg Leg) (bool, error) {
	if len(l.buriedOnceWith(tag)) > 1 {
		return false, nil
	}
	way, err := leg.Past(ctx)
	if err != nil {
		return false, err
	}
	past, err := follow(ctx, d.start.Store, way)
	if err != nil {
		return false, err
	}
	return !slices.ContainsFunc(past.tables[l.name], func(life *tableLife) bool { return len(life.buriedOnceWith(tag)) > 1 }), nil
}

// restoresValues reports whether a column has the values that a dropped one had, and any but its default.
func restoresValues(
	ctx *sql.Context, r *table.Root, name string, dropped *buriedColumn, later *table.Contents, position int,
) (bool, error) {
	if !ordersAlike(dropped.before.Layout, later.Layout) {
		return false, nil
	}
	empty, emptyErr := withOnlyDefaults(ctx, r, name, later, []int{position})
	differ, err := r.Differ(ctx, dropped.before, later)
	if err = cmp.Or(emptyErr, err); err != nil || len(empty) > 0 {
		return false, err
	}
	was, is := &dropped.before.Layout.Columns[dropped.position], &later.Layout.Columns[position]
	if was.Place != is.Place {
		return false, nil // so equal rows prove nothing
	}
	for change, err := range storedChanges(ctx, differ) {
		if err != nil || change.after.Exists() && !bytes.Equal(fieldIn(change.before, was), fieldIn(change.after, is)) {
			return false, err
		}
	}
	return true, ctx.Err()
}
