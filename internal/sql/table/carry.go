package table

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Adopt makes the tables and foreign keys of another root value this Root's own edits. Nothing else may differ.
func (r *Root) Adopt(ctx context.Context, addr chunk.Addr) error {
	if err := r.makeWritable(); err != nil {
		return err
	}
	edited, err := r.store.Cache.root(ctx, r.storage.Source, addr)
	if err != nil {
		return err
	}
	if edited.foreignKeys != r.foreignKeys {
		r.foreignKeys, r.dirty = edited.foreignKeys, true
	}
	for difference, err := range tree.Diff(ctx, r.tablesOf(r.base), r.tablesOf(edited)) {
		if err != nil {
			return err
		}
		name := string(difference.To.Key)
		if name == "" {
			name = string(difference.From.Key)
		}
		table, err := r.getFrom(ctx, edited, name)
		if err != nil {
			return err
		}
		r.set(name, table)
	}
	return nil
}

// TableAddr identifies a table's schema and rows as they were when the Root was opened, or last flushed.
// It is zero if there was no table of exactly this name.
func (r *Root) TableAddr(ctx context.Context, name string) (chunk.Addr, error) {
	return r.tablesOf(r.base).Addr(ctx, name)
}
