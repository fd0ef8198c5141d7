// Package edits holds back the changes to a tree, so that they reach it sorted and in large batches: a transaction
// then rewrites each node about once, however many statements it has and in whatever order their keys come.
// Scattered edits that outgrow memory wait in temporary files, as in an external merge sort.
package edits

import (
	"context"
	"slices"
	"sync/atomic"
	"unique"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table/layout"
)

// Storage is where trees and blobs are read and written.
type Storage struct {
	Source tree.Source
	// Out is nil until something is to be written.
	Out chunk.ReadWriter
	// Files takes the edits that outgrow memory.
	Files *Files
	// Written counts the bytes of the edits and the blobs that have gone to Out. It is set together with that.
	Written *atomic.Int64
}

// ReadBlob implements layout.Blobs.
func (s *Storage) ReadBlob(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return tree.ReadBlob(ctx, s.Source.Chunks, addr)
}

// WriteBlob implements layout.Blobs.
func (s *Storage) WriteBlob(ctx context.Context, content []byte) (chunk.Addr, error) {
	s.Written.Add(int64(len(content)))
	return tree.WriteBlob(ctx, s.Out, content)
}

// Map is the entries of an index: a tree, and edits that are not in it yet. It is an immutable value, so a copy is a
// snapshot. The zero Map is empty.
type Map struct {
	// The tree's root is known as a node, or as the address of a stored one, or both.
	root *tree.Node
	addr chunk.Addr
	// audit is nil if the tree at addr needs none.
	audit Audit
	// sound says that the tree is known to agree with its table's rows, and to be sorted by an index of that DoubtedOrder.
	sound    bool
	sortedBy unique.Handle[string]
	// Between statements, each of the runs in memory is at least twice the size of the next, but for those of build.
	pending
	// build may be nil.
	build *build
	// unplain marks the Plain of each other key in the pending edits of a unique index. Later versions add to it.
	unplain keyMarks
}

// FromRoot returns the map whose root was embedded in another message.
func FromRoot(root *tree.Node) Map { return Map{root: root} }

// Audit is a check that a stored tree must pass before it is read or edited. It is safe for concurrent use.
type Audit interface {
	Run(ctx context.Context, storage *Storage, stored tree.Tree) error
	Passed() bool
}

// FromAddr returns the map whose root is stored at addr. The audit may be nil.
func FromAddr(addr chunk.Addr, audit Audit) Map { return Map{addr: addr, audit: audit} }

// StoredAt is FromAddr for the address that Store has given.
func (m Map) StoredAt(addr chunk.Addr, audit Audit) Map {
	return Map{addr: addr, audit: audit, sound: m.sound, sortedBy: m.sortedBy}
}

// StoredIn gives a settled map whose root a table embeds. Like StoredAt, it keeps nothing of the edits that made the tree.
func (m Map) StoredIn(root *tree.Node) Map {
	stored := m.StoredAt(m.addr, m.audit)
	stored.root = root
	return stored
}

// AsSound returns the map of a tree that needs no check, of its order or by an audit.
func (m Map) AsSound(index *layout.Index) Map {
	m.audit, m.sound, m.sortedBy = nil, true, index.DoubtedOrder()
	return m
}

// IsSound is true after AsSound, and of every tree that edits have made.
func (m Map) IsSound(index *layout.Index) bool { return m.sound && m.sortedBy == index.DoubtedOrder() }

// AwaitsAudit is false for a tree that needs none, has passed it, or was made by edits to such a tree.
func (m Map) AwaitsAudit() bool { return m.audit != nil && !m.audit.Passed() }

// StoredRoot gives the bytes of the root that the map was made from, or nil if it was made from an address.
func (m Map) StoredRoot() []byte {
	if m.root == nil {
		return nil
	}
	return m.root.Bytes()
}

// Pending is how many bytes of memory the map's edits take. It is zero only if the tree has them all.
func (m Map) Pending() int { return m.memory() }

// Edits counts the pending ones, with any that later ones override.
func (m Map) Edits() int { return m.count() }

// Tree opens the tree, which lacks any pending edits. Only a scan may use it as it is: see Sorted.
func (m Map) Tree(ctx context.Context, storage *Storage, index *layout.Index) (tree.Tree, error) {
	shape := index.TreeLayout(storage)
	if m.IsSound(index) {
		shape = shape.Doubting(nil)
	}
	if m.root != nil {
		return tree.Tree{Source: storage.Source, Layout: shape, Root: m.root}, nil
	}
	t, err := storage.Source.Load(ctx, shape, m.addr)
	if err != nil || !m.AwaitsAudit() {
		return t, err
	}
	return t, m.audit.Run(ctx, storage, t)
}

// Unchecked is Tree without the audit, for whoever checks the tree itself.
func (m Map) Unchecked(ctx context.Context, storage *Storage, index *layout.Index) (tree.Tree, error) {
	m.audit = nil
	return m.Tree(ctx, storage, index)
}

// Sorted is Tree for a search or an edit, since another release of Dolt may have ordered it otherwise.
func (m Map) Sorted(ctx context.Context, storage *Storage, index *layout.Index) (tree.Tree, error) {
	t, err := m.Tree(ctx, storage, index)
	if err != nil {
		return t, err
	}
	return t.Sorted(ctx)
}

