package merge

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/set"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/edits"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// rowMerger applies the changes from base to theirs to ours, whose schema is that of the result.
type rowMerger struct {
	trio
	writer *table.Writer
	// swapped says that ours and theirs have changed places, so that in a replay ours is the transaction.
	swapped bool
	// keptAs is the name that ours has given to the table of base, if it has begun a new one in its place.
	keptAs string
	// bothPassed says that each side is known to have given the name to another table.
	bothPassed bool
	// counterTags are the stored tags of the AUTO_INCREMENT column.
	counterTags []uint64
	// lost has the columns of the base that ours has lost while theirs has them, and gained the new ones of ours.
	lost, gained []int
	// pastRows is for rowsOfVersion.
	pastRows map[*table.Contents]baseRows
	// unstarted has the columns that only ours has, and of which it is not known what the rows began with.
	unstarted []int
	// start gives the columns that ours has added the values that they began with.
	start *coding.Coder
	// fresh gives them the values for a row that only theirs has. It is nil until findFresh.
	fresh *coding.Coder
	// placeholders is for the columns that a divergence has left NULL in the base.
	placeholders placeholders
	// narrowed has the columns that ours has given a type which lacks some of their values.
	narrowed narrowing
	// few has their differences if those are not many, and is otherwise nil.
	few []tree.Difference
	// coders has one for each layout of base and theirs that is not that of ours.
	coders map[*layout.Layout]*coding.Coder
	// standIn is nil in a replay, which pairs no rows.
	standIn standIn
	// takesCopiesApart says that each copy of a new row is converted by itself, since it gets a default of its own.
	takesCopiesApart bool
	// loserOnlyRemoved is set once checkWinnable has found that the losing side added no row.
	loserOnlyRemoved bool
	// onlyAdded has the sides that mayHaveEdited has found to have removed no row.
	onlyAdded set.Of[*table.Contents]
}

// rowClash says why one row cannot be merged.
type rowClash string

func (c rowClash) Error() string { return string(c) }

const errInconvertible rowClash = "one side changed its primary key or a column's type while the other changed the table"

func (r *rowMerger) swapSides() {
	r.swap()
	r.swapped = !r.swapped
}

// mergeRows returns a rowClash if the table clashes as a whole.
func (r *rowMerger) mergeRows(ctx *sql.Context) error {
	m, name, base, ours, theirs := r.merger, r.name, r.base, r.ours, r.theirs
	if err := r.refuseUnmergeable(ctx); err != nil {
		return err
	}
	isMigratedAlike := ours.Layout.ID == theirs.Layout.ID && canMigrate(base.Layout, ours.Layout)
	needsExactValues := !isMigratedAlike && !convertible(base.Layout, ours.Layout)
	if needsExactValues && !r.mayNarrow() {
		return inconvertible(base.Layout, ours.Layout)
	} else if needsExactValues {
		r.narrowed = newNarrowing(base.Layout, ours.Layout)
		r.narrowed.stated = r.byUs.stated
	}
	if theirs.Layout.ID == base.Layout.ID {
		r.lost, r.gained = r.byUs.lost(base.Layout), r.byUs.gained(ours.Layout)
	}
	if err := r.prepareBase(ctx); err != nil {
		return err
	}
	if m.shape != nil {
		if r.swapped {
			ours, theirs = theirs, ours
		}
		m.shape(r.base.Layout, ours.Layout, theirs.Layout)
		return errPreviewEnded
	}
	if err := r.findFew(ctx); err != nil {
		return err
	}
	if merged, err := r.mergeTrees(ctx); err != nil {
		return err
	} else if merged != nil {
		return r.keep(ctx, merged)
	}
	if err := r.editLargerChange(ctx); err != nil {
		return err
	}
	base, ours, theirs = r.base, r.ours, r.theirs
	whole, err := m.root.WithWholeIndexes(ctx, name, ours)
	if err != nil {
		return err
	}
	r.writer = m.root.NewWriter(name, whole)
	defer r.writer.Abandon()
	r.coders = map[*layout.Layout]*coding.Coder{}
	for _, l := range []*layout.Layout{base.Layout, theirs.Layout} {
		if l.ID != ours.Layout.ID {
			r.coders[l] = coding.NewCoder(l, name, &m.root.Storage)
		}
	}
	if m.mode == MergeBranches {
		r.standIn = findStandIn(base, ours, theirs)
	}
	if base.Layout.Keyless && r.standIn == nil && !keepsColumns(base.Layout, ours.Layout) {
		return errKeylessDrop
	}
	if err := r.findStart(ctx); err != nil {
		return err
	}
	if m.preview != nil {
		return r.listConflicts(ctx)
	}
	r.takesCopiesApart = ours.Layout.Keyless &&
		slices.ContainsFunc(r.gained, func(at int) bool { return hasVaryingDefault(&ours.Layout.Columns[at]) })
	if err := r.apply(ctx); err != nil {
		return err
	}
	merged, err := r.writer.Finish()
	if err != nil {
		return err
	}
	return r.keep(ctx, merged)
}

