package tree

import (
	"context"
	"encoding/binary"
	"math/bits"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Cover is the nodes of one level of a tree. What was read under one of them is true of every tree that has it too.
type Cover struct {
	level uint8
	// nodes is a hash table that is at most half full. An address picks its own place, or else the next that is zero.
	nodes []chunk.Addr
}

// Cover returns the lowest level that has at most so many nodes, or else the root's children. A leaf has no cover.
func (t Tree) Cover(ctx context.Context, most int) (*Cover, error) {
	if t.Root.level == 0 {
		return &Cover{}, nil
	}
	level, parts := t.Root.level-1, childrenOf(t.Root)
	for ; level > 0; level-- {
		var below []subtree
		for i := 0; i < len(parts) && len(below) <= most; i++ {
			n, err := t.Source.child(ctx, parts[i].node, parts[i].index)
			if err != nil {
				return nil, err
			}
			below = append(below, childrenOf(n)...)
		}
		if len(below) > most {
			break
		}
		parts = below
	}
	c := &Cover{level, make([]chunk.Addr, 2<<bits.Len(uint(len(parts))))}
	for _, part := range parts {
		addr := part.addr()
		*c.placeOf(&addr) = addr
	}
	return c, nil
}

// Bytes is the size of the cover, which is zero for a leaf's.
func (c *Cover) Bytes() int { return chunk.AddrSize * len(c.nodes) }

// Has reports whether a node is among them. The cover must not be empty.
func (c *Cover) Has(node *chunk.Addr) bool { return wordsOf(c.placeOf(node)) != words{} }

func (c *Cover) placeOf(node *chunk.Addr) *chunk.Addr {
	sought := wordsOf(node)
	for i := sought.first; ; i++ {
		place := &c.nodes[i&uint64(len(c.nodes)-1)]
		if held := wordsOf(place); held == sought || held == (words{}) {
			return place
		}
	}
}

// words are an address in a form that is compared without a call.
type words struct {
	first, second uint64
	last          uint32
}

func wordsOf(a *chunk.Addr) words {
	return words{binary.LittleEndian.Uint64(a[:]), binary.LittleEndian.Uint64(a[8:]), binary.LittleEndian.Uint32(a[16:])}
}

// Covering returns the node of the tree's cover under which a key belongs.
func (t Tree) Covering(ctx context.Context, c *Cover, key []byte) (chunk.Addr, error) {
	for n := t.Root; ; {
		i, err := n.search(0, t.Layout.atLeast(ctx, key))
		if i = min(i, n.count-1); err != nil || n.level == c.level+1 {
			return subtree{n, i}.addr(), err
		}
		if n, err = t.Source.child(ctx, n, i); err != nil {
			return chunk.Addr{}, err
		}
	}
}

// Slot is where an entry lies, in any tree that has its leaf.
type Slot struct {
	// Leaf is zero for a root.
	Leaf         chunk.Addr
	Index, Count int
}

// Slot is that of the cursor's entry.
func (c *Cursor) Slot() Slot {
	slot := Slot{Index: c.leaf.index, Count: c.leaf.node.count}
	if len(c.path) > 1 {
		slot.Leaf = subtree(c.path[len(c.path)-2]).addr()
	}
	return slot
}

// Pass moves on by at least one entry, and at most to the first of the next leaf.
func (c *Cursor) Pass(ctx context.Context, entries int) error {
	c.leaf.index += entries - 1
	return c.Next(ctx)
}
