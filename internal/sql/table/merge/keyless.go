package merge

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A table without a primary key stores a row under its hash, so an edit is a delete and an insert. A merge pairs the
// two again by a unique index, the stand-in, and then treats the row as if that were its primary key.

// errUnpaired has no winner: taking a side's rows could keep the other side's edit of the same row.
var errUnpaired = errors.New("both sides changed it, and without a unique key it is not known which new row is its " +
	"edit; undo the change on the side that is to lose")

const errKeylessDrop rowClash = "one side dropped a column while the other changed the table, whose rows cannot be paired without a unique key"

// standIn gives the position of the stand-in among the indexes of each side. It is nil if there is none.
type standIn map[*table.Contents]int

// findStandIn picks a unique index without NULLs that all sides have. Of several, any may be of values that get edited,
// and would then pair the wrong rows. So it takes the one of the AUTO_INCREMENT column, or else none.
func findStandIn(base, ours, theirs *table.Contents) standIn {
	l := base.Layout
	if !l.Keyless {
		return nil
	}
	isNullable := func(column int) bool { return l.Columns[column].Nullable }
	keys := slices.DeleteFunc(slices.Clone(l.Indexes), func(index *layout.Index) bool {
		return !index.Unique || slices.ContainsFunc(index.Declared, isNullable)
	})
	chosen := slices.IndexFunc(keys, func(index *layout.Index) bool {
		return len(keys) == 1 || slices.Equal(index.Declared, []int{l.AutoIncrement})
	})
	if chosen < 0 {
		return nil
	}
	found := standIn{}
	for _, side := range []*table.Contents{base, ours, theirs} {
		found[side] = slices.IndexFunc(side.Layout.Indexes, func(other *layout.Index) bool {
			return other.Unique && other.Searchable && slices.Equal(table.TagsOf(side.Layout, other), table.TagsOf(l, keys[chosen])) &&
				!slices.ContainsFunc(other.Declared, func(column int) bool { return side.Layout.Columns[column].Nullable })
		})
		if found[side] < 0 {
			return nil
		}
	}
	return found
}

// namesake finds the row of a side that has the same values in the stand-in as a row in that side's layout.
// named is false if there is no stand-in.
func (r *rowMerger) namesake(ctx *sql.Context, side *table.Contents, row layout.Row) (found layout.Row, named bool, _ error) {
	return r.namesakeBy(ctx, r.standIn, cmp.Or(r.coders[side.Layout], r.writer.Coder), side, row)
}

// namesakeBy takes a coder of the side's layout.
func (r *rowMerger) namesakeBy(
	ctx *sql.Context, by standIn, coder *coding.Coder, side *table.Contents, row layout.Row,
) (found layout.Row, named bool, _ error) {
	if by == nil {
		return found, false, nil
	}
	at := by[side]
	index := side.Layout.Indexes[at]
	key, err := coder.IndexKey(ctx, index, row, nil)
	if err != nil {
		return found, false, err
	}
	entry, err := side.Maps[1+at].Find(ctx, &r.root.Storage, index, key)
	if err != nil || !entry.Exists() {
		return found, true, err
	}
	found, err = side.Maps[0].Find(ctx, &r.root.Storage, side.Layout.Primary, index.AppendRowKey(nil, entry.Key))
	if err == nil && !found.Exists() {
		err = table.DanglingEntryError(r.name, index)
	}
	return found, true, err
}

// theirChanges yields each row that theirs changed, as it was and as it is, with its stored key.
func (r *rowMerger) theirChanges(ctx *sql.Context, yield func(key []byte, base, theirs layout.Row) error) error {
	return r.theirDifferences(ctx, func(difference tree.Difference) (err error) {
		base := layout.Row{Key: difference.From.Key, Value: difference.From.Value}
		theirs := layout.Row{Key: difference.To.Key, Value: difference.To.Value}
		if !theirs.Exists() {
			if theirs, _, err = r.namesake(ctx, r.theirs, base); err != nil {
				return err
			}
		} else if !base.Exists() {
			// An edit is yielded where its old row is met.
			if old, _, err := r.namesake(ctx, r.base, theirs); err != nil || old.Exists() {
				return err
			}
			if r.takesCopiesApart {
				for copies := table.CopiesOf(theirs); copies > 0 && err == nil; copies-- {
					err = cmp.Or(ctx.Err(), yield(difference.Key(), base, table.WithCopies(theirs, 1)))
				}
				return err
			}
		}
		return yield(difference.Key(), base, theirs)
	})
}

// refuseUnpairedDefaults is for a new row of theirs. If that may be the edit of an old one, it would miss the default
// which the old rows have got in a column.
func (r *rowMerger) refuseUnpairedDefaults(ctx *sql.Context) error {
	for _, at := range r.gained {
		first, present := &r.start.Layout.Columns[at], &r.fresh.Layout.Columns[at]
		if startOf(first) == startOf(present) || isRequired(present) {
			continue
		}
		if edited, err := r.mayHaveEdited(ctx, r.theirs); err != nil || edited {
			return cmp.Or(err, error(schemaClash("one side added "+first.Name+" and changed its default, and without a unique key it is not "+
				"known which new rows of the other are edits; run that migration on both sides")))
		}
	}
	return nil
}

