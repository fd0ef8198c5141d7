package merge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Once a row of the base has a side's columns, that side may seem to have left it alone, and any change of the other would
// beat an edit. The edit may have been in a column that the side has lost since, or have given a new column the very
// value that the base's row gets there.

// hiddenEdits is for sides that have both changed the columns.
type hiddenEdits struct {
	*rowMerger
	// rows has ours, and then theirs.
	rows [2]baseRows
	// gone has the positions of the base's columns that both have lost.
	gone []int
	// unstarted has the tags of the new columns of which it is not known what the rows began with.
	unstarted []uint64
	// loneDrops says of those that were asked whether their commit has changed no row.
	loneDrops map[*buriedColumn]bool
}

func (r *rowMerger) newHiddenEdits(gone []int, unstarted []uint64) hiddenEdits {
	rows := [2]baseRows{r.newBaseRows(r.ours, r.standIn), r.newBaseRows(r.theirs, r.standIn)}
	return hiddenEdits{r, rows, gone, unstarted, map[*buriedColumn]bool{}}
}

// lostByBoth lists columns of the base.
func (t *trio) lostByBoth() []int {
	theirs := t.byThem.lost(t.base.Layout)
	return slices.DeleteFunc(t.byUs.lost(t.base.Layout), func(source int) bool { return !slices.Contains(theirs, source) })
}

func (h hiddenEdits) arePossible() bool { return len(h.gone)+len(h.unstarted) > 0 }

// review takes a row of the base, and what that is to become. It looks at each cell that just one side has so, and returns
// the row against which the sides are to be merged.
func (h hiddenEdits) review(ctx *sql.Context, to *coding.Coder, row, migrated layout.Row) (layout.Row, error) {
	if !h.arePossible() {
		return migrated, nil
	}
	ours, ourErr := h.rows[0].find(ctx, row)
	theirs, theirErr := h.rows[1].find(ctx, row)
	if err := cmp.Or(ourErr, theirErr); err != nil || h.ours.Layout.ID == h.theirs.Layout.ID && table.SameRow(ours, theirs) {
		return migrated, err
	}
	for at := range to.Layout.Columns {
		start := cell{to, at, migrated}
		cells := [2]cell{
			{h.rows[0].to, sameColumn(to.Layout, at, h.ours.Layout), ours}, {h.rows[1].to, sameColumn(to.Layout, at, h.theirs.Layout), theirs},
		}
		if cells[0].at < 0 || cells[1].at < 0 || start.column().Generated {
			continue
		}
		weKept, ourErr := cells[0].holds(ctx, start)
		theyKept, theirErr := cells[1].holds(ctx, start)
		err := cmp.Or(ourErr, theirErr)
		if err == nil && weKept && !theyKept {
			migrated, err = h.reviewCell(ctx, row, start, Ours, cells[1])
		} else if err == nil && theyKept && !weKept {
			migrated, err = h.reviewCell(ctx, row, start, Theirs, cells[0])
		}
		if err != nil {
			return migrated, err
		}
	}
	return migrated, nil
}

// reviewCell takes one that a side seems to have left alone, and the other side's, whose row may be gone.
func (h hiddenEdits) reviewCell(ctx *sql.Context, row layout.Row, start cell, idle Side, other cell) (layout.Row, error) {
	from, column := h.rows[0].from, start.column()
	source, k := from.Layout.ColumnByTag(column.Tag), &h.byUs
	if idle == Theirs {
		k = &h.byThem
	}
	for _, gone := range h.gone {
		lost := cell{from, gone, row}
		mayHide, err := !lost.isNull() || !start.isNull(), error(nil)
		if source >= 0 { // which is not new
			if mayHide, err = h.editedBeforeLoss(ctx, k, row, gone, source); err == nil && !mayHide && !lost.isNull() {
				mayHide, err = h.mayMissCopy(ctx, k.lastWith[lost.column().Tag], lost, other)
			}
		}
		if err != nil || mayHide {
			return start.row, cmp.Or(err, error(rowClash(fmt.Sprintf("both sides dropped %s, which may live on in another column, and may differ in row %s%s",
				lost.column().Name, h.root.DescribeRow(ctx, h.name, from.Layout, row), h.advice[lost.column().Tag]))))
		}
	}
	switch winner := h.winner(); {
	case !slices.Contains(h.unstarted, column.Tag) || winner != 0 && winner != idle:
		return start.row, nil
	case winner == idle && other.row.Exists() && other.column().SQLType == column.SQLType:
		value, err := other.value(ctx)
		if err != nil {
			return start.row, err
		}
		return withValue(ctx, start.coder, start.row, start.at, value) // so that the winner's looks like the edit
	}
	return start.row, rowClash(fmt.Sprintf("both sides added %s and differ there in row %s, and it is not known what that began with",
		column.Name, h.root.DescribeRow(ctx, h.name, from.Layout, row)))
}