func (r *rowMerger) refuseUnmergeable(ctx *sql.Context) error {
	for _, side := range r.sides {
		if reason, err := r.root.Unmergeable(ctx, side); err != nil {
			return err
		} else if reason != "" {
			return schemaClash("both sides changed it, and it has " + reason)
		}
	}
	return nil
}

func (r *rowMerger) keep(ctx *sql.Context, merged *table.Contents) error {
	merged.AutoIncrement = max(merged.AutoIncrement, r.theirs.AutoIncrement)
	r.root.Set(r.name, merged)
	return r.root.LimitPending(ctx)
}

func (r *rowMerger) findFew(ctx *sql.Context) error {
	if r.few = r.listed[versions{r.base.Addr, r.theirs.Addr}]; r.few != nil {
		return nil
	}
	theirs, err := r.root.Differ(ctx, r.base, r.theirs)
	if err == nil {
		r.few, err = listFew(ctx, theirs)
	}
	return err
}

// editLargerChange makes theirs the side that changed fewer rows, if both have the schema of base. It steps through
// both changes together, so it costs what the smaller does.
func (r *rowMerger) editLargerChange(ctx *sql.Context) error {
	if r.ours.Layout.ID != r.base.Layout.ID || r.theirs.Layout.ID != r.base.Layout.ID || len(r.byUs.emptied) > 0 ||
		r.keptAs != "" || r.few != nil {
		return nil
	}
	ours, ourErr := r.root.Differ(ctx, r.base, r.ours)
	theirs, theirErr := r.root.Differ(ctx, r.base, r.theirs)
	if err := cmp.Or(ourErr, theirErr); err != nil {
		return err
	}
	for {
		if _, found, err := ours.Next(ctx); !found {
			r.swapSides()
			return err
		}
		if _, found, err := theirs.Next(ctx); !found {
			return err
		}
	}
}

// theirDifferences yields what theirs changed.
func (r *rowMerger) theirDifferences(ctx *sql.Context, yield func(tree.Difference) error) error {
	if r.few != nil {
		for _, difference := range r.few {
			if err := yield(difference); err != nil {
				return err
			}
		}
		return nil
	}
	differ, err := r.root.Differ(ctx, r.base, r.theirs)
	for err == nil {
		var difference tree.Difference
		var found bool
		if difference, found, err = differ.Next(ctx); !found {
			break
		}
		err = yield(difference)
	}
	return err
}

func (r *rowMerger) apply(ctx *sql.Context) error {
	put := func(before, after layout.Row) error { return r.put(ctx, before, after) }
	isUnique := func(ix *layout.Index) bool { return ix.Unique }
	if !slices.ContainsFunc(r.ours.Layout.Indexes, isUnique) && !edits.MayHaveTwins(r.ours.Layout.Primary) {
		return r.eachChange(ctx, put)
	}
	// Rows may have swapped unique values. So all the old ones go before the first new one comes.
	// A row that keeps its keys stays: it could not come back beside a twin that Dolt has stored, as 'a ' is of 'a'.
	clashes := len(r.clashes)
	err := r.eachChange(ctx, func(before, after layout.Row) error {
		if stays, err := r.keepsKeys(ctx, before, after); stays || err != nil {
			return err
		}
		return put(before, layout.Row{})
	})
	if err != nil || len(r.clashes) > clashes {
		return err
	}
	return r.eachChange(ctx, func(before, after layout.Row) error {
		if stays, err := r.keepsKeys(ctx, before, after); err != nil {
			return err
		} else if !stays {
			before = layout.Row{}
		}
		return put(before, after)
	})
}

// keepsKeys reports whether a row has the same values in all unique keys after a change.
func (r *rowMerger) keepsKeys(ctx *sql.Context, before, after layout.Row) (bool, error) {
	l := r.ours.Layout
	if !before.Exists() || !after.Exists() || !l.Keyless && !bytes.Equal(before.Key, after.Key) {
		return false, nil
	}
	for _, index := range l.Indexes {
		if !index.Unique || table.KeepsEntry(l, index, before, after) {
			continue
		}
		was, wasErr := r.writer.Coder.IndexKey(ctx, index, before, nil)
		is, isErr := r.writer.Coder.IndexKey(ctx, index, after, nil)
		if err := cmp.Or(
			wasErr,
			isErr,
		); err != nil || index.HasPrefix ||
			index.Order[:len(index.Declared)].Compare(was, is) != 0 {
			return false, err
		}
	}
	return true, nil
}

