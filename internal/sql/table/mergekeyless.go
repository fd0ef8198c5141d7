package table

import (
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A table without a primary key stores a row under its hash, so an edit is a delete and an insert. A merge pairs the
// two again by a unique index, the stand-in, and then treats the row as if that were its primary key.

// errUnpaired has no winner: taking a side's rows could keep the other side's edit of the same row.
var errUnpaired = errors.New("both sides changed it, and without a unique key it is not known which new row is its " +
	"edit; undo the change on the side that is to lose")

// standIn gives the position of the stand-in among the indexes of each side. It is nil if there is none.
type standIn map[*contents]int

// findStandIn picks a unique index without NULLs that all sides have. Of several, any may be of values that get edited,
// and would then pair the wrong rows. So it takes the one of the AUTO_INCREMENT column, or else none.
func findStandIn(base, ours, theirs *contents) standIn {
	l := base.layout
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
	for _, side := range []*contents{base, ours, theirs} {
		found[side] = slices.IndexFunc(side.layout.Indexes, func(other *layout.Index) bool {
			return other.Unique && other.Searchable && slices.Equal(tagsOf(side.layout, other), tagsOf(l, keys[chosen])) &&
				!slices.ContainsFunc(other.Declared, func(column int) bool { return side.layout.Columns[column].Nullable })
		})
		if found[side] < 0 {
			return nil
		}
	}
	return found
}

func tagsOf(l *layout.Layout, index *layout.Index) (tags []uint64) {
	for _, column := range index.Declared {
		tags = append(tags, l.Columns[column].Tag)
	}
	return tags
}

// namesake finds the row of a side that has the same values in the stand-in as a row in that side's layout.
// named is false if there is no stand-in.
func (r *rowMerger) namesake(ctx *sql.Context, side *contents, row layout.Row) (found layout.Row, named bool, _ error) {
	return r.namesakeBy(ctx, cmp.Or(r.coders[side.layout], r.writer.coder), side, row)
}

// namesakeBy takes a coder of the side's layout.
func (r *rowMerger) namesakeBy(
	ctx *sql.Context, coder *coder, side *contents, row layout.Row,
) (found layout.Row, named bool, _ error) {
	if r.standIn == nil {
		return found, false, nil
	}
	at := r.standIn[side]
	index := side.layout.Indexes[at]
	key, err := coder.IndexKey(ctx, index, row, nil)
	if err != nil {
		return found, false, err
	}
	entry, err := side.maps[1+at].Find(ctx, &r.root.storage, index, key)
	if err != nil || !entry.Exists() {
		return found, true, err
	}
	found, err = side.maps[0].Find(ctx, &r.root.storage, side.layout.Primary, index.AppendRowKey(nil, entry.Key))
	if err == nil && !found.Exists() {
		err = errDanglingEntry(r.name, index)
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
		}
		return yield(difference.Key(), base, theirs)
	})
}

// checkWinnable refuses a clash over a row that has no identity, if the loser may have edited it: that side has fewer
// copies of the row than before, and more of some other.
func (r *rowMerger) checkWinnable(ctx *sql.Context, loser *contents, base, lost layout.Row) error {
	if copiesOf(lost) >= copiesOf(base) {
		return nil
	}
	if !r.loserOnlyRemoved {
		if !extends(r.base.layout, loser.layout) {
			return errUnpaired
		}
		if added, err := r.root.addsRows(ctx, r.base, loser); err != nil || added {
			return cmp.Or(err, errUnpaired)
		}
	}
	r.loserOnlyRemoved = true
	return nil
}

// unlessUnpaired takes the winner from a clash over a side's new row, if that may be an edit: to lose it would delete the row.
func (r *rowMerger) unlessUnpaired(ctx *sql.Context, side *contents, clash error) error {
	if !isConflict(clash) || !side.layout.Keyless || r.standIn != nil || r.onlyAdded[side] {
		return clash
	}
	if removed, err := r.root.addsRows(ctx, side, r.base); err != nil || removed {
		return cmp.Or(err, errUnpaired)
	}
	r.onlyAdded.add(side)
	return clash
}

