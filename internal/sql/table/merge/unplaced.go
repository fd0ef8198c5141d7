package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// One rule follows the pairing of columns, and only adds clashes. If a side has lost a column and has gained any, a value
// in the lost column clashes. So does one in a column that was replaced by a copy, unless the copy had exactly its values.
// It takes no exemption: only the user knows what a new column continues, and says so by a Pairing.

// copying is one step by which a column has come to count as another.
type copying struct {
	// standsFor is that of the original.
	standsFor []uint64
	// before is the last version with the original, and the others are positions in it. It is nil if a leg has told that
	// the copy was inexact. copy is -1 if that was not there.
	before         *table.Contents
	original, copy int
}

// isInexactCopy reports whether a column counts as one of the other way only through a copy that had other values.
// A column of only NULLs has none by which a copy could be told from any new column.
func (d *descent) isInexactCopy(ctx *sql.Context, column, other *columnLife) (bool, error) {
	isShared := func(tag uint64) bool { return slices.Contains(other.standsFor, tag) }
	for _, step := range column.copyings {
		if !other.isNew() && !slices.ContainsFunc(step.standsFor, isShared) {
			continue
		} else if step.before == nil || step.copy < 0 {
			return true, nil
		}
		isExact, err := holdsCopy(ctx, d.start, step.before, step.original, step.before.Layout.Columns[step.copy].Tag)
		if err != nil || !isExact {
			return true, err
		}
	}
	return false, nil
}

// relateForMerge also finds the inexact copies, for which it may read the whole table. Namesakes that each way has
// copied so are one new column, like any that both have gained.
func (l *Lineage) relateForMerge(ctx *sql.Context, store table.Store, base, side named) (kinship, error) {
	k, err := l.relate(ctx, store, base, side)
	if err != nil {
		return k, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, source := range k.sources {
		if source < 0 || slices.Contains(k.replaced, i) || side.Layout.Columns[i].Generated {
			continue
		}
		was, is := &k.baseColumns[source], &k.columns[i]
		behind, behindErr := l.behind.isInexactCopy(ctx, was, is)
		ahead, aheadErr := l.ahead.isInexactCopy(ctx, is, was)
		if err := cmp.Or(behindErr, aheadErr); err != nil {
			return k, err
		} else if behind != ahead || ahead && was.name() != is.name() {
			k.inexact = append(k.inexact, i)
		}
	}
	return k, nil
}

// doubtInexactCopies has values clash in them as in emptied columns. If both sides have made such a copy, neither has the
// old column any more.
func (t *trio) doubtInexactCopies() {
	for _, sides := range [][2]*kinship{{&t.byUs, &t.byThem}, {&t.byThem, &t.byUs}} {
		own, other := sides[0], sides[1]
		for _, at := range own.inexact {
			if !slices.Contains(other.inexact, slices.Index(other.sources, own.sources[at])) && !slices.Contains(own.emptied, at) {
				own.emptied = append(own.emptied, at)
			}
		}
	}
}

// isGained takes a position in the side.
func (k *kinship) isGained(at int) bool {
	return k.sources[at] < 0 || slices.Contains(k.replaced, at) || slices.Contains(k.inexact, at)
}

// findUnplaced lists the base's columns that the side has lost, if it has gained any other than their guessed successors.
func (k *kinship) findUnplaced() {
	for source := range k.baseColumns {
		if at := slices.Index(k.sources, source); at >= 0 && !k.isGained(at) || slices.Contains(k.stated, source) {
			continue
		}
		for at := range k.sources {
			if k.isGained(at) && k.sources[at] != source && !slices.Contains(k.unplaced, source) {
				k.unplaced = append(k.unplaced, source)
			}
		}
	}
}

// possibleHomes lists the columns of ours in which the values of an unplaced column may live on.
func (r *rowMerger) possibleHomes() []int {
	l := r.ours.Layout
	return slices.DeleteFunc(table.AllColumns(l), func(at int) bool { return !r.byUs.isGained(at) || l.Columns[at].Generated })
}

// refuseUnplaced takes a change of theirs, in the layout of the base. A new row's NULL is a value too where a default
// would take its place, and so is a formula's result where a plain column may have stored it.
func (r *rowMerger) refuseUnplaced(ctx *sql.Context, base, theirs layout.Row) error {
	if err := r.refuseMissedBackfill(ctx, base, theirs); err != nil || len(r.byUs.unplaced) == 0 || !theirs.Exists() {
		return err
	}
	homes := r.possibleHomes()
	wouldFillNull := slices.ContainsFunc(homes, func(at int) bool {
		home := &r.ours.Layout.Columns[at]
		return home.Nullable && startOf(home) != nullDefault
	})
	for _, at := range r.byUs.unplaced {
		column := &r.theirs.Layout.Columns[at]
		switch {
		case column.SystemHidden || column.Generated && len(homes) == 0:
		case base.Exists():
			if kept, err := r.keepsValue(ctx, at, base, theirs); err != nil || !kept {
				return cmp.Or(err, error(lostValueClash(column, r.advice[column.Tag])))
			}
		case column.Generated || wouldFillNull || theirs.At(column.Place) != nil:
			return lostValueClash(column, r.advice[column.Tag])
		}
	}
	return nil
}

// keepsValue takes an edit of theirs and a column, which may be virtual.
func (r *rowMerger) keepsValue(ctx *sql.Context, at int, base, theirs layout.Row) (bool, error) {
	coder := cmp.Or(r.coders[r.theirs.Layout], r.writer.Coder)
	if !r.theirs.Layout.Columns[at].Virtual {
		return coder.Same(ctx, at, base, theirs)
	}
	was, wasErr := coder.Decode(ctx, base)
	is, isErr := coder.Decode(ctx, theirs)
	if err := cmp.Or(wasErr, isErr); err != nil {
		return false, err
	}
	return coding.IsSameValue(ctx, was[at], is[at]), nil
}

func lostValueClash(column *layout.Column, advice string) rowClash {
	return rowClash("one side set " + column.Name + ", and the other dropped that column and may have put another in its place" + advice)
}
