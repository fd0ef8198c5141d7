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

// What both sides have done alike to a table is done to its base too. Their edits then show against what each began with.

// errRewritten is about a base that cannot take what both sides have done.
const errRewritten rowClash = "both sides rewrote it"

func (r *rowMerger) prepareBase(ctx *sql.Context) (err error) {
	if r.theirs.Layout.ID != r.base.Layout.ID {
		err = r.migrateBase(ctx)
	}
	if err == nil && r.bothPassed {
		err = r.forgetOldRows(ctx)
	}
	return err
}

// migrateBase is for sides that have changed the schema alike.
func (r *rowMerger) migrateBase(ctx *sql.Context) error {
	theirs, unstarted, err := r.sharedStart(ctx)
	if err != nil || unstarted == nil && extends(r.base.Layout, r.theirs.Layout) && extends(r.base.Layout, theirs) {
		r.byUs.columns, r.byThem.columns = nil, nil
		return err
	}
	from, start := coding.NewCoder(r.base.Layout, r.name, &r.root.Storage), coding.NewCoder(theirs, r.name, &r.root.Storage)
	narrowed := slices.DeleteFunc(table.AllColumns(theirs), func(i int) bool {
		was := sameColumn(theirs, i, from.Layout)
		return was < 0 || theirs.Columns[i].Generated || !losesValues(&from.Layout.Columns[was], &theirs.Columns[i])
	})
	r.standIn = findStandIn(r.ours, r.ours, r.theirs) // the base is to have their layout
	hidden := r.newHiddenEdits(r.lostByBoth(), unstarted)
	err = r.rewriteBase(ctx, r.theirs.Layout, func(to *coding.Coder, row layout.Row) (layout.Row, error) {
		var migrated layout.Row
		values, err := convertValues(ctx, from, start, row, nil)
		if err == nil {
			migrated, err = to.EncodeUnchecked(ctx, values, layout.Row{})
		}
		if err != nil && ctx.Err() == nil && !convertible(from.Layout, to.Layout) {
			return r.refitted(ctx, row, err)
		} else if err == nil && len(narrowed) > 0 {
			err = r.refuseRoundedEdits(ctx, from, to, narrowed, row, migrated)
		}
		if err != nil {
			return migrated, err
		}
		return hidden.review(ctx, to, row, migrated)
	})
	r.byUs.columns, r.byThem.columns = nil, nil
	return err
}

// sharedStart is the startLayout of theirs. But a column that both sides have added, and in which their rows are not known
// to have begun with the same values, starts as NULL. It also gives the tags of those.
func (r *rowMerger) sharedStart(ctx *sql.Context) (_ *layout.Layout, unstarted []uint64, _ error) {
	ours, ourUnknown, ourErr := r.startLayout(ctx, r.ours.Layout, r.byUs)
	theirs, theirUnknown, theirErr := r.startLayout(ctx, r.theirs.Layout, r.byThem)
	err := cmp.Or(ourErr, theirErr)
	for i := 0; err == nil && i < len(theirs.Columns); i++ {
		first, own := &theirs.Columns[i], sameColumn(theirs, i, ours)
		if own < 0 || sameColumn(theirs, i, r.base.Layout) >= 0 {
			continue
		}
		if hasVaryingDefault(first) || startOf(first) != startOf(&ours.Columns[own]) ||
			slices.Contains(ourUnknown, own) || slices.Contains(theirUnknown, i) {
			unstarted = append(unstarted, first.Tag)
			theirs, err = withStart(theirs, i, nullDefault)
		}
	}
	return theirs, unstarted, err
}

// refuseRoundedEdits takes a row of the base before and after its migration. A value that this has rounded may be one
// that neither side ever had. So it cannot tell which side has edited, and the two must not differ there.
func (r *rowMerger) refuseRoundedEdits(
	ctx *sql.Context, from, to *coding.Coder, narrowed []int, row, migrated layout.Row,
) error {
	rounded, err := roundedAmong(ctx, from, to, narrowed, row, migrated)
	if err != nil || rounded == nil {
		return err
	}
	l := r.ours.Layout
	ours, ourErr := r.ours.Maps[0].Find(ctx, &r.root.Storage, l.Primary, migrated.Key)
	theirs, theirErr := r.theirs.Maps[0].Find(ctx, &r.root.Storage, l.Primary, migrated.Key)
	if err := cmp.Or(ourErr, theirErr); err != nil || table.SameRow(ours, theirs) {
		return err
	}
	for _, i := range rounded {
		same := !l.Keyless && ours.Exists() && theirs.Exists()
		if same {
			same, err = to.Same(ctx, i, ours, theirs)
		}
		if err != nil {
			return err
		} else if !same {
			return rowClash(fmt.Sprintf("both sides changed a column's type, and differ in row %s, whose %s that type does not hold exactly",
				r.root.DescribeRow(ctx, r.name, from.Layout, row), l.Columns[i].Name))
		}
	}
	return nil
}

