package merge

import (
	"cmp"
	"fmt"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A row of the base gets the default in a column that a side has gained. If that column began as a copy, a side that has
// set it to its default seems to have left the row alone, and any change of the other side would beat that edit.

// hiddenEdits is for sides that have both lost a column.
type hiddenEdits struct {
	*rowMerger
	// sides has ours, and then theirs.
	sides [2]*backfills
}

func (r *rowMerger) newHiddenEdits() hiddenEdits {
	return hiddenEdits{r, [2]*backfills{r.newBackfills(r.ours, &r.byUs), r.newBackfills(r.theirs, &r.byThem)}}
}

// refuseInMigrated takes a row of the base, and the same with the columns of theirs.
func (h hiddenEdits) refuseInMigrated(ctx *sql.Context, to *coding.Coder, row, migrated layout.Row) error {
	homeIn := func(side *table.Contents, at int) cell {
		return cell{to, sameColumn(side.Layout, at, to.Layout), migrated}
	}
	for _, source := range h.byUs.unplaced {
		for _, at := range h.possibleHomes() {
			if err := h.refuse(ctx, row, source, homeIn(h.ours, at), h.advice[h.base.Layout.Columns[source].Tag]); err != nil {
				return err
			}
		}
	}
	for _, side := range h.sides {
		missed, err := side.missedBy(ctx, row)
		for i := 0; i < len(missed) && err == nil; i++ {
			err = h.refuse(ctx, row, missed[i].lost, homeIn(side.rows.side, missed[i].home), h.adviseBackfills(missed[i:]))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// refuseInStale takes a row of the base, and the same with the defaults of the columns that both sides have added again.
func (h hiddenEdits) refuseInStale(ctx *sql.Context, to *coding.Coder, stale []int, row, cleared layout.Row) error {
	for _, at := range stale {
		lost := &h.base.Layout.Columns[at]
		advice := h.adviceFor(lost, h.ours.Layout, sameColumn(h.base.Layout, at, h.ours.Layout), h.byUs.isGained)
		if err := h.refuse(ctx, row, at, cell{to, at, cleared}, advice); err != nil {
			return err
		}
	}
	return nil
}

// refuse takes a row of the base, a column that it loses, and what it is to have in a possible home of that. If just one
// side has the same there, the other must not have changed it, or deleted the row.
func (h hiddenEdits) refuse(ctx *sql.Context, row layout.Row, source int, start cell, advice string) error {
	lost := &h.base.Layout.Columns[source]
	if start.at < 0 || h.ours.Layout.ColumnByTag(start.column().Tag) < 0 { // only one side has that home
		return nil
	} else if lost.SystemHidden || !lost.Generated && row.At(lost.Place) == nil && start.isNull() {
		return nil
	}
	var looksUntouched [2]bool
	for i, side := range h.sides {
		own, err := side.rows.find(ctx, row)
		if err == nil && own.Exists() {
			at := sameColumn(start.coder.Layout, start.at, side.rows.to.Layout)
			looksUntouched[i], err = cell{side.rows.to, at, own}.holds(ctx, start)
		}
		if err != nil {
			return err
		}
	}
	if looksUntouched[0] == looksUntouched[1] {
		return nil
	}
	return rowClash(fmt.Sprintf("both sides dropped %s and may have put %s in its place, where they may differ in row %s%s",
		lost.Name, start.column().Name, h.root.DescribeRow(ctx, h.name, h.base.Layout, row), advice))
}

// refuseDeleteOfHiddenEdit takes a row of the base that theirs has deleted and that ours seems to have left alone: as it
// is stored, in our layout, and then without the values of the columns that ours has replaced.
func (r *rowMerger) refuseDeleteOfHiddenEdit(ctx *sql.Context, stored, converted, cleared layout.Row) error {
	const deleted = "one side deleted it and the other may have changed it: "
	if err := r.refuseUnplaced(ctx, layout.Row{}, stored); isConflict(err) {
		return rowClash(deleted + err.Error())
	} else if err != nil {
		return err
	}
	for _, at := range r.byUs.replaced {
		column := &r.ours.Layout.Columns[at]
		if same, err := r.writer.Coder.Same(ctx, at, converted, cleared); err != nil || !same {
			return cmp.Or(err, error(rowClash(deleted+"it dropped "+column.Name+" and added one of the same name"+r.advice[column.Tag])))
		}
	}
	return nil
}
