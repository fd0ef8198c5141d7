// Package tree reads and writes Dolt's prolly trees: sorted maps whose shape depends only on their entries,
// so that equal subtrees have equal addresses. Keys and values that it returns point into immutable nodes:
// they stay valid for ever, unless they were read through a Scratch, and callers must not change them.
package tree

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Compare orders two keys. It can fail, since a key may keep part of itself in a blob.
type Compare func(ctx context.Context, a, b []byte) (int, error)

// ValueAddrs appends the position in value of each non-zero address that it holds. An address that is left out
// is never replicated. Dolt's order is adaptive fields last to first, then plain address fields last to first.
type ValueAddrs func(dst []int, value []byte) []int

// Layout says what a tree holds.
type Layout struct {
	kind       serial.Kind
	compare    Compare
	valueAddrs ValueAddrs
	// number may be nil.
	number Number
	// doubt is nil if all writers of such trees agree on their order.
	doubt *Doubt
}

// Tuples is the layout of rows and indexes. valueAddrs may be nil if values hold no addresses.
func Tuples(compare Compare, valueAddrs ValueAddrs) Layout {
	return Layout{kind: serial.KindTupleMap, compare: compare, valueAddrs: valueAddrs}
}

// Addresses is the layout of a map from names, in byte order, to addresses.
func Addresses() Layout {
	return Layout{kind: serial.KindAddressMap, compare: func(_ context.Context, a, b []byte) (int, error) {
		return bytes.Compare(a, b), nil
	}}
}

// Closure is the layout of a set of commits: keys of serial.ClosureKeySize bytes, by height and address, and no values.
func Closure() Layout {
	return Layout{kind: serial.KindClosure, compare: func(_ context.Context, a, b []byte) (int, error) {
		return CompareClosureKeys(a, b), nil
	}}
}

// CompareClosureKeys is the order of a Closure.
func CompareClosureKeys(a, b []byte) int {
	return cmp.Or(cmp.Compare(binary.LittleEndian.Uint64(a), binary.LittleEndian.Uint64(b)),
		bytes.Compare(a[8:], b[8:]))
}

// Tree is an immutable sorted map. It is a small value, and safe for concurrent use.
type Tree struct {
	Source Source
	Layout Layout
	Root   *Node
}

// Empty returns a tree without entries.
func (s Source) Empty(layout Layout) Tree {
	empty := newOpenNode(layout.kind, 0)
	defer nodePool.Put(empty)
	root := &Node{kind: layout.kind, data: empty.encode()}
	return Tree{Source: s, Layout: layout, Root: root}
}

// Load opens the tree whose root is the chunk at addr. The zero address is the empty tree.
func (s Source) Load(ctx context.Context, layout Layout, addr chunk.Addr) (Tree, error) {
	if addr.IsZero() {
		return s.Empty(layout), nil
	}
	if root := s.Cache.get(addr, true); root != nil {
		return s.open(layout, root)
	}
	root, err := s.node(ctx, addr, false)
	if err != nil {
		return Tree{}, err
	}
	return s.open(layout, root)
}

// Embedded opens the tree whose root is held inside another message. No bytes are the empty tree.
func (s Source) Embedded(layout Layout, data []byte) (Tree, error) {
	if len(data) == 0 {
		return s.Empty(layout), nil
	}
	root, err := s.parse(data)
	if err != nil {
		return Tree{}, err
	}
	return s.open(layout, root)
}

func (s Source) open(layout Layout, root *Node) (Tree, error) {
	if root.kind != layout.kind {
		return Tree{}, fmt.Errorf("%w: found a %s tree in place of a %s", serial.ErrMalformed, root.kind, layout.kind)
	}
	return Tree{Source: s, Layout: layout, Root: root}, nil
}

// PutRoot stores the root as a chunk of its own. It goes into the cache too, since the next edit begins with it.
func (t Tree) PutRoot(ctx context.Context, out chunk.ReadWriter) (chunk.Addr, error) {
	addr, err := out.Put(ctx, t.Root.data)
	if err == nil && t.Source.Cache != nil && t.Source.Scratch == nil {
		t.Source.Cache.part(t.Root.level == 0).SetUsed(addr, t.Root)
	}
	return addr, err
}

// Count is the number of entries.
func (t Tree) Count() uint64 { return t.Root.before(t.Root.count) }

// Get returns the value at key.
func (t Tree) Get(ctx context.Context, key []byte) (value []byte, found bool, err error) {
	_, value, found, err = t.Find(ctx, key)
	return value, found, err
}

// Find is Get that also returns the key as stored, which under a collation may differ from the one asked for.
func (t Tree) Find(ctx context.Context, key []byte) (stored, value []byte, found bool, err error) {
	g := t.Layout.guesserFor(key)
	for n := t.Root; ; {
		i, isEqual, err := t.Layout.locate(ctx, &g, n, key)
		switch {
		case err != nil || i == n.count || n.level == 0 && !isEqual:
			return nil, nil, false, err
		case n.level == 0:
			return n.keys.at(i), n.values.at(i), true, nil
		}
		if n, err = t.searchChild(ctx, n, i); err != nil {
			return nil, nil, false, err
		}
	}
}

func (l *Layout) guesserFor(key []byte) guesser {
	if l.number == nil {
		return guesser{}
	}
	return guesser{number: l.number, goal: l.number(key)}
}

// locate gives the first entry of a node that is not less than key.
func (l *Layout) locate(ctx context.Context, g *guesser, n *Node, key []byte) (i int, isEqual bool, err error) {
	i, err = g.search(n, func(k []byte) (bool, error) {
		order, err := l.compare(ctx, k, key)
		isEqual = isEqual || order == 0
		return order >= 0, err
	})
	return i, isEqual, err
}

// Addr returns the address under name in a tree of Addresses, or zero.
func (t Tree) Addr(ctx context.Context, name string) (chunk.Addr, error) {
	var addr chunk.Addr
	value, _, err := t.Get(ctx, []byte(name))
	copy(addr[:], value)
	return addr, err
}

// wholeChild is child for a caller that will go through all of it.
func (s Source) wholeChild(ctx context.Context, parent *Node, i int) (*Node, error) {
	n, err := s.child(ctx, parent, i)
	if err == nil {
		chunk.Touch(n.data)
	}
	return n, err
}

// child loads the node under entry i. Since levels fall by one and counts add up, no walk can loop or lose its place.
func (s Source) child(ctx context.Context, parent *Node, i int) (*Node, error) {
	if parent.level == 1 {
		_ = turns.Step(ctx) // an ended context fails only the reads that miss the cache
	}
	addr := chunk.Addr(parent.values.at(i))
	n, err := s.node(ctx, addr, parent.level == 1)
	if err != nil {
		return nil, err
	}
	if !n.fitsUnder(parent, i) {
		return nil, fmt.Errorf("%w: node %s does not fit its parent", serial.ErrMalformed, addr)
	}
	return n, nil
}

func (n *Node) fitsUnder(parent *Node, i int) bool {
	return n.kind == parent.kind && n.level == parent.level-1 && n.before(n.count) == parent.under(i)
}
