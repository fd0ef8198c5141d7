package tree

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// firstAround is how many searches must wait under one node before a reader first sends for all its children.
const firstAround = 8

// ReadAround helps a reader whose next key cannot be foreseen, such as a correlated subquery. Once its searches have
// waited for several children of one node, it sends for the others. Each time that happens, fewer waits are enough.
// It is safe for concurrent use.
type ReadAround struct {
	mu    sync.Mutex
	waits map[*Node]int
	times int
}

// searchChild is child for a search, whose neighbours nothing else will prefetch.
func (s Source) searchChild(ctx context.Context, parent *Node, i int) (*Node, error) {
	if s.Around == nil {
		return s.child(ctx, parent, i)
	}
	remote, addr := chunk.Cold(s.Chunks), chunk.Addr(parent.values.at(i))
	if remote != nil && !chunk.IsDryRun(ctx) && !s.Cache.Holds(addr) && chunk.IsFar(ctx, remote, addr) &&
		s.Around.isDue(parent) {
		var siblings []chunk.Addr
		for sibling := range parent.count {
			siblings = s.appendUncached(siblings, parent, sibling)
		}
		remote.Prefetch(siblings)
	}
	return s.child(ctx, parent, i)
}

// isDue counts a wait under a node.
func (a *ReadAround) isDue(parent *Node) bool {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waits == nil || len(a.waits) >= maxWindow {
		a.waits = map[*Node]int{}
	}
	a.waits[parent]++
	if a.waits[parent] < firstAround>>a.times {
		return false
	}
	a.times++
	return true
}
