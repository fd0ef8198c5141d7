package transfer

import (
	"context"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/store"
)

// nearby finds the chunks that are on this node, whether or not they count as present: in the stages of transfers under
// way, in the cache, or in the store as it is now.
type nearby struct {
	store    *store.Store
	cache    *diskcache.Cache
	arrivals arrivals

	mu sync.Mutex
	// stages is replaced, and never changed in place.
	stages []*store.Stage
}

// add lets others read a stage until remove is called.
func (n *nearby) add(stage *store.Stage) (remove func()) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.stages = append(slices.Clip(n.stages), stage)
	return func() {
		n.mu.Lock()
		defer n.mu.Unlock()
		n.stages = slices.DeleteFunc(slices.Clone(n.stages), func(other *store.Stage) bool { return other == stage })
	}
}

// peek returns nil for a chunk that it cannot read. The store comes last, since that is where a stage's chunks go.
func (n *nearby) peek(addr chunk.Addr) chunk.Packed {
	if packed := n.arrivals.get(addr).packed; packed != nil {
		return packed
	}
	if packed := n.cache.Get(addr); packed != nil {
		return packed
	}
	n.mu.Lock()
	stages := n.stages
	n.mu.Unlock()
	for _, stage := range stages {
		if packed, held, err := stage.Peek(addr); held && err == nil {
			return packed
		}
	}
	view := n.store.View()
	defer view.Release()
	if packed, err := view.Peek(addr); err == nil {
		return packed
	}
	return nil
}

// Get implements chunk.Getter.
func (n *nearby) Get(_ context.Context, addr chunk.Addr) ([]byte, error) {
	packed := n.peek(addr)
	if packed == nil {
		return nil, chunk.Missing(addr)
	}
	return packed.Unpack(nil)
}

// Nearby reads the chunks that are on this node, present or not. It asks no other node.
func (x *Exchange) Nearby() chunk.Getter { return &x.nearby }
