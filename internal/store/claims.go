package store

import (
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// claims is a set of addresses for many goroutines. One lock for it all would have them queue for a third of a copy.
type claims [64]claimShard

type claimShard struct {
	mu    sync.Mutex
	addrs map[chunk.Addr]struct{}
}

func (c *claims) lock(addr chunk.Addr) *claimShard {
	shard := &c[int(addr[0])%len(c)]
	shard.mu.Lock()
	return shard
}

// take adds addrs, and cuts them down in place to those that were not there.
func (c *claims) take(addrs []chunk.Addr) []chunk.Addr {
	return slices.DeleteFunc(addrs, func(addr chunk.Addr) bool {
		shard := c.lock(addr)
		defer shard.mu.Unlock()
		if shard.addrs == nil {
			shard.addrs = map[chunk.Addr]struct{}{}
		}
		before := len(shard.addrs)
		shard.addrs[addr] = struct{}{}
		return len(shard.addrs) == before
	})
}

func (c *claims) drop(addrs []chunk.Addr) {
	for _, addr := range addrs {
		shard := c.lock(addr)
		delete(shard.addrs, addr)
		shard.mu.Unlock()
	}
}