// put is the writer's replace, for a row whose key may be taken: a merge computes generated keys anew.
func (r *rowMerger) put(ctx *sql.Context, before, after layout.Row) error {
	primary := r.ours.Layout.Primary
	if after.Exists() && (!before.Exists() || primary.Order.Compare(before.Key, after.Key) != 0) {
		if rival, err := r.writer.Rows.Find(ctx, after.Key); err != nil {
			return err
		} else if rival.Exists() && r.takesCopiesApart && !before.Exists() {
			return r.writer.Replace(ctx, rival, table.WithCopies(rival, table.CopiesOf(rival)+table.CopiesOf(after)))
		} else if rival.Exists() {
			return r.writer.Duplicate(ctx, primary, rival)
		}
	}
	return r.writer.Replace(ctx, before, after)
}

// eachChange visits each row that the merge changes in ours, and records the clashes.
func (r *rowMerger) eachChange(ctx *sql.Context, visit func(before, after layout.Row) error) error {
	err := r.theirChanges(ctx, func(key []byte, base, theirs layout.Row) error {
		before, after, err := r.resolve(ctx, base, theirs)
		if isConflict(err) && r.winner() != 0 {
			before, after, err = r.settle(ctx, base, theirs)
		}
		if err == nil && !table.SameRow(before, after) {
			err = visit(before, after)
		}
		if isRowClash(err) && r.trial != nil {
			err = r.trial.note(r.name, r.theirs.Layout, key, err.Error())
		} else if isRowClash(err) {
			err = r.clash("table %s, row %s: %v", r.name, r.describe(ctx, base, theirs), err)
		}
		return err
	})
	if err != nil {
		return err
	}
	return r.ourOldValues(ctx, func(row doubtedRow) error { return r.settleOldValue(ctx, row, visit) })
}

func isRowClash(err error) bool {
	return isConflict(err) || sql.ErrUniqueKeyViolation.Is(err) || sql.ErrCheckConstraintViolated.Is(err) ||
		sql.ErrInsertIntoNonNullableProvidedNull.Is(err) || sql.ErrPrimaryKeyViolation.Is(err) ||
		errors.Is(err, errUnpaired) || isMisfit(err)
}

// isMisfit picks the errors of a formula or a default whose result its type does not hold.
func isMisfit(err error) bool {
	const erTruncated, erResultOutOfRange = 1265, 1690
	numbers := []int{mysql.ERWarnDataOutOfRange, mysql.ERDataTooLong, mysql.ERTruncatedWrongValue, mysql.ERTruncatedWrongValueForField, erTruncated, erResultOutOfRange}
	if known, ok := errors.AsType[*mysql.SQLError](err); ok {
		return slices.Contains(numbers, known.Num)
	}
	return sql.ErrValueOutOfRange.Is(err) || types.ErrLengthBeyondLimit.Is(err) || types.ErrConvertToDecimalLimit.Is(err) ||
		types.ErrDataTruncatedForColumnAtRow.Is(err) || types.ErrConvertingToTime.Is(err)
}

func (r *rowMerger) describe(ctx *sql.Context, base, theirs layout.Row) string {
	row, l := theirs, r.theirs.Layout
	if !row.Exists() {
		row, l = base, r.base.Layout
	}
	return r.root.DescribeRow(ctx, r.name, l, row)
}

// resolve takes one of their changes, and returns our row and what it is to become.
func (r *rowMerger) resolve(ctx *sql.Context, base, theirs layout.Row) (ours, merged layout.Row, err error) {
	converted, was, is := len(r.coders) > 0, base, theirs
	if err := r.refuseUncomparable(base); err != nil {
		return ours, merged, err
	} else if converted {
		if base, theirs, err = r.convertChange(ctx, base, theirs); err != nil {
			return ours, merged, err
		}
	}
	ours, identified, err := r.findOurs(ctx, base, theirs)
	if err == nil && identified && len(r.placeholders) > 0 && base.Exists() && ours.Exists() != theirs.Exists() {
		base, err = r.withPlaceholders(ctx, base, ours, theirs)
	}
	if err != nil {
		return ours, merged, err
	}
	if err := cmp.Or(r.refuseOldValues(ctx, base, ours, theirs), r.refuseLostValues(ctx, r.lost, was, is)); err != nil {
		return ours, merged, err
	}
	if !theirs.Exists() && table.SameRow(ours, base) {
		if err := r.refuseDeleteOfHiddenEdit(ctx, was, ours); err != nil {
			return ours, merged, err
		}
	}
	r.replayable = r.replayable && table.SameRow(ours, base)
	replayed := theirs
	if r.swapped {
		replayed = ours
	}
	switch {
	case table.SameRow(theirs, base):
		return ours, ours, nil
	case r.keptAs != "" && (!ours.Exists() || !table.SameRow(ours, base) && !table.SameRow(ours, theirs)):
		return ours, merged, setAsideClash(r.keptAs)
	case table.SameRow(ours, base):
		merged = theirs
	case r.ours.Layout.Keyless && r.mode == Replay && tuple.Copies(replayed.Value) > tuple.Copies(base.Value):
		merged = table.WithCopies(replayed, tuple.Copies(ours.Value)+tuple.Copies(theirs.Value)-tuple.Copies(base.Value))
	case !identified || r.mode == Replay:
		return ours, merged, rowClash("both sides changed it")
	default:
		merged, err = r.join(ctx, base, ours, theirs)
		return ours, merged, err
	}
	if converted && merged.Exists() {
		err = r.check(ctx, merged)
	}
	return ours, merged, err
}