// roundedAmong keeps those columns of a migrated row whose values do not convert back to the old ones.
func roundedAmong(ctx *sql.Context, from, to *coding.Coder, columns []int, row, migrated layout.Row) (rounded []int, _ error) {
	old, oldErr := from.DecodeStored(ctx, row)
	values, err := to.DecodeStored(ctx, migrated)
	if err = cmp.Or(oldErr, err); err != nil {
		return nil, err
	}
	for _, i := range columns {
		was := sameColumn(to.Layout, i, from.Layout)
		back, misfit := modified(ctx, values[i], &to.Layout.Columns[i], &from.Layout.Columns[was])
		if misfit != nil || !coding.IsSameValue(ctx, old[was], back) {
			rounded = append(rounded, i)
		}
	}
	return rounded, ctx.Err()
}

// refitted takes a row of the base that does not fit the new types, so that each side has changed or deleted it.
// It gives what both have made of it, which may be no row, and refuses if they may differ.
func (r *rowMerger) refitted(ctx *sql.Context, row layout.Row, misfit error) (layout.Row, error) {
	old, l := r.base.Layout, r.ours.Layout
	mayHaveNewKey := changesColumn(old, l, func(was, is *layout.Column) bool { return narrowsKey(old, was, is) })
	if !l.Keyless && !mayHaveNewKey && ordersAlike(old, l) {
		ours, ourErr := r.ours.Maps[0].Find(ctx, &r.root.Storage, l.Primary, row.Key)
		theirs, theirErr := r.theirs.Maps[0].Find(ctx, &r.root.Storage, l.Primary, row.Key)
		if err := cmp.Or(ourErr, theirErr); err != nil || table.SameRow(ours, theirs) {
			return ours, err
		}
	} else if rowsIn(r.ours) == rowsIn(r.theirs) {
		return layout.Row{}, nil
	}
	return layout.Row{}, rowClash(fmt.Sprintf("both sides changed a column's type, and may differ in row %s, which did not fit: %v",
		r.root.DescribeRow(ctx, r.name, r.base.Layout, row), misfit))
}

// rewriteBase drops a row for which change gives none. It leaves out the indexes, which the old rows need not satisfy,
// unless one of them may be a stand-in.
func (r *rowMerger) rewriteBase(
	ctx *sql.Context, to *layout.Layout, change func(*coding.Coder, layout.Row) (layout.Row, error),
) error {
	base := r.base
	if r.shape != nil {
		r.base = table.EmptyContents(to)
		return nil
	}
	message := *to.Message
	if !to.Keyless {
		message.Indexes = nil
	}
	bare, err := layout.FromMessage(message)
	if err != nil {
		return err
	}
	rewritten, err := restater{r.root, r.name}.mapRows(ctx, base, bare, change)
	if isRowClash(err) && !isConflict(err) {
		return errRewritten
	} else if err != nil {
		return err
	}
	r.base = table.EmptyContents(to)
	copy(r.base.Maps, rewritten.Maps)
	r.base.Count, r.base.AutoIncrement = rewritten.Count, base.AutoIncrement
	return nil
}

// forgetOldRows is for sides that have both begun another table. Unless both have carried rows over, a row of one that
// happens to be an old one is new, and not one that the other has deleted.
func (r *rowMerger) forgetOldRows(ctx *sql.Context) error {
	var keys, rows [2]bool
	for i, version := range []*table.Contents{r.ours, r.theirs, r.byUs.firstRows, r.byThem.firstRows} {
		if version == nil || rows[i%2] {
			continue
		}
		if !ordersAlike(r.base.Layout, version.Layout) || i < 2 && !extends(r.base.Layout, version.Layout) {
			return nil
		}
		hasKey, hasRow, err := sharesRows(ctx, r.root, r.base, version)
		if err != nil {
			return err
		}
		keys[i%2], rows[i%2] = keys[i%2] || hasKey, hasRow
	}
	if bothAside := r.byUs.laterName != "" && r.byThem.laterName != ""; bothAside && rows[0] != rows[1] ||
		!r.base.Layout.Keyless && (!keys[0] || !keys[1]) {
		r.base = table.EmptyContents(r.base.Layout)
	}
	return ctx.Err()
}

// sharesRows reports whether a later table has any key of an earlier one, and any whole row.
func sharesRows(ctx *sql.Context, r *table.Root, old, later *table.Contents) (hasKey, hasRow bool, _ error) {
	differ, err := r.Differ(ctx, old, later)
	if err != nil {
		return false, false, err
	}
	var changed, gone uint64
	for change, err := range storedChanges(ctx, differ) {
		switch {
		case err != nil:
			return false, false, err
		case !change.after.Exists():
			gone++
		case change.before.Exists():
			changed++
		}
	}
	return gone < old.Count, gone+changed < old.Count, ctx.Err()
}
