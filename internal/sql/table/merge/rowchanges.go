package merge

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// RowChanges has the differences between versions of tables, where those are few. Finding them is a quarter of the work
// of a small merge, and can be done before the other side is known.
type RowChanges map[versions][]tree.Difference

// versions are the addresses of a table before and after a change.
type versions struct{ from, to chunk.Addr }

// fewDifferences are merged without asking whether the other side has fewer.
const fewDifferences = 16

// AreFew reports whether they are all listed. A replay then costs the same however much the other side has changed.
func (listed RowChanges) AreFew() bool {
	for _, few := range listed {
		if few == nil {
			return false
		}
	}
	return true
}

// ListRowChanges compares two root values.
func ListRowChanges(ctx context.Context, store table.Store, base, changed chunk.Addr) (RowChanges, error) {
	before, err := table.Open(ctx, store, base)
	if err != nil {
		return nil, err
	}
	after, err := table.Open(ctx, store, changed)
	if err != nil {
		return nil, err
	}
	listed := RowChanges{}
	for table, err := range tree.Diff(ctx, before.TablesOf(before.Base), after.TablesOf(after.Base)) {
		if err != nil {
			return nil, err
		}
		from, err := before.Get(ctx, string(table.Key()))
		if err != nil {
			return nil, err
		}
		to, err := after.Get(ctx, string(table.Key()))
		if err != nil {
			return nil, err
		}
		if from == nil || to == nil || from.Layout.ID != to.Layout.ID {
			continue
		}
		differ, err := after.Differ(ctx, from, to)
		if err != nil {
			return nil, err
		}
		if listed[versions{from.Addr, to.Addr}], err = listFew(ctx, differ); err != nil {
			return nil, err
		}
	}
	return listed, nil
}

// listFew returns nil if there are more than a few differences.
func listFew(ctx context.Context, differ *tree.Differ) ([]tree.Difference, error) {
	few := make([]tree.Difference, 0, 1)
	for len(few) <= fewDifferences {
		difference, found, err := differ.Next(ctx)
		if !found {
			return few, err
		}
		few = append(few, difference)
	}
	return nil, nil
}
