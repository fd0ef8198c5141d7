package tree

import (
	"context"
	"crypto/subtle"
	"hash/maphash"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Measure says what counts of each entry.
type Measure struct {
	// ID is a hash, which measures share only if they give the same bytes.
	ID chunk.Addr
	// Of may reuse the memory of its last result.
	Of func(Entry) ([]byte, error)
}

var sumSeed = maphash.MakeSeed()

// Sum adds up a hash of the measure of each entry, modulo 2^64, so their order does not matter. Only the sums of one
// process can be compared. It needs a Cache, which keeps those of subtrees: a later version costs only what has changed.
func (t Tree) Sum(ctx context.Context, m Measure) (uint64, error) {
	return m.under(ctx, t.Source.Lasting(), t.Root)
}

func (m Measure) under(ctx context.Context, source Source, n *Node) (sum uint64, err error) {
	err = source.prefetchLeaves(ctx, n, func(i int) bool { return source.Cache.sums.under(n).Has(m.keyOf(n, i)) })
	for i := 0; i < n.count && err == nil; i++ {
		var part uint64
		part, err = m.at(ctx, source, n, i)
		sum += part
	}
	return sum, err
}

// at measures an entry of a leaf, or the subtree under that of an inner node.
func (m Measure) at(ctx context.Context, source Source, n *Node, i int) (uint64, error) {
	if n.level == 0 {
		measured, err := m.Of(Entry{n.keys.at(i), n.values.at(i)})
		return maphash.Bytes(sumSeed, measured), err
	}
	known := source.Cache.sums.under(n)
	if sum, found := known.Get(m.keyOf(n, i)); found {
		return sum, nil
	}
	child, err := source.child(ctx, n, i)
	if err != nil {
		return 0, err
	}
	sum, err := m.under(ctx, source, child)
	if err == nil {
		known.Set(m.keyOf(n, i), sum)
	}
	return sum, err
}

func (m Measure) keyOf(parent *Node, child int) (key chunk.Addr) {
	subtle.XORBytes(key[:], m.ID[:], parent.values.at(child))
	return key
}
