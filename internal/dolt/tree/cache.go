package tree

import (
	"context"
	"fmt"

	"github.com/maypok86/otter/v2"

	"github.com/relaychain/relaychain/internal/chunk"
)

// Cache keeps parsed nodes by address, for any number of stores and goroutines. A nil *Cache keeps nothing.
// That a node is cached says nothing about whether a store has it.
type Cache struct {
	// Inner nodes have a budget of their own, so that a scan cannot push them out.
	inner, leaves *otter.Cache[chunk.Addr, *Node]
}

// NewCache returns a cache of about maxBytes, which it takes only as it fills.
func NewCache(maxBytes int64) *Cache {
	const overhead = 320 // a Node, and the cache's record of it
	part := func(bytes int64) *otter.Cache[chunk.Addr, *Node] {
		return otter.Must(&otter.Options[chunk.Addr, *Node]{
			MaximumWeight: uint64(max(bytes, 1)),
			Weigher:       func(_ chunk.Addr, n *Node) uint32 { return uint32(overhead + cap(n.data) + 8*len(n.ends)) },
			// Upkeep is short, and waking another goroutine for it costs more than doing it.
			Executor: func(upkeep func()) { upkeep() },
		})
	}
	return &Cache{inner: part(maxBytes / 4), leaves: part(maxBytes - maxBytes/4)}
}

func (c *Cache) part(leaf bool) *otter.Cache[chunk.Addr, *Node] {
	if leaf {
		return c.leaves
	}
	return c.inner
}

func (c *Cache) get(addr chunk.Addr, leaf bool) *Node {
	if c == nil {
		return nil
	}
	n, _ := c.part(leaf).GetIfPresent(addr)
	return n
}

// Source is where nodes come from.
type Source struct {
	Chunks chunk.Getter
	Cache  *Cache
}

// node loads a node. Whether it is expected to be a leaf only says where to look in the cache.
func (s Source) node(ctx context.Context, addr chunk.Addr, leaf bool) (*Node, error) {
	if n := s.Cache.get(addr, leaf); n != nil {
		return n, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	data, err := s.Chunks.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	n, err := ParseNode(data)
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", addr, err)
	}
	if s.Cache != nil {
		s.Cache.part(n.level == 0).Set(addr, n)
	}
	return n, nil
}
