// Package edits holds back the changes to a tree, so that they reach it sorted and in large batches: a transaction
// then rewrites each node about once, however many statements it has and in whatever order their keys come.
package edits

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/dolt/tuple"
	"github.com/relaychain/relaychain/internal/spare"
	"github.com/relaychain/relaychain/internal/sqldb/table/layout"
)

// Storage is where trees and blobs are read and written.
type Storage struct {
	Source tree.Source
	// Out is nil until something is to be written.
	Out chunk.ReadWriter
}

// ReadBlob implements layout.Blobs.
func (s *Storage) ReadBlob(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return tree.ReadBlob(ctx, s.Source.Chunks, addr)
}

// WriteBlob implements layout.Blobs.
func (s *Storage) WriteBlob(ctx context.Context, content []byte) (chunk.Addr, error) {
	return tree.WriteBlob(ctx, s.Out, content)
}

// Map is the entries of an index: a tree, and edits that are not in it yet. It is an immutable value, so a copy is a
// snapshot. The zero Map is empty.
type Map struct {
	// The tree's root is known as a node, or as the address of a stored one, or both.
	root *tree.Node
	addr chunk.Addr
	// runs are sorted, oldest first, and each is at least twice the size of the next.
	runs []*batch
}

// FromRoot returns the map whose root was embedded in another message.
func FromRoot(root *tree.Node) Map { return Map{root: root} }

// FromAddr returns the map whose root is stored at addr.
func FromAddr(addr chunk.Addr) Map { return Map{addr: addr} }

// Pending is how many bytes of edits the map holds in memory.
func (m Map) Pending() (size int) {
	for _, run := range m.runs {
		size += run.size()
	}
	return size
}

// Tree opens the tree, which lacks any pending edits.
func (m Map) Tree(ctx context.Context, storage *Storage, index *layout.Index) (tree.Tree, error) {
	if m.root != nil {
		return tree.Tree{Source: storage.Source, Layout: index.TreeLayout(storage), Root: m.root}, nil
	}
	return storage.Source.Load(ctx, index.TreeLayout(storage), m.addr)
}

// Settle returns the same entries with no pending edits.
func (m Map) Settle(ctx context.Context, storage *Storage, index *layout.Index) (Map, error) {
	return m.settle(ctx, storage, index, spare.Ways())
}

// settle works in at most so many parts at once.
func (m Map) settle(ctx context.Context, storage *Storage, index *layout.Index, ways int) (Map, error) {
	if len(m.runs) == 0 {
		return m, nil
	}
	all := m.runs[len(m.runs)-1]
	for _, older := range slices.Backward(m.runs[:len(m.runs)-1]) {
		all = merge(older, all)
	}
	before, err := m.Tree(ctx, storage, index)
	if err != nil {
		return Map{}, err
	}
	after, err := apply(ctx, storage.Out, before, all, ways)
	return Map{root: after.Root}, err
}

// apply cuts many edits into parts, applies each to the old tree on a spare core, and splices the results.
func apply(ctx context.Context, out chunk.ReadWriter, old tree.Tree, edits *batch, ways int) (tree.Tree, error) {
	const worthAPart = 128
	count := len(edits.entries)
	parts := make([]tree.Tree, max(min(count/worthAPart, ways), 1))
	var seams [][]byte
	for i := 1; i < len(parts); i++ {
		seams = append(seams, edits.edit(edits.entries[i*count/len(parts)]).Key)
	}
	err := spare.Each(len(parts), func(i int) (err error) {
		parts[i], err = old.Apply(ctx, out, func(yield func(tree.Edit, error) bool) {
			for _, e := range edits.entries[i*count/len(parts) : (i+1)*count/len(parts)] {
				if !yield(edits.edit(e), nil) {
					return
				}
			}
		})
		return err
	})
	if err != nil {
		return tree.Tree{}, err
	}
	return tree.Splice(ctx, out, parts, seams)
}

// Store returns the address of the root of a settled map, and writes it if need be.
func (m Map) Store(ctx context.Context, storage *Storage, index *layout.Index) (chunk.Addr, error) {
	if !m.addr.IsZero() {
		return m.addr, nil
	}
	t, err := m.Tree(ctx, storage, index)
	if err != nil {
		return chunk.Addr{}, err
	}
	return storage.Out.Put(ctx, t.Root.Bytes())
}

// Find returns the entry of a unique index whose declared columns equal those of key, or the zero Row.
func (m Map) Find(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (layout.Row, error) {
	fields := identifying(index)
	if len(m.runs) > 0 {
		if edit, found := m.findPending(index.Order[:fields].AppendSortKey(nil, key)); found {
			return rowAfter(edit), nil
		}
	}
	return m.findSettled(ctx, storage, index, key)
}

// identifying is how many leading fields of a unique index's keys tell its entries apart.
func identifying(index *layout.Index) int {
	if index.Primary {
		return len(index.Fields)
	}
	return len(index.Declared)
}

// findPending relies on uniqueness: the newest run that has any edit with the prefix also has the last word on it.
func (m Map) findPending(prefix []byte) (tree.Edit, bool) {
	for _, run := range slices.Backward(m.runs) {
		if edit, found := run.find(prefix); found {
			return edit, true
		}
	}
	return tree.Edit{}, false
}

func (m Map) findSettled(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (layout.Row, error) {
	t, err := m.Tree(ctx, storage, index)
	if err != nil {
		return layout.Row{}, err
	}
	if index.Primary {
		stored, value, found, err := t.Find(ctx, key)
		if !found {
			return layout.Row{}, err
		}
		return layout.Row{Key: stored, Value: value}, err
	}
	compare := func(stored []byte) (int, error) {
		return index.CompareLeading(ctx, storage, identifying(index), stored, key)
	}
	cursor, err := t.Seek(ctx, func(stored []byte) (bool, error) {
		order, err := compare(stored)
		return order >= 0, err
	})
	if err != nil || !cursor.Valid() {
		return layout.Row{}, err
	}
	if order, err := compare(cursor.Key()); order != 0 || err != nil {
		return layout.Row{}, err
	}
	return layout.Row{Key: cursor.Key(), Value: cursor.Value()}, nil
}

func rowAfter(edit tree.Edit) layout.Row {
	if edit.Delete {
		return layout.Row{}
	}
	return layout.Row{Key: edit.Key, Value: edit.Value}
}

// with returns the map with one more sorted run.
func (m Map) with(run *batch) Map {
	runs := slices.Clone(m.runs)
	for len(runs) > 0 && runs[len(runs)-1].size() < 2*run.size() {
		run, runs = merge(runs[len(runs)-1], run), runs[:len(runs)-1]
	}
	m.runs = append(runs, run)
	return m
}
