package tree

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// mostPreloaded bounds the nodes that Preload reads of each level and tree: about 20 MB of leaves.
const mostPreloaded = 4096

// Preload reads on idle cores, into the cache, the first nodes that a diff of two trees would read one after another.
// It does nothing if chunks have to come from another node, since a Differ then sends for them itself.
func Preload(ctx context.Context, from, to Tree) error {
	source := to.Source.Lasting()
	if source.Cache == nil || chunk.Cold(source.Chunks) != nil || from.Root.level != to.Root.level {
		return nil
	}
	before, after := []*Node{from.Root}, []*Node{to.Root}
	for level := to.Root.level; level > 0; level-- {
		gone := chunk.DropShared(childrenOf(before), childrenOf(after))
		added := chunk.DropShared(childrenOf(after), childrenOf(before))
		gone, added = gone[:min(len(gone), mostPreloaded)], added[:min(len(added), mostPreloaded)]
		addrs := slices.Concat(gone, added)
		nodes := make([]*Node, len(addrs))
		err := parallel.EachInBulk(len(addrs), func(i int) (err error) {
			nodes[i], err = source.node(ctx, addrs[i], level == 1)
			return err
		})
		if err != nil {
			return err
		}
		before, after = nodes[:len(gone)], nodes[len(gone):]
	}
	return nil
}

func childrenOf(nodes []*Node) []chunk.Addr {
	count := 0
	for _, n := range nodes {
		count += n.count
	}
	addrs := make([]chunk.Addr, 0, count)
	for _, n := range nodes {
		for i := 0; i < n.count && n.level > 0; i++ {
			addrs = append(addrs, subtree{n, i}.addr())
		}
	}
	return addrs
}