// changedTwice reports whether a table that is the same on both sides may still need merging: without a primary key,
// or with keys from two counters, equal changes of the two sides may be of two rows. With a winner, either side's rows
// are the answer.
func (r *rowMerger) changedTwice(ctx *sql.Context) (bool, error) {
	base, both := r.base, r.ours
	if r.winner() != 0 {
		return false, nil
	}
	if !both.layout.Keyless {
		if two, err := r.hadTwoCounters(ctx); !two {
			return false, err
		}
	}
	switch {
	case base == nil:
		return true, nil
	case base.layout.Keyless && extends(base.layout, both.layout):
		return r.root.addsRows(ctx, base, both)
	case both.layout.Keyless:
		return r.rewrittenTwice(ctx)
	case extends(base.layout, both.layout) && convertible(base.layout, both.layout):
		return true, nil
	}
	return both.count > base.count, nil // the rows were rewritten, so only their number can be compared
}

// rewrittenTwice is changedTwice for a table without a primary key whose new schema may have made different rows equal.
// The change is surely one if it leaves all or none of each set of equal rows. A migration may edit rows too, so new
// ones pass if the number of rows is as it was.
func (r *rowMerger) rewrittenTwice(ctx *sql.Context) (bool, error) {
	before, beforeErr := r.root.countCopies(ctx, r.base)
	after, afterErr := r.root.countCopies(ctx, r.ours)
	if err := cmp.Or(beforeErr, afterErr); err != nil || after > before || after == 0 {
		return after > before, err
	}
	whole, trial := *r.merger, rowMerger{trio: r.trio}
	whole.shape, trial.merger = nil, &whole
	if _, err := trial.retag(); err != nil {
		return false, err
	}
	old := trial.base.layout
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
	differ, err := r.root.differ(ctx, migrated, both)
	if err != nil {
		return false, err
	}
	for change, err := range storedChanges(ctx, differ) {
		was, is := copiesOf(change.before), copiesOf(change.after)
		if err != nil || 0 < is && is < was || is > was && after < before {
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

// withOnly gives a table with NULL in the columns that an earlier layout lacks.
func (r *rowMerger) withOnly(ctx *sql.Context, table *contents, old *layout.Layout) (*contents, error) {
	l := table.layout
	if keepsColumns(l, old) {
		return table, nil
	}
	own := rowMerger{trio: r.trio}
	own.base = table
	err := own.rewriteBase(ctx, l, func(c *coder, row layout.Row) (layout.Row, error) {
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
func (r *Root) countCopies(ctx *sql.Context, table *contents) (count uint64, _ error) {
	if !table.layout.Keyless {
		return table.count, nil
	}
	rows, err := table.maps[0].Tree(ctx, &r.storage, table.layout.Primary)
	if err != nil {
		return 0, err
	}
	err = eachEntry(ctx, rows, 0, rows.Count(), func(row layout.Row) error {
		count += copiesOf(row)
		return nil
	})
	return count, err
}

// addsRows reports whether a version of a table without a primary key has more copies of any row than an earlier one.
func (r *Root) addsRows(ctx *sql.Context, from, to *contents) (bool, error) {
	differ, err := r.differ(ctx, from, to)
	if err != nil {
		return false, err
	}
	for change, err := range storedChanges(ctx, differ) {
		if err != nil || copiesOf(change.after) > copiesOf(change.before) {
			return err == nil, err
		}
	}
	return false, ctx.Err()
}

// copiesOf takes a row of a table without a primary key, or the zero Row.
func copiesOf(row layout.Row) uint64 {
	if !row.Exists() {
		return 0
	}
	return tuple.Copies(row.Value)
}