// checkWinnable refuses a clash over a row that has no identity, if the loser may have edited it: that side has fewer
// copies of the row than before, and more of some other.
func (r *rowMerger) checkWinnable(ctx *sql.Context, loser *table.Contents, base, lost layout.Row) error {
	if table.CopiesOf(lost) >= table.CopiesOf(base) {
		return nil
	}
	if !r.loserOnlyRemoved {
		if !extends(r.base.Layout, loser.Layout) {
			return errUnpaired
		}
		if added, err := addsRows(ctx, r.root, r.base, loser); err != nil || added {
			return cmp.Or(err, errUnpaired)
		}
	}
	r.loserOnlyRemoved = true
	return nil
}

// unlessUnpaired takes the winner from a clash over a side's new row, if that may be an edit: to lose it would delete the row.
func (r *rowMerger) unlessUnpaired(ctx *sql.Context, side *table.Contents, clash error) error {
	if !isConflict(clash) {
		return clash
	} else if edited, err := r.mayHaveEdited(ctx, side); err != nil || edited {
		return cmp.Or(err, errUnpaired)
	}
	return clash
}

// mayHaveEdited reports whether nothing pairs the rows of a side, and it has removed one.
func (r *rowMerger) mayHaveEdited(ctx *sql.Context, side *table.Contents) (bool, error) {
	if !side.Layout.Keyless || r.standIn != nil || r.onlyAdded[side] {
		return false, nil
	}
	removed, err := addsRows(ctx, r.root, side, r.base)
	if err == nil && !removed {
		r.onlyAdded.Add(side)
	}
	return removed, err
}

// changedTwice reports whether a table that is the same on both sides may still need merging: without a primary key,
// or with keys from two counters, equal changes of the two sides may be of two rows. With a winner, either side's rows
// are the answer.
func (r *rowMerger) changedTwice(ctx *sql.Context) (bool, error) {
	base, both := r.base, r.ours
	if r.winner() != 0 {
		return false, nil
	}
	if !both.Layout.Keyless {
		if two, err := r.hadTwoCounters(ctx); !two {
			return false, err
		}
	}
	switch {
	case base == nil:
		return true, nil
	case base.Layout.Keyless && extends(base.Layout, both.Layout):
		return addsRows(ctx, r.root, base, both)
	case both.Layout.Keyless:
		return r.rewrittenTwice(ctx)
	case extends(base.Layout, both.Layout) && convertible(base.Layout, both.Layout):
		return true, nil
	}
	return both.Count > base.Count, nil // the rows were rewritten, so only their number can be compared
}

// rewrittenTwice is changedTwice for a table without a primary key whose new schema may have made different rows equal.
// The change is surely one if it leaves all or none of each set of equal rows. A migration may edit rows too, so new
// ones pass if the number of rows is as it was.
func (r *rowMerger) rewrittenTwice(ctx *sql.Context) (bool, error) {
	before, beforeErr := countCopies(ctx, r.root, r.base)
	after, afterErr := countCopies(ctx, r.root, r.ours)
	if err := cmp.Or(beforeErr, afterErr); err != nil || after > before || after == 0 {
		return after > before, err
	}
	whole, trial := *r.merger, rowMerger{trio: r.trio, pastRows: map[*table.Contents]baseRows{}}
	whole.shape, trial.merger = nil, &whole
	if _, err := trial.retag(); err != nil {
		return false, err
	}
	old := trial.base.Layout
	if err := trial.migrateBase(ctx); isConflict(err) {
		return after < before, nil
	} else if err != nil {
		return false, err
	}
	migrated, migratedErr := trial.withOnly(ctx, trial.base, old)
	both, bothErr := trial.withOnly(ctx, trial.ours, old)
	if err := cmp.Or(migratedErr, bothErr); err != nil {
		return false, err
	}
	differ, err := r.root.Differ(ctx, migrated, both)
	if err != nil {
		return false, err
	}
	for change, err := range storedChanges(ctx, differ) {
		was, is := table.CopiesOf(change.before), table.CopiesOf(change.after)
		if err != nil || 0 < is && is < was || is > was && after < before {
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

// withOnly gives a table with NULL in the columns that an earlier layout lacks.
func (r *rowMerger) withOnly(ctx *sql.Context, contents *table.Contents, old *layout.Layout) (*table.Contents, error) {
	l := contents.Layout
	if keepsColumns(l, old) {
		return contents, nil
	}
	own := rowMerger{trio: r.trio}
	own.base = contents
	err := own.rewriteBase(ctx, l, func(c *coding.Coder, row layout.Row) (layout.Row, error) {
		values, err := c.DecodeStored(ctx, row)
		if err != nil {
			return row, err
		}
		for i := range values {
			if sameColumn(l, i, old) < 0 {
				values[i] = nil
			}
		}
		return c.EncodeUnchecked(ctx, values, layout.Row{})
	})
	return own.base, err
}

// countCopies gives the number of a table's rows, equal ones included.
func countCopies(ctx *sql.Context, r *table.Root, contents *table.Contents) (count uint64, _ error) {
	if !contents.Layout.Keyless {
		return contents.Count, nil
	}
	rows, err := contents.Maps[0].Tree(ctx, &r.Storage, contents.Layout.Primary)
	if err != nil {
		return 0, err
	}
	err = table.EachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		count += table.CopiesOf(row)
		return nil
	})
	return count, err
}

// addsRows reports whether a version of a table without a primary key has more copies of any row than an earlier one.
func addsRows(ctx *sql.Context, r *table.Root, from, to *table.Contents) (bool, error) {
	differ, err := r.Differ(ctx, from, to)
	if err != nil {
		return false, err
	}
	for change, err := range storedChanges(ctx, differ) {
		if err != nil || table.CopiesOf(change.after) > table.CopiesOf(change.before) {
			return err == nil, err
		}
	}
	return false, ctx.Err()
}
