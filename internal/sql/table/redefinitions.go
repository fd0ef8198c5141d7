package table

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// What a write means depends on more than the rows and the schema that a replay compares: on which table had the name,
// and on the foreign keys that acted.

// UsedTables lists those that a transaction has changed between two root values, and those of its footprint.
func (f Footprint) UsedTables(ctx context.Context, store Store, base, edited chunk.Addr) ([]string, error) {
	was, _, err := changedContents(ctx, store, base, edited)
	return slices.AppendSeq(slices.Sorted(maps.Keys(was)), maps.Keys(f)), err
}

// WithChangedForeignKeys lists the tables at both ends of the keys that differ between two root values. The names may be
// in any letter case.
func WithChangedForeignKeys(ctx *sql.Context, store Store, from, to chunk.Addr) (names []string, _ error) {
	before, after, err := openBoth(ctx, store, from, to)
	if err != nil || before.foreignKeys == after.foreignKeys {
		return nil, err
	}
	was, wasErr := before.loadForeignKeys(ctx, before.foreignKeys)
	is, isErr := after.loadForeignKeys(ctx, after.foreignKeys)
	for _, key := range slices.Concat(was, is) {
		if !hasForeignKey(was, key) || !hasForeignKey(is, key) {
			names = append(names, key.Child.Table, key.Parent.Table)
		}
	}
	return names, cmp.Or(wasErr, isErr)
}

// Redefined lists the names that one commit, between two root values, has given another table or another schema.
func Redefined(ctx context.Context, store Store, from, to chunk.Addr) (names []string, _ error) {
	was, is, err := changedContents(ctx, store, from, to)
	delete(was, fragmentTable) // which comes and goes with its rows
	for name, old := range was {
		if is[name] == nil || is[name].layout.ID != old.layout.ID {
			names = append(names, name)
		}
		for other, later := range is {
			if other != name && old.count > 0 && later.count == old.count && rowsIn(later) == rowsIn(old) {
				names = append(names, name, other)
			}
		}
	}
	return names, err
}

// ProtectSchema puts a table into the footprint, without any of its rows.
func (t *Table) ProtectSchema() {
	none := []byte{0}
	t.root.protection.add(t.name, layout.PrimaryName, KeyRange{Low: none, High: none})
}

// ProtectViews puts the definitions of all views into the footprint.
func (r *Root) ProtectViews() { r.protection.addTable(fragmentTable) }
