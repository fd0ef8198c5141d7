package table

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Adopt makes the tables and foreign keys of another root value this Root's own edits. Nothing else may differ.
func (r *Root) Adopt(ctx context.Context, addr chunk.Addr) error {
	if err := r.MakeWritable(); err != nil {
		return err
	}
	edited, err := r.Store.Cache.RootValue(ctx, r.Storage.Source, addr)
	if err != nil {
		return err
	}
	if edited.ForeignKeys != r.ForeignKeys {
		r.ForeignKeys, r.IsDirty = edited.ForeignKeys, true
	}
	for difference, err := range tree.Diff(ctx, r.TablesOf(r.Base), r.TablesOf(edited)) {
		if err != nil {
			return err
		}
		name := string(difference.To.Key)
		if name == "" {
			name = string(difference.From.Key)
		}
		table, err := r.GetFrom(ctx, edited, name)
		if err != nil {
			return err
		}
		r.Set(name, table)
	}
	return nil
}

// TableAddr identifies a table's schema and rows as they were when the Root was opened, or last flushed.
// It is zero if there was no table of exactly this name.
func (r *Root) TableAddr(ctx context.Context, name string) (chunk.Addr, error) {
	return r.TablesOf(r.Base).Addr(ctx, name)
}