// Settle returns the same entries with no pending edits.
func (m Map) Settle(ctx context.Context, storage *Storage, index *layout.Index) (Map, error) {
	if m.isEmpty() {
		return m, nil
	}
	storage.Written.Add(m.size())
	m, err := m.withBuilt(ctx, storage.Out)
	if err != nil || m.isEmpty() {
		return m, err
	}
	return m.settleRest(ctx, storage, index)
}

// mostCachedBytes is where edits count as an import, whose nodes would push those of all queries out of the cache.
const mostCachedBytes = 8 << 20

// settleRest cuts many edits into parts, applies each to the old tree on a spare core, and splices the results.
func (m Map) settleRest(ctx context.Context, storage *Storage, index *layout.Index) (Map, error) {
	old, err := m.Sorted(ctx, storage, index)
	if err == nil {
		err = old.MakeEditable(ctx, storage.Out)
	}
	if err != nil {
		return Map{}, err
	}
	bounds := m.cut(tree.PartsFor(m.count()))
	parts, seams := make([]tree.Tree, len(bounds)-1), make([][]byte, len(bounds)-1)
	err = parallel.EachInBulk(len(parts), func(i int) (err error) {
		editor := old.Edit(storage.Out)
		if len(m.spilled) > 0 || m.unspilled() > mostCachedBytes {
			editor.InBulk()
		}
		parts[i], seams[i], err = m.apply(ctx, editor, bounds[i], bounds[i+1])
		return err
	})
	if err != nil {
		return Map{}, err
	}
	// Each part but the first has a seam, since its lower bound is the sort key of an edit.
	after, err := tree.Splice(ctx, storage.Out, parts, seams[1:])
	return FromRoot(after.Root).AsSound(index), err
}

// apply gives an editor the edits from low on and below high. It also returns the key of the first.
func (m Map) apply(ctx context.Context, editor *tree.Editor, low, high []byte) (_ tree.Tree, first []byte, _ error) {
	err := m.each(ctx, low, high, func(_ []byte, edit tree.Edit) error {
		if first == nil {
			first = slices.Clone(edit.Key)
		}
		if edit.Delete {
			return editor.Delete(ctx, edit.Key)
		}
		return editor.Put(ctx, edit.Key, edit.Value)
	})
	if err != nil {
		return tree.Tree{}, nil, err
	}
	after, err := editor.Finish(ctx)
	return after, first, err
}

// settlesCheaply reports whether the edits came in order, and lie close together in the tree. Settling them then
// rewrites little else, and the next ones are likely to fall elsewhere.
func (m Map) settlesCheaply(ctx context.Context, storage *Storage, index *layout.Index) (bool, error) {
	const mostEntriesAnEdit = 4
	if !m.cameInOrder() {
		return false, nil
	}
	t, err := m.Tree(ctx, storage, index)
	if err != nil {
		return false, err
	}
	oldest, newest := m.runs[0].edits(), m.runs[len(m.runs)-1].edits()
	first, err := t.SeekKey(ctx, oldest.edit(oldest.entries[0]).Key)
	if err != nil {
		return false, err
	}
	last, err := t.SeekKey(ctx, newest.edit(newest.entries[len(newest.entries)-1]).Key)
	if err != nil {
		return false, err
	}
	return last.Ordinal()-first.Ordinal() <= uint64(mostEntriesAnEdit*m.count()), nil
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
	return t.PutRoot(ctx, storage.Out)
}

// Find returns the entry of a unique index whose declared columns equal those of key, or the zero Row.
func (m Map) Find(ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple) (layout.Row, error) {
	if !m.isEmpty() {
		edit, found, err := m.find(index.Order[:identifying(index)].AppendSortKey(nil, key))
		if found || err != nil {
			return rowAfter(edit), err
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

func (m Map) findSettled(
	ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple,
) (entry layout.Row, err error) {
	if index.Primary {
		t, err := m.Sorted(ctx, storage, index)
		if err == nil {
			entry.Key, entry.Value, _, err = t.Find(ctx, key)
		}
		return entry, err
	}
	if entry, err = m.seekSettled(ctx, storage, index, key, identifying(index)); !entry.Exists() {
		return entry, err
	}
	if order, err := index.CompareLeading(ctx, storage, identifying(index), entry.Key, key); order != 0 || err != nil {
		return layout.Row{}, err
	}
	return entry, nil
}

// seekSettled gives the tree's first entry whose first count fields are not below those of key, or the zero Row.
func (m Map) seekSettled(
	ctx context.Context, storage *Storage, index *layout.Index, key tuple.Tuple, count int,
) (layout.Row, error) {
	t, err := m.Sorted(ctx, storage, index)
	if err != nil {
		return layout.Row{}, err
	}
	cursor, err := t.Seek(ctx, func(stored []byte) (bool, error) {
		order, err := index.CompareLeading(ctx, storage, count, stored, key)
		return order >= 0, err
	})
	if err != nil || !cursor.Valid() {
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

// with returns the map with one more run.
func (m Map) with(next *run) Map {
	runs, kept := slices.Clone(m.runs), m.keptApart()
	if kept == 0 {
		m.build = nil
	}
	for len(runs) > kept && runs[len(runs)-1].size < 2*next.size {
		next, runs = newRun(merge(runs[len(runs)-1].edits(), next.edits())), runs[:len(runs)-1]
	}
	m.runs = append(runs, next)
	return m
}

// keptApart counts the oldest runs that are not merged with later ones.
func (m Map) keptApart() int {
	if !m.mayBuildAhead() {
		return 0
	}
	return m.builtAhead()
}
