package tree

import (
	"context"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	// leavesPerWait is about what a link of 100 Mbit/s carries in a round trip of 80 ms.
	leavesPerWait = 256
	// fewestWaits keeps a transaction that reads only a few rows from fetching a whole node.
	fewestWaits = 6
)

// ReadAround helps a reader whose next key cannot be foreseen, such as a correlated subquery. Once its searches have
// waited as long under a node as fetching all of that node would take, it fetches all of it. So it takes at most about
// twice as long as the better choice would have. It is safe for concurrent use.
type ReadAround struct {
	mu    sync.Mutex
	waits map[*Node]uint64
}

// searchChild is child for a search, whose neighbours nothing else will prefetch.
func (t Tree) searchChild(ctx context.Context, parent *Node, i int) (*Node, error) {
	s := t.Source
	if s.Around == nil {
		return s.child(ctx, parent, i)
	}
	remote, addr := chunk.Cold(s.Chunks), chunk.Addr(parent.values.at(i))
	if remote != nil && !chunk.IsDryRun(ctx) && !s.Cache.Holds(addr) && chunk.IsFar(ctx, remote, addr) {
		if due := s.Around.noteWait(t.Root, parent); due != nil {
			if _, err := chunk.Prefetch(ctx, remote, []*Node{due}, s.Lasting().readAll); err != nil {
				return nil, err
			}
		}
	}
	return s.child(ctx, parent, i)
}

// noteWait counts a wait for a child of parent, and returns the node that is due to be fetched whole, or nil.
func (a *ReadAround) noteWait(root, parent *Node) *Node {
	a.mu.Lock()
	defer a.mu.Unlock()
	if a.waits == nil || len(a.waits) >= maxWindow {
		a.waits = map[*Node]uint64{}
	}
	a.waits[root]++
	if parent.level > 1 {
		return nil // only the parent of leaves tells how many entries a leaf has
	}
	if parent != root {
		a.waits[parent]++
	}
	for _, n := range []*Node{root, parent} {
		leaves := n.before(n.count) / max(parent.before(parent.count)/uint64(parent.count), 1)
		if leaves <= chunk.MaxPrefetched && a.waits[n] >= max(leaves/leavesPerWait, fewestWaits) {
			delete(a.waits, n)
			return n
		}
	}
	return nil
}

// readAll reads the nodes under an inner node, in a dry run. It leaves the leaves out of the cache.
func (s Source) readAll(ctx context.Context, n *Node) error {
	_, err := chunk.Prefetch(ctx, s.Chunks, childrenOf(n), func(ctx context.Context, at subtree) error {
		if n.level == 1 {
			_, err := s.Chunks.Get(ctx, at.addr())
			return err
		}
		child, err := s.child(ctx, n, at.index)
		if err != nil {
			return err
		}
		return s.readAll(ctx, child)
	})
	return err
}

func childrenOf(n *Node) []subtree {
	children := make([]subtree, n.count)
	for i := range children {
		children[i] = subtree{n, i}
	}
	return children
}
