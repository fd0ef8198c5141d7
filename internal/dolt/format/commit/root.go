package commit

import (
	"context"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Root is the content of a commit.
type Root struct {
	// Tables maps names, in their own letter case, to DTBL messages: see Tree.Addr and Tree.SetAddrs.
	Tables tree.Tree
	// ForeignKeys is the address of a DFKC message, or zero.
	ForeignKeys chunk.Addr
	Collation   uint16
}

// LoadRoot reads a root value, and refuses one of a newer feature version.
func LoadRoot(ctx context.Context, source tree.Source, addr chunk.Addr) (*Root, error) {
	value, err := load(ctx, source, addr, serial.DecodeRootValue)
	if err != nil {
		return nil, err
	}
	tables, err := source.Embedded(tree.Addresses(), value.Tables)
	if err != nil {
		return nil, err
	}
	return &Root{Tables: tables, ForeignKeys: value.ForeignKeys, Collation: value.Collation}, nil
}

// FindTable returns the address of the table with exactly this name in a commit, or zero.
func FindTable(ctx context.Context, source tree.Source, commit chunk.Addr, name string) (chunk.Addr, error) {
	addr, err := load(ctx, source, commit, serial.DecodeCommitRoot)
	if err != nil {
		return chunk.Addr{}, err
	}
	root, err := LoadRoot(ctx, source, addr)
	if err != nil {
		return chunk.Addr{}, err
	}
	return root.Tables.Addr(ctx, name)
}

// Write stores r.
func (r *Root) Write(ctx context.Context, out chunk.Putter) (chunk.Addr, error) {
	value := serial.RootValue{Tables: r.Tables.Root.Bytes(), ForeignKeys: r.ForeignKeys, Collation: r.Collation}
	return out.Put(ctx, value.Encode())
}

// LoadRefs opens the map from ref names to targets that a store root holds. The zero address is an empty store.
func LoadRefs(ctx context.Context, source tree.Source, storeRoot chunk.Addr) (tree.Tree, error) {
	if storeRoot.IsZero() {
		return source.Empty(tree.Addresses()), nil
	}
	refs, err := load(ctx, source.Chunks, storeRoot, serial.DecodeStoreRoot)
	if err != nil {
		return tree.Tree{}, err
	}
	return source.Embedded(tree.Addresses(), refs)
}
