package merge

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/sql/table/coding"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// A column of the base is lost to a side that has dropped it, whatever has taken its name or its values since. A value
// that the other side has added or changed there clashes. Rows are never searched for what became of it: only the user
// knows, and says so by a Pairing.

// lost lists the columns of the base that the side has lost, and of which no Pairing has spoken.
func (k *kinship) lost(base *layout.Layout) (lost []int) {
	if k.sources == nil {
		return nil
	}
	isSettled := make([]bool, len(base.Columns))
	for _, source := range k.sources {
		if source >= 0 {
			isSettled[source] = true
		}
	}
	for source, column := range base.Columns {
		if !isSettled[source] && !column.SystemHidden && !slices.Contains(k.stated, source) {
			lost = append(lost, source)
		}
	}
	return lost
}

// gained lists the columns of the side that are new, and take values.
func (k *kinship) gained(side *layout.Layout) (gained []int) {
	for at, source := range k.sources {
		if source < 0 && !side.Columns[at].Generated {
			gained = append(gained, at)
		}
	}
	return gained
}

// refuseNewKeys is for a side that has lost a column which tells rows apart.
func (t *trio) refuseNewKeys() error {
	l := t.base.Layout
	key := l.Primary.Declared
	if standIn := findStandIn(t.base, t.base, t.base); standIn != nil {
		key = l.Indexes[standIn[t.base]].Declared
	}
	for k := range t.sides {
		if at := slices.IndexFunc(key, func(source int) bool { return k.sources != nil && !slices.Contains(k.sources, source) }); at >= 0 {
			old := &l.Columns[key[at]]
			return schemaClash("one side dropped or replaced " + old.Name + ", which is in its primary key or stands in for one" + t.advice[old.Tag])
		}
	}
	return nil
}

// refuseLostValues takes some lost columns, and a change of theirs in the layout of the base. A new row's NULL is a value
// too where the default of a new column would take its place.
func (r *rowMerger) refuseLostValues(ctx *sql.Context, lost []int, base, theirs layout.Row) error {
	if len(lost) == 0 || !theirs.Exists() {
		return nil
	}
	wouldFillNull := slices.ContainsFunc(r.gained, func(at int) bool {
		home := &r.ours.Layout.Columns[at]
		return home.Nullable && startOf(home) != nullDefault
	})
	for _, at := range lost {
		column := &r.theirs.Layout.Columns[at]
		isSet := column.Virtual || wouldFillNull || theirs.At(column.Place) != nil
		if column.Generated && len(r.gained) == 0 { // so its results are not needed
			continue
		} else if base.Exists() {
			kept, err := r.keepsValue(ctx, at, base, theirs)
			if isSet = !kept; err != nil {
				return err
			}
		}
		if isSet {
			return rowClash("one side set " + column.Name + ", and the other dropped that column" + r.sequelOfDrop(column))
		}
	}
	return nil
}

// sequelOfDrop ends the text of a clash over a column that ours lacks.
func (r *rowMerger) sequelOfDrop(lost *layout.Column) string {
	if slices.Contains(r.gained, r.ours.Layout.ColumnByName(lost.Name)) {
		return " and added one of the same name, or gave it other types by steps that may change values" + r.advice[lost.Tag]
	}
	return " and may have put another in its place" + r.advice[lost.Tag]
}

// refuseHollowWin is refuseLostValues for a change that is to win. Its values cannot, if they may belong in a new column.
func (r *rowMerger) refuseHollowWin(ctx *sql.Context, base, theirs layout.Row) error {
	if r.winner() != Theirs || len(r.gained) == 0 {
		return nil
	}
	return r.refuseLostValues(ctx, r.lost, base, theirs)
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
