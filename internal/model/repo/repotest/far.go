package repotest

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Far is a node with no chunks of its own, like a follower that keeps nothing. It counts the round trips of its reads.
type Far struct {
	repo.Node
	await func(ctx context.Context, number int) error

	mu sync.Mutex
	// here has true for the chunks that have come, and false for those on their way.
	here       map[chunk.Addr]bool
	roundTrips int
}

// NewFar reads through to whole. await, which may be nil, runs at each round trip with its number, and may fail it.
func NewFar(whole repo.Node, await func(ctx context.Context, number int) error) *Far {
	return &Far{Node: whole, await: await, here: map[chunk.Addr]bool{}}
}

// RoundTrips counts the reads that had to wait.
func (n *Far) RoundTrips() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return n.roundTrips
}

// Fetched counts the chunks that were asked for.
func (n *Far) Fetched() int {
	n.mu.Lock()
	defer n.mu.Unlock()
	return len(n.here)
}

// Caching implements repo.Node.
func (n *Far) Caching() repo.Caching { return n }

// Consult implements repo.Caching.
func (n *Far) Consult(func(chunk.Addr) bool) {}

// ReadsThrough implements repo.Caching.
func (n *Far) ReadsThrough() bool { return true }

// ReadThrough implements repo.Caching.
func (n *Far) ReadThrough(whole repo.View) repo.RemoteView { return &farView{View: whole, node: n} }

// Read implements repo.Node.
func (n *Far) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	view, err := n.Node.Read(ctx, need)
	if old, outdated := view.(repo.Outdated); outdated {
		return repo.Outdate(n.ReadThrough(old.Old), old.Reason), err
	}
	return n.ReadThrough(view), err
}

type farView struct {
	repo.View
	node *Far
	cold atomic.Bool
}

func (v *farView) Has(chunk.Addr) (bool, error) { return false, nil }
func (v *farView) IsCold() bool                 { return v.cold.Load() }
func (*farView) CountInHitRate()                {}

func (v *farView) Prefetch(addrs []chunk.Addr) {
	v.node.mu.Lock()
	defer v.node.mu.Unlock()
	for _, addr := range addrs {
		if !v.node.here[addr] {
			v.node.here[addr] = false
		}
	}
}

func (v *farView) GetInto(ctx context.Context, addr chunk.Addr, _ []byte) ([]byte, error) {
	return v.Get(ctx, addr)
}

// Get counts a round trip for a chunk that has not come. All that is on its way comes with it.
func (v *farView) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	n := v.node
	n.mu.Lock()
	defer n.mu.Unlock()
	if !n.here[addr] {
		if err := chunk.Postpone(ctx, addr); err != nil {
			return nil, err
		}
		v.cold.Store(true)
		n.roundTrips++
		if n.await != nil {
			if err := n.await(ctx, n.roundTrips); err != nil {
				return nil, err
			}
		}
		for coming := range n.here {
			n.here[coming] = true
		}
		n.here[addr] = true
	}
	return v.View.Get(ctx, addr)
}
