package pushcheck

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

// step leads from one root value to another.
type step struct{ from, to chunk.Addr }

// edit names what a step changes, and the state in which it found that. It leaves out the new value, so that it is the
// same edit after others have changed that value again. Tables and columns go by the names that they have at the end.
type edit struct {
	kind                    editKind
	table, row, column, was string
}

// vague stands for an edit of any row, where a later schema spells keys or values otherwise.
func (e edit) vague() edit { return edit{kind: e.kind, table: e.table, column: e.column} }

type editKind int

const (
	addsRow editKind = iota
	deletesRow
	setsCell
	// changesRows stands for all three, where a table without a key may show one as another.
	changesRows
	addsDefinition
	dropsDefinition
)

// maxHeldEdits bounds memory. A step with more is compared in several passes.
const maxHeldEdits = 1 << 20

// haveCommonEdit reports whether last repeats an edit of some earlier steps on the way to its end.
func (p push) haveCommonEdit(ctx context.Context, earlier []step, last step) (bool, error) {
	seed, held := maphash.MakeSeed(), make(map[uint64]bool)
	isHeld := func(e edit) bool { return held[maphash.Comparable(seed, e)] }
	search := func() (bool, error) {
		defer clear(held)
		for e, err := range p.edits(ctx, last, last.to) {
			if err != nil || isHeld(e) || e.kind < changesRows && (isHeld(e.vague()) || isHeld(edit{kind: changesRows, table: e.table})) {
				return err == nil, err
			}
		}
		return false, nil
	}
	for _, s := range earlier {
		for e, err := range p.edits(ctx, s, last.to) {
			if err != nil {
				return false, err
			}
			if held[maphash.Comparable(seed, e)] = true; len(held) == maxHeldEdits {
				if found, err := search(); found || err != nil {
					return found, err
				}
			}
		}
	}
	return search()
}

// edits yields those of a step, in the names of a later root value.
func (p push) edits(ctx context.Context, s step, end chunk.Addr) iter.Seq2[edit, error] {
	return func(yield func(edit, error) bool) {
		ctx := sql.NewContext(ctx)
		yieldAll := func(name string, edits []edit, err error) bool {
			if err != nil {
				yield(edit{}, err)
				return false
			}
			for _, e := range edits {
				if e.table = name; !yield(e, nil) {
					return false
				}
			}
			return true
		}
		diffs, err := merge.DiffTables(ctx, p.store, s.from, s.to, nil)
		since, sinceErr := merge.DiffTables(ctx, p.store, s.to, end, nil)
		before, beforeErr := p.databaseParts(ctx, s.from)
		after, afterErr := p.databaseParts(ctx, s.to)
		if !yieldAll("", definitionEdits(before, after), cmp.Or(err, sinceErr, beforeErr, afterErr)) {
			return
		}
		for _, diff := range diffs {
			diff.ExcusesFormulas = true
			for _, later := range laterVersions(diff, since) {
				if !yieldAll(later.Name, definitionEdits(tableParts(diff.From, later), tableParts(diff.To, later)), nil) {
					return
				}
				for row, err := range diff.Rows(ctx, tree.Progress{}) {
					var edits []edit
					if err == nil {
						edits, err = rowEdits(ctx, diff, row, later.Layout)
					}
					if !yieldAll(later.Name, edits, err) {
						return
					}
				}
			}
		}
	}
}

// laterVersions lists the tables that the one of a diff may have become.
func laterVersions(diff *merge.Diff, since []*merge.Diff) (versions []merge.DiffSide) {
	if diff.To.Layout == nil {
		return []merge.DiffSide{diff.From}
	}
	hadTag := func(c layout.Column) bool { return diff.To.Layout.ColumnByTag(c.Tag) >= 0 }
	for _, d := range since {
		if d.To.Layout != nil && (d.To.Name == diff.To.Name || slices.ContainsFunc(d.To.Layout.Columns, hadTag)) {
			versions = append(versions, d.To)
		}
	}
	if !slices.ContainsFunc(since, func(d *merge.Diff) bool { return d.From.Name == diff.To.Name }) {
		versions = append(versions, diff.To)
	}
	return versions
}

// laterColumn is c itself if a later layout lacks it.
func laterColumn(c layout.Column, later *layout.Layout) layout.Column {
	if at := later.ColumnByTag(c.Tag); at >= 0 {
		return later.Columns[at]
	}
	return c
}

// keyOf describes what tells the rows of a layout apart.
func keyOf(l, later *layout.Layout) (key []string) {
	for _, c := range l.Columns {
		if l.Keyless || c.Place.InKey {
			key = append(key, laterColumn(c, later).Name, c.SQLType)
		}
	}
	return key
}

func rowEdits(ctx *sql.Context, diff *merge.Diff, row merge.RowDiff, later *layout.Layout) (edits []edit, failure error) {
	keyer := scalar.KeyerOfSchema(sql.Schema{{Type: types.LongBlob}})
	spell := func(value any) string {
		key, err := keyer.Of(ctx, sql.Row{value})
		failure = cmp.Or(failure, err)
		return string(key)
	}
	identify := func(l *layout.Layout, values sql.Row) string {
		var key strings.Builder
		for i, c := range l.Columns {
			if l.Keyless || c.Place.InKey {
				key.WriteString(spell(values[i]))
			}
		}
		return key.String()
	}
	from, to := diff.From.Layout, diff.To.Layout
	keyed := from
	switch {
	case row.Before == nil:
		edits, keyed = []edit{{kind: addsRow, row: identify(to, row.After)}}, to
	case row.After == nil:
		edits = []edit{{kind: deletesRow, row: identify(from, row.Before)}}
	default:
		key := identify(from, row.Before)
		for i, c := range from.Columns {
			if was, at := spell(row.Before[i]), to.ColumnByName(laterColumn(c, to).Name); at >= 0 && was != spell(row.After[at]) {
				last := laterColumn(to.Columns[at], later)
				e := edit{kind: setsCell, row: key, column: last.Name, was: was}
				if edits = append(edits, e); last.SQLType != c.SQLType {
					edits = append(edits, e.vague())
				}
			}
		}
	}
	if slices.Equal(keyOf(keyed, later), keyOf(later, later)) {
		return edits, failure
	} else if keyed.Keyless != later.Keyless {
		return append(edits, edit{kind: changesRows}), failure
	}
	for _, e := range edits {
		edits = append(edits, e.vague())
	}
	return edits, failure
}
