package merge

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// What a write means depends on more than the rows and the schema that a replay compares: on which table had the name,
// and on the foreign keys that acted.

// UsedTables lists those that a transaction has changed between two root values, and those of its footprint.
func UsedTables(ctx context.Context, f table.Footprint, store table.Store, base, edited chunk.Addr) ([]string, error) {
	was, _, err := changedContents(ctx, store, base, edited)
	return slices.AppendSeq(slices.Sorted(maps.Keys(was)), maps.Keys(f)), err
}

// WithChangedForeignKeys lists the tables at both ends of the keys that differ between two root values. The names may be
// in any letter case.
func WithChangedForeignKeys(ctx *sql.Context, store table.Store, from, to chunk.Addr) (names []string, _ error) {
	before, after, err := table.OpenBoth(ctx, store, from, to)
	if err != nil || before.ForeignKeys == after.ForeignKeys {
		return nil, err
	}
	was, wasErr := before.LoadForeignKeys(ctx, before.ForeignKeys)
	is, isErr := after.LoadForeignKeys(ctx, after.ForeignKeys)
	for _, key := range slices.Concat(was, is) {
		if !table.HasForeignKey(was, key) || !table.HasForeignKey(is, key) {
			names = append(names, key.Child.Table, key.Parent.Table)
		}
	}
	return names, cmp.Or(wasErr, isErr)
}

// Redefined lists the names that one commit, between two root values, has given another table or another schema.
func Redefined(ctx context.Context, store table.Store, from, to chunk.Addr) (names []string, _ error) {
	was, is, err := changedContents(ctx, store, from, to)
	delete(was, table.FragmentTable) // which comes and goes with its rows
	for name, old := range was {
		if is[name] == nil || is[name].Layout.ID != old.Layout.ID {
			names = append(names, name)
		}
		for other, later := range is {
			if other != name && old.Count > 0 && later.Count == old.Count && rowsIn(later) == rowsIn(old) {
				names = append(names, name, other)
			}
		}
	}
	return names, err
}