// join gives what a row is to become that both sides have changed.
func (r *rowMerger) join(ctx *sql.Context, base, ours, theirs layout.Row) (layout.Row, error) {
	if !base.Exists() {
		if two, err := r.hadTwoCounters(ctx); err != nil {
			return layout.Row{}, err
		} else if two {
			return layout.Row{}, errKeyGeneratedTwice
		}
	}
	switch isSame, mayBeStranger := table.SameRow(ours, theirs), base.Exists() && r.byUs.passed != r.byThem.passed; {
	case isSame && mayBeStranger && ours.Exists():
		return layout.Row{}, errAnotherTable
	case isSame && mayBeStranger:
		return layout.Row{}, errMayHaveMoved
	case isSame:
		return ours, nil
	case !ours.Exists() || !theirs.Exists():
		return layout.Row{}, rowClash("one side deleted it and the other changed it" + r.adviceOnMoves)
	}
	return r.mergeCells(ctx, base, ours, theirs, 0)
}

// findOurs finds our row for a change in our layout. identified is false if only its values tell that row from others.
func (r *rowMerger) findOurs(ctx *sql.Context, base, theirs layout.Row) (ours layout.Row, identified bool, err error) {
	row := theirs
	if !row.Exists() {
		row = base
	}
	if ours, identified, err = r.namesake(ctx, r.ours, row); identified || err != nil {
		return ours, identified, err
	}
	ours, err = r.ours.Maps[0].Find(ctx, &r.root.Storage, r.ours.Layout.Primary, row.Key)
	return ours, !r.ours.Layout.Keyless, err
}

func (r *rowMerger) check(ctx *sql.Context, row layout.Row) error {
	values, err := r.writer.Coder.Decode(ctx, row)
	if err != nil {
		return err
	}
	return strictly(ctx, func() error {
		if err := r.writer.Coder.Regenerate(ctx, slices.Clone(values)); err != nil {
			return err
		}
		return r.writer.Coder.Check(ctx, values)
	})
}

// strictly makes a clash of what an INSERT would be refused for while it evaluates formulas, such as a division by zero.
func strictly(ctx *sql.Context, evaluate func() error) error {
	before := ctx.WarningCount()
	if err := evaluate(); err != nil || ctx.WarningCount() == before || !sql.LoadSqlMode(ctx).Strict() {
		return err
	}
	newest := ctx.Warnings()[:ctx.WarningCount()-before]
	if i := slices.IndexFunc(newest, scalar.FailsStrictWrite); i >= 0 {
		return rowClash(newest[i].Message)
	}
	return nil
}

// regenerate computes only the generated columns whose inputs are those of neither side. If both have them, it takes the
// value that is not the base's: that has come with the column, where the merge has computed the others in its own session.
func (r *rowMerger) regenerate(ctx *sql.Context, values sql.Row, base, ours, theirs layout.Row) error {
	coder := r.writer.Coder
	if !slices.ContainsFunc(r.ours.Layout.Columns, func(c layout.Column) bool { return c.Generated }) {
		return nil
	}
	our, ourErr := coder.Decode(ctx, ours)
	their, theirErr := coder.Decode(ctx, theirs)
	rules, err := coder.LoadRules(ctx)
	if err = cmp.Or(ourErr, theirErr, err); err != nil {
		return err
	}
	differs := func(at int) bool { return !coding.IsSameValue(ctx, our[at], their[at]) }
	for at, column := range r.ours.Layout.Columns {
		if !column.Generated || column.Virtual || !base.Exists() || !differs(at) || slices.ContainsFunc(rules.Inputs[at], differs) {
			continue
		}
		if weKept, err := coder.Same(ctx, at, base, ours); err != nil {
			return err
		} else if weKept {
			our[at] = their[at]
		} else {
			their[at] = our[at]
		}
	}
	return strictly(ctx, func() error { return coder.Regenerate(ctx, values, our, their) })
}
