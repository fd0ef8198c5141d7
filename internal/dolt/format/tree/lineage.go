package tree

import (
	"bytes"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ancestor is an old node that an Editor has opened, and the way by which it came there.
type ancestor struct {
	node *Node
	// A root has no parent, and its address is not known.
	parent *ancestor
	place  int
}

func (a *ancestor) addr() chunk.Addr { return chunk.Addr(a.parent.node.values.at(a.place)) }

// trail has the ancestors on one path through an old tree, from the root down.
type trail []*ancestor

// to returns the one at a depth of the path. Each frame above that has passed the entry which leads there.
func (t *trail) to(depth int, path func(depth int) frame) *ancestor {
	node := path(depth).node
	if depth < len(*t) && (*t)[depth].node == node {
		return (*t)[depth]
	}
	a := &ancestor{node: node}
	if depth > 0 {
		a.parent, a.place = t.to(depth-1, path), path(depth-1).index-1
	}
	*t = append((*t)[:depth], a)
	return a
}

// heritage gathers the chunk.Lineage of an open node.
type heritage struct {
	ancestors []*ancestor
	runs      []chunk.Run
	// isFromRoot is set if an ancestor cannot be named.
	isFromRoot bool
}

func (h *heritage) reset() {
	clear(h.ancestors)
	*h = heritage{ancestors: h.ancestors[:0], runs: h.runs[:0]}
}

// inherit notes that the node's next entries are those of an ancestor. It does nothing if that is nil.
func (o *openNode) inherit(from *ancestor, first, count int, isRevised bool) {
	if from == nil {
		return
	} else if from.parent == nil {
		o.isFromRoot = true
		return
	}
	if !slices.Contains(o.ancestors, from) {
		o.ancestors = append(o.ancestors, from)
	}
	o.runs = chunk.AppendRun(o.runs, chunk.Run{
		Source: from.addr(), From: uint16(first), At: uint16(o.count), Count: uint16(count), IsRevised: isRevised,
	})
}

// adopt notes that a finished node will be the next entry. It takes the place of any ancestor with its last key.
func (o *openNode) adopt(child *openNode) {
	var replaced *ancestor
	for _, a := range child.ancestors {
		if !slices.Contains(o.ancestors, a.parent) {
			o.inherit(a.parent, 0, 0, false)
		}
		if replaced == nil && bytes.Equal(a.parent.node.keys.at(a.place), child.lastKey) {
			replaced = a
		}
	}
	if replaced != nil {
		o.inherit(replaced.parent, replaced.place, 1, true)
	}
}

// lineage returns nil if it is not known.
func (o *openNode) lineage() *chunk.Lineage {
	if o.isFromRoot {
		return nil
	}
	return &chunk.Lineage{
		Level: o.raw.Level, HasChildren: o.raw.Level > 0 || len(o.raw.ValueAddrs) > 0, Runs: slices.Clone(o.runs),
	}
}
