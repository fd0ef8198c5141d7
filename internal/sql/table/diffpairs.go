package table

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Name is the latest that the table has.
func (d *Diff) Name() string { return cmp.Or(d.To.Name, d.From.Name) }

// DiffTables compares all tables that differ, in the order of their names. A table that went and one that came are
// the same, renamed, if they share a column's tag.
func DiffTables(ctx context.Context, store Store, from, to chunk.Addr) ([]*Diff, error) {
	var diffs, dropped []*Diff
	open := func(ctx context.Context, name string) error {
		_, err := DiffTable(ctx, store, from, to, name, name)
		return err
	}
	for name, err := range chunk.Prefetching(ctx, store.Chunks, ChangedTables(ctx, store, from, to), open) {
		if err != nil {
			return nil, err
		}
		diff, err := DiffTable(ctx, store, from, to, name, name)
		if err != nil {
			return nil, err
		} else if diff.To.Layout == nil {
			dropped = append(dropped, diff)
		} else {
			diffs = append(diffs, diff)
		}
	}
	for _, gone := range dropped {
		if i := slices.IndexFunc(diffs, func(d *Diff) bool { return d.creates(gone.From.Layout) }); i >= 0 {
			diffs[i].From = gone.From
		} else {
			diffs = append(diffs, gone)
		}
	}
	slices.SortFunc(diffs, func(a, b *Diff) int { return cmp.Compare(a.Name(), b.Name()) })
	return diffs, nil
}

func (d *Diff) creates(like *layout.Layout) bool {
	return d.From.Layout == nil && shareTag(like, d.To.Layout)
}

// FindDiff compares the table that has a name, in any letter case, on either side.
func FindDiff(ctx context.Context, store Store, from, to chunk.Addr, name string) (*Diff, error) {
	before, after, err := openBoth(ctx, store, from, to)
	if err != nil {
		return nil, err
	}
	fromName, _, fromErr := before.find(ctx, name)
	toName, _, toErr := after.find(ctx, name)
	if err := cmp.Or(fromErr, toErr); err != nil {
		return nil, err
	} else if fromName != "" && toName != "" {
		return DiffTable(ctx, store, from, to, fromName, toName)
	}
	diffs, err := DiffTables(ctx, store, from, to)
	for _, d := range diffs {
		if strings.EqualFold(d.From.Name, name) || strings.EqualFold(d.To.Name, name) {
			return d, nil
		}
	}
	return nil, cmp.Or(err, error(sql.ErrTableNotFound.New(name)))
}
