package patch

import (
	"hash/maphash"
	"math/bits"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// itemPlaces finds items by their addresses. It takes no lock, since all cores that open a patch use it at once.
type itemPlaces struct {
	chunks []chunk.Chunk
	// slots has 1 + the place of an item, at the hash of its address or soon after.
	slots []atomic.Int32
}

// newItemPlaces has room for all of chunks, and finds none yet.
func newItemPlaces(chunks []chunk.Chunk) itemPlaces {
	return itemPlaces{chunks, make([]atomic.Int32, 2<<bits.Len(uint(len(chunks))))}
}

// add takes an item whose address will not change. It replaces any other with that address.
func (p *itemPlaces) add(item int32) {
	for {
		if slot, old := p.seek(&p.chunks[item].Addr); slot.CompareAndSwap(old+1, item+1) {
			return
		}
	}
}

// of returns -1 for an address that has not been added.
func (p *itemPlaces) of(addr *chunk.Addr) int32 {
	_, item := p.seek(addr)
	return item
}

func (p *itemPlaces) seek(addr *chunk.Addr) (slot *atomic.Int32, item int32) {
	for i := maphash.Bytes(keySeed, addr[:]); ; i++ {
		slot = &p.slots[i&uint64(len(p.slots)-1)]
		if item = slot.Load() - 1; item < 0 || p.chunks[item].Addr.Equal(addr) {
			return slot, item
		}
	}
}
