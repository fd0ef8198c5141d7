package pushcheck

import (
	"cmp"
	"context"
	"hash/maphash"
	"iter"
	"maps"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// step leads from one root value to another.
type step struct{ from, to chunk.Addr }

// edit names what a step changes, and the state in which it found that. It leaves out the new value, so that it is the
// same edit after others have changed that value again.
type edit struct {
	kind                    editKind
	table, row, column, was string
}

type editKind int

const (
	addsRow editKind = iota
	deletesRow
	setsCell
	addsDefinition
	dropsDefinition
)

// maxHeldEdits bounds memory. A step with more is compared in several passes.
const maxHeldEdits = 1 << 20

func (p push) haveCommonEdit(ctx context.Context, a, b step) (bool, error) {
	seed, held := maphash.MakeSeed(), make(map[uint64]struct{})
	search := func() (bool, error) {
		defer clear(held)
		for e, err := range p.edits(ctx, b) {
			if _, found := held[maphash.Comparable(seed, e)]; found || err != nil {
				return err == nil, err
			}
		}
		return false, nil
	}
	for e, err := range p.edits(ctx, a) {
		if err != nil {
			return false, err
		}
		if held[maphash.Comparable(seed, e)] = struct{}{}; len(held) == maxHeldEdits {
			if found, err := search(); found || err != nil {
				return found, err
			}
		}
	}
	return search()
}

func (p push) edits(ctx context.Context, s step) iter.Seq2[edit, error] {
	return func(yield func(edit, error) bool) {
		ctx := sql.NewContext(ctx)
		for name, err := range table.ChangedTables(ctx, p.store, s.from, s.to) {
			yieldAll := func(edits []edit, err error) bool {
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
			var diff *table.Diff
			if err == nil {
				diff, err = table.DiffTable(ctx, p.store, s.from, s.to, name, name)
			}
			if !yieldAll(nil, err) || !yieldAll(definitionEdits(diff), nil) {
				return
			}
			diff.ExcusesFormulas = true
			for row, err := range diff.Rows(ctx, tree.Progress{}) {
				if !yieldAll(nil, err) || !yieldAll(rowEdits(ctx, diff, row)) {
					return
				}
			}
		}
	}
}

func definitionEdits(diff *table.Diff) (edits []edit) {
	before, after := definitionsIn(diff.From.Layout), definitionsIn(diff.To.Layout)
	for part := range before {
		if !after[part] {
			edits = append(edits, edit{kind: dropsDefinition, was: part})
		}
	}
	for part := range after {
		if !before[part] {
			edits = append(edits, edit{kind: addsDefinition, was: part})
		}
	}
	return edits
}

func definitionsIn(l *layout.Layout) map[string]bool {
	if l == nil {
		return nil
	}
	parts := make(map[string]bool)
	for _, c := range l.Columns {
		parts["column "+c.Name], parts["type "+c.Name+" "+c.SQLType] = true, true
		parts["default "+c.Name], parts["required "+c.Name] = c.Default != "", !c.Nullable
	}
	for _, index := range l.Indexes {
		parts["index "+index.Name] = true
	}
	for _, check := range l.Message.Checks {
		parts["check "+check.Name] = true
	}
	maps.DeleteFunc(parts, func(_ string, has bool) bool { return !has })
	return parts
}

func rowEdits(ctx *sql.Context, diff *table.Diff, row table.RowDiff) (edits []edit, failure error) {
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
	switch {
	case row.Before == nil:
		edits = []edit{{kind: addsRow, row: identify(to, row.After)}}
	case row.After == nil:
		edits = []edit{{kind: deletesRow, row: identify(from, row.Before)}}
	default:
		key := identify(from, row.Before)
		for i, c := range from.Columns {
			if was, at := spell(row.Before[i]), to.ColumnByName(c.Name); at >= 0 && was != spell(row.After[at]) {
				edits = append(edits, edit{kind: setsCell, row: key, column: c.Name, was: was})
			}
		}
	}
	return edits, failure
}
