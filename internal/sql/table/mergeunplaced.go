package table

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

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
	before         *contents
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
		isExact, err := d.start.holdsCopy(ctx, step.before, step.original, step.before.layout.Columns[step.copy].Tag)
		if err != nil || !isExact {
			return true, err
		}
	}
	return false, nil
}

// relateForMerge also finds the inexact copies, for which it may read the whole table. Namesakes that each way has
// copied so are one new column, like any that both have gained.
func (l *Lineage) relateForMerge(ctx *sql.Context, store Store, base, side named) (kinship, error) {
	k, err := l.relate(ctx, store, base, side)
	if err != nil {
		return k, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	for i, source := range k.sources {
		if source < 0 || slices.Contains(k.replaced, i) || side.layout.Columns[i].Generated {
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

// refuseUnplaced takes a new row of theirs, which has the layout of the base.
func (r *rowMerger) refuseUnplaced(theirs layout.Row) error {
	for _, at := range r.byUs.unplaced {
		if column := &r.theirs.layout.Columns[at]; !column.Generated && theirs.At(column.Place) != nil {
			return r.lostValueClash(column)
		}
	}
	return nil
}

func (r *rowMerger) lostValueClash(column *layout.Column) rowClash {
	return rowClash("one side set " + column.Name + ", and the other dropped that column and may have put another in its place" +
		r.advice[column.Tag])
}
