package tree

import (
	"bytes"
	"context"
	"encoding/binary"
	"slices"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Graft is Merge for the common case of small changes, at a fraction of its cost: no leaf was changed by both sides, and
// each node that was has kept its keys. Where a node ends depends on nothing else, so such a node needs only other
// addresses and counts. In any other case it returns nil. The root is not stored.
func Graft(ctx context.Context, out chunk.Putter, base, ours, theirs Tree) (*Node, error) {
	if ours.Layout.doubt != nil {
		return nil, nil
	}
	g := grafter{out: out, sources: [...]Source{base.Source, ours.Source, theirs.Source}}
	g.written.cache = ours.Source.Cache
	return g.join(ctx, [...]*Node{base.Root, ours.Root, theirs.Root})
}

// grafter has base, ours and theirs in that order.
type grafter struct {
	out     chunk.Putter
	sources [3]Source
	written closedNodes
}

func (g *grafter) join(ctx context.Context, nodes [3]*Node) (*Node, error) {
	base, ours, theirs := nodes[0], nodes[1], nodes[2]
	if base.level == 0 || !base.hasKeysOf(ours) || !base.hasKeysOf(theirs) {
		return nil, nil
	}
	var scions []scion
	for i := range base.count {
		old, taken := (*chunk.Addr)(base.values.at(i)), (*chunk.Addr)(theirs.values.at(i))
		if old.Equal(taken) {
			continue
		}
		s := scion{place: i, addr: *taken, under: ours.under(i) + theirs.under(i) - base.under(i)}
		if !old.Equal((*chunk.Addr)(ours.values.at(i))) {
			var err error
			if s.addr, err = g.joinChildren(ctx, nodes, i); s.addr.IsZero() || err != nil {
				return nil, err
			}
		}
		scions = append(scions, s)
	}
	return ours.with(scions)
}

// joinChildren stores the result, or returns zero.
func (g *grafter) joinChildren(ctx context.Context, nodes [3]*Node, place int) (_ chunk.Addr, err error) {
	for side, parent := range nodes {
		if parent.level == 1 {
			return chunk.Addr{}, nil
		} else if nodes[side], err = g.sources[side].child(ctx, parent, place); err != nil {
			return chunk.Addr{}, err
		}
	}
	joined, err := g.join(ctx, nodes)
	if joined == nil {
		return chunk.Addr{}, err
	}
	made := chunk.Chunk{Addr: serial.Format{}.Hash(joined.data), Data: joined.data}
	return made.Addr, g.written.put(ctx, g.out, made)
}

func (n *Node) hasKeysOf(other *Node) bool {
	return n.kind == other.kind && n.level == other.level &&
		bytes.Equal(n.keys.data, other.keys.data) && bytes.Equal(n.keys.offsets, other.keys.offsets)
}

// scion is a child that takes the place of another.
type scion struct {
	place int
	addr  chunk.Addr
	under uint64
}

// with returns an inner node that has some other children, which come in the order of their places.
func (n *Node) with(scions []scion) (*Node, error) {
	o := newOpenNode(n.kind, n.level)
	defer nodePool.Put(o)
	o.raw.Values = append(o.raw.Values, n.values.data...)
	o.raw.Counts = slices.Grow(o.raw.Counts, 2*n.count)
	var last uint64
	for i := range n.count {
		under := n.under(i)
		if len(scions) > 0 && scions[0].place == i {
			copy(o.raw.Values[i*chunk.AddrSize:], scions[0].addr[:])
			under, scions = scions[0].under, scions[1:]
		}
		o.raw.Counts, o.raw.Total, last = binary.AppendVarint(o.raw.Counts, int64(under-last)), o.raw.Total+under, under
	}
	raw := o.raw
	raw.Keys, raw.KeyOffsets = n.keys.data, n.keys.offsets
	return ParseNode(raw.Encode())
}