// mayMissCopy is for a side whose drop came in one commit with writes, as by a squash, so that its last edits of the column
// are unknown. They matter where the other side has put the lost value in a cell.
func (h hiddenEdits) mayMissCopy(ctx *sql.Context, dropped *buriedColumn, lost, other cell) (bool, error) {
	if isThere, err := other.holds(ctx, lost); dropped == nil || !isThere || err != nil {
		return false, err
	}
	isLone, known := h.loneDrops[dropped]
	if !known {
		var err error
		if isLone, err = isCopy(ctx, h.root, dropped.after, dropped.before, false); err != nil {
			return false, err
		}
		h.loneDrops[dropped] = isLone
	}
	return !isLone, nil
}

// editedBeforeLoss takes a row of the base, and a column that a side has lost. It reports whether the last version of
// the side with that column may have had another value there, or in some others.
func (r *rowMerger) editedBeforeLoss(ctx *sql.Context, k *kinship, row layout.Row, source int, others ...int) (bool, error) {
	last := k.lastWith[r.base.Layout.Columns[source].Tag]
	if last == nil || r.base.Layout.Columns[source].Generated {
		return false, nil
	}
	rows, isComparable := r.rowsOfVersion(last.before)
	if !isComparable {
		return true, nil
	}
	own, err := rows.find(ctx, row)
	if err != nil {
		return false, err
	}
	kept, err := cell{rows.to, last.position, own}.holds(ctx, cell{rows.from, source, row})
	for _, other := range others {
		if at := sameColumn(r.base.Layout, other, last.before.Layout); at >= 0 && kept && err == nil {
			kept, err = cell{rows.to, at, own}.holds(ctx, cell{rows.from, other, row})
		}
	}
	return !kept, err
}

// rowsOfVersion takes one that a side has had on its way. It is not comparable if the base's rows cannot be found there.
func (r *rowMerger) rowsOfVersion(version *table.Contents) (rows baseRows, isComparable bool) {
	rows, known := r.pastRows[version]
	if !known {
		rows = r.newBaseRows(version, findStandIn(r.base, version, version))
		r.pastRows[version] = rows
	}
	return rows, rows.keepsKeys || hasKeyOf(version.Layout, r.base.Layout) && table.ShareTag(version.Layout, r.base.Layout)
}

// editedSinceBirth takes a row of the base, and our cell of it in a new column whose default varies. Only the first version
// with that column knows what the cell began with.
func (r *rowMerger) editedSinceBirth(ctx *sql.Context, row layout.Row, ours cell) (bool, error) {
	life := &r.byUs.columns[ours.at]
	if life.bornIn == nil {
		return false, nil
	}
	rows, isComparable := r.rowsOfVersion(life.bornIn)
	if !isComparable {
		return false, nil
	}
	first, err := rows.find(ctx, row)
	if err != nil || !first.Exists() {
		return false, err
	}
	kept, err := ours.holds(ctx, cell{rows.to, life.bornAt, first})
	return !kept, err
}

// refuseDeleteOfHiddenEdit takes a row as the base stores it, which theirs has deleted and ours seems to have left alone.
func (r *rowMerger) refuseDeleteOfHiddenEdit(ctx *sql.Context, row, ours layout.Row) error {
	const deleted = "one side deleted it and the other may have changed it: "
	if len(r.unstarted) > 0 {
		return rowClash(deleted + "it is not known what " + r.ours.Layout.Columns[r.unstarted[0]].Name + " began with")
	}
	if err := r.refuseLostValues(ctx, r.lost, layout.Row{}, row); isConflict(err) && len(r.gained) > 0 {
		return rowClash(deleted + "it has lost a column and gained another" + r.adviceOnMoves)
	}
	for _, at := range r.gained {
		if first := &r.start.Layout.Columns[at]; first.Default == "" || !hasVaryingDefault(first) {
			continue
		} else if edited, err := r.editedSinceBirth(ctx, row, cell{r.writer.Coder, at, ours}); err != nil || edited {
			return cmp.Or(err, error(rowClash("one side deleted it and the other changed "+first.Name)))
		}
	}
	for _, source := range r.lost {
		old := &r.base.Layout.Columns[source]
		if edited, err := r.editedBeforeLoss(ctx, &r.byUs, row, source); err != nil || edited {
			return cmp.Or(err, error(rowClash(deleted+"it wrote to "+old.Name+" and dropped that column"+r.advice[old.Tag])))
		}
	}
	return nil
}
