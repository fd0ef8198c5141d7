package merge

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A merge visits the rows that theirs has changed. If theirs may have dropped a column and added it again, the rows that
// only ours has changed can clash too.

// errDoubtedNewRow denies the win to the side that has emptied a column. It has never had the row, let alone
// deleted it.
const errDoubtedNewRow rowClash = "one side added it with a value in a column that the other may have dropped and added again; " +
	"clear that value, or let the side with the row win"

// doubtedRow is one that only ours has changed. Theirs has it as base has.
type doubtedRow struct {
	base, ours layout.Row
	// restated is base in our layout.
	restated layout.Row
	clash    error
}

// ourOldValues yields the rows in which only ours has written, and to a column that theirs has emptied.
func (r *rowMerger) ourOldValues(ctx *sql.Context, yield func(doubtedRow) error) error {
	if len(r.byThem.emptied) == 0 {
		return nil
	}
	differ, err := r.root.Differ(ctx, r.base, r.ours)
	if err != nil {
		return err
	}
	for change, err := range storedChanges(ctx, differ) {
		var row doubtedRow
		if err == nil && change.after.Exists() {
			row, err = r.doubt(ctx, change)
		}
		if err == nil && row.clash != nil {
			err = yield(row)
		}
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

// doubt takes a change of ours that leaves a row.
func (r *rowMerger) doubt(ctx *sql.Context, change storedChange) (row doubtedRow, err error) {
	row.base, row.ours = change.before, change.after
	var theirs layout.Row
	if !r.ours.Layout.Keyless {
		theirs, err = r.theirs.Maps[0].Find(ctx, &r.root.Storage, r.theirs.Layout.Primary, row.ours.Key)
	} else if row.base, err = r.findElsewhere(ctx, r.base, row.ours); err == nil {
		theirs, err = r.findElsewhere(ctx, r.theirs, row.ours)
	}
	if err != nil || !table.SameRow(row.base, theirs) {
		return row, err
	}
	if row.restated, _, err = r.convertBoth(ctx, row.base, theirs); err != nil {
		return row, err
	}
	if err = r.refuseOldValues(ctx, row.restated, row.ours, row.restated); isConflict(err) {
		row.clash, err = err, nil
	}
	return row, err
}

// findElsewhere finds another side's version of a row of ours, in a table without a primary key.
func (r *rowMerger) findElsewhere(ctx *sql.Context, side *table.Contents, row layout.Row) (layout.Row, error) {
	if coder := r.coders[side.Layout]; coder != nil {
		own, err := r.writer.Coder.Decode(ctx, row)
		if err != nil {
			return row, err
		}
		values := make(sql.Row, len(side.Layout.Columns))
		for i := range values {
			if r.standIn != nil && !slices.Contains(side.Layout.Indexes[r.standIn[side]].Declared, i) {
				continue
			}
			at := sameColumn(side.Layout, i, r.ours.Layout)
			if at < 0 || r.ours.Layout.Columns[at].SQLType != side.Layout.Columns[i].SQLType {
				return row, errInconvertible
			}
			values[i] = own[at]
		}
		if row, err = coder.EncodeUnchecked(ctx, values, layout.Row{}); err != nil {
			return row, err
		}
	}
	if found, named, err := r.namesake(ctx, side, row); named || err != nil {
		return found, err
	}
	return side.Maps[0].Find(ctx, &r.root.Storage, side.Layout.Primary, row.Key)
}

// settleOldValue gives the cells in doubt to the winner, or records its clash.
func (r *rowMerger) settleOldValue(ctx *sql.Context, row doubtedRow, visit func(before, after layout.Row) error) error {
	winner, err := r.winner(), row.clash
	r.trial.noteConflict()
	if winner == Ours {
		return nil
	}
	var theirs layout.Row
	if winner != 0 && !row.base.Exists() {
		err = errDoubtedNewRow
	} else if winner != 0 {
		theirs, err = row.restated, nil
	}
	if err == nil && theirs.Exists() && (!r.ours.Layout.Keyless || r.standIn != nil) {
		theirs, err = r.mixOrTake(ctx, theirs, row.ours, theirs)
	} else if err == nil && theirs.Exists() {
		err = r.check(ctx, theirs)
	}
	if err == nil {
		err = visit(row.ours, theirs)
	}
	if isRowClash(err) && r.trial != nil {
		err = r.trial.note(r.name, r.ours.Layout, row.ours.Key, err.Error())
	} else if isRowClash(err) {
		err = r.clash("table %s, row %s: %v", r.name, r.root.DescribeRow(ctx, r.name, r.ours.Layout, row.ours), err)
	}
	return err
}
