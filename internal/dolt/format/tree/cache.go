package tree

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/addrcache"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Cache keeps parsed nodes by address, for any number of stores and goroutines. A nil *Cache keeps nothing.
// That a node is cached says nothing about whether a store has it.
type Cache struct {
	// Inner nodes have a budget of their own, so that a scan cannot push them out.
	inner, leaves *addrcache.Cache[*Node]
	verdicts      findings[*verdict]
	sums          findings[uint64]
	notebook      *Notebook
	sorted        sortedCopies
}

// NewCache returns a cache of about maxBytes, which it takes only as it fills.
// Sorted copies of trees may take as much again, or minSortedBytes, and verdicts and sums a sixteenth each.
func NewCache(maxBytes int64) *Cache {
	const overhead = 256 // a Node, and the cache's record of it
	const verdictBytes, sumBytes = 96, 64
	part := func(bytes int64) *addrcache.Cache[*Node] {
		return addrcache.New(bytes, targetNodeSize, func(n *Node) int { return overhead + cap(n.data) + 8*len(n.ends) })
	}
	return &Cache{
		inner: part(maxBytes / 4), leaves: part(maxBytes - maxBytes/4),
		verdicts: newFindings(maxBytes, 2*verdictBytes, func(v *verdict) int { return verdictBytes + cap(v.first) }),
		sums:     newFindings(maxBytes, sumBytes, func(uint64) int { return sumBytes }),
		sorted:   sortedCopies{maxBytes: max(maxBytes, minSortedBytes), making: make(chan struct{}, 1)},
	}
}

func (c *Cache) part(leaf bool) *addrcache.Cache[*Node] {
	if leaf {
		return c.leaves
	}
	return c.inner
}

func (c *Cache) get(addr chunk.Addr, leaf bool) *Node {
	if c == nil {
		return nil
	}
	n, _ := c.part(leaf).Get(addr)
	return n
}

// Holds reports whether a node is kept.
func (c *Cache) Holds(addr chunk.Addr) bool {
	return c != nil && (c.inner.Has(addr) || c.leaves.Has(addr))
}

// Get implements chunk.Getter, for the nodes that are kept.
func (c *Cache) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	for _, leaf := range [...]bool{true, false} {
		if n := c.get(addr, leaf); n != nil {
			return n.data, nil
		}
	}
	return nil, chunk.Missing(addr)
}

// Keep lets bytes that were derived from leaves compete with them for room. The name must be no chunk's address.
func (c *Cache) Keep(name chunk.Addr, derived []byte) { c.leaves.Set(name, &Node{data: derived}) }

// Wants reports whether such bytes are worth keeping, if they are cheap to get again.
func (c *Cache) Wants(name chunk.Addr) bool { return c.leaves.Wants(name) }

// Kept returns what Keep was given, or nil.
func (c *Cache) Kept(name chunk.Addr) []byte {
	if n := c.get(name, true); n != nil {
		return n.data
	}
	return nil
}

// Source is where nodes come from.
type Source struct {
	Chunks chunk.Getter
	Cache  *Cache
	// Scratch, if not nil, takes the nodes that the Cache does not want. They are valid only until its Reset.
	Scratch *Scratch
	// Around may be nil.
	Around *ReadAround
}

// node loads a node. Whether it is expected to be a leaf only says where to look in the cache.
func (s Source) node(ctx context.Context, addr chunk.Addr, leaf bool) (*Node, error) {
	if n := s.Cache.get(addr, leaf); n != nil {
		return n, nil
	}
	if err := ctx.Err(); err != nil {
		return nil, err
	}
	if s.Scratch != nil && s.Cache != nil && s.Cache.part(leaf).Wants(addr) {
		s = s.Lasting()
	}
	data, err := s.Get(ctx, addr)
	if err != nil {
		return nil, err
	}
	n, err := s.parse(data)
	if err != nil {
		return nil, fmt.Errorf("chunk %s: %w", addr, err)
	}
	if s.Cache != nil && s.Scratch == nil {
		s.Cache.part(n.level == 0).Set(addr, n)
	}
	return n, nil
}
