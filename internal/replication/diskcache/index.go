package diskcache

import (
	"encoding/binary"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// index says where chunks are, by the first 5 bytes of their addresses. Of two chunks that share those, the later
// replaces the earlier. No read returns the wrong one, since a record's checksum covers its whole address.
type index struct {
	shards [256]struct {
		mu     sync.Mutex
		places map[key]place
	}
}

// A key and a place are small and have no pointers, since a large cache has a hundred million of each.
type key uint32

type place struct {
	segment uint32
	// state has the offset in the segment, above two bits that count uses.
	state uint32
}

const maxUses = 3

func keyOf(addr chunk.Addr) key { return key(binary.LittleEndian.Uint32(addr[1:])) }

func newPlace(segment uint32, offset int64, uses uint32) place {
	return place{segment, uint32(offset)<<2 | uses}
}

func (p place) offset() int64 { return int64(p.state >> 2) }
func (p place) uses() uint32  { return p.state & maxUses }
func (p place) is(other place) bool {
	return p.segment == other.segment && p.offset() == other.offset()
}

// use finds a chunk, and adds to its count of uses.
func (x *index) use(addr chunk.Addr, uses uint32) (place, bool) {
	shard := &x.shards[addr[0]]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	at, found := shard.places[keyOf(addr)]
	if found && uses > 0 && at.uses() < maxUses {
		shard.places[keyOf(addr)] = newPlace(at.segment, at.offset(), min(at.uses()+uses, maxUses))
	}
	return at, found
}

func (x *index) set(addr chunk.Addr, at place) {
	shard := &x.shards[addr[0]]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.places == nil {
		shard.places = map[key]place{}
	}
	shard.places[keyOf(addr)] = at
}

// remove does nothing if the chunk has moved.
func (x *index) remove(addr chunk.Addr, at place) {
	shard := &x.shards[addr[0]]
	shard.mu.Lock()
	defer shard.mu.Unlock()
	if shard.places[keyOf(addr)].is(at) {
		delete(shard.places, keyOf(addr))
	}
}

func (x *index) clear() {
	for i := range x.shards {
		shard := &x.shards[i]
		shard.mu.Lock()
		shard.places = nil
		shard.mu.Unlock()
	}
}

// ghosts remembers most of the chunks that were lately evicted from the trial queue unused. If one is put again, it
// goes straight to the main queue.
type ghosts []atomic.Uint32

func (g *ghosts) slot(addr chunk.Addr) *atomic.Uint32 {
	return &(*g)[binary.LittleEndian.Uint64(addr[8:])%uint64(len(*g))]
}

func (g *ghosts) add(addr chunk.Addr) { g.slot(addr).Store(uint32(keyOf(addr))) }

func (g *ghosts) has(addr chunk.Addr) bool {
	return g != nil && g.slot(addr).Load() == uint32(keyOf(addr))
}
