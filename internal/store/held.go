package store

import (
	"sync/atomic"

	"golang.org/x/sys/cpu"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// heldChunks are those of a stage that is in memory. All cores of a big edit put and look up chunks at once, so it takes
// no lock. It is a trie that only grows, in which each chunk has the first free place along the bits of its address.
type heldChunks struct {
	root  atomic.Pointer[heldChunk]
	_     cpu.CacheLinePad // readers need only the root
	count atomic.Int64
}

type heldChunk struct {
	chunk.Chunk
	below [4]atomic.Pointer[heldChunk]
}

// seek returns the chunk, or else the place that was free for it.
func (h *heldChunks) seek(addr *chunk.Addr) (*heldChunk, *atomic.Pointer[heldChunk]) {
	for place, depth := &h.root, 0; ; depth++ {
		held := place.Load()
		if held == nil || held.Addr.Equal(addr) {
			return held, place
		}
		place = &held.below[addr[depth/4]>>(depth%4*2)&3]
	}
}

func (h *heldChunks) get(addr chunk.Addr) ([]byte, bool) {
	if held, _ := h.seek(&addr); held != nil {
		return held.Data, true
	}
	return nil, false
}

func (h *heldChunks) add(c chunk.Chunk) (isNew bool) {
	for added := (&heldChunk{Chunk: c}); ; {
		if held, free := h.seek(&c.Addr); held != nil {
			return false
		} else if free.CompareAndSwap(nil, added) {
			h.count.Add(1)
			return true
		}
	}
}

func (h *heldChunks) len() int { return int(h.count.Load()) }

func (h *heldChunks) list() []chunk.Chunk { return h.root.Load().appendAll(nil) }

func (c *heldChunk) appendAll(chunks []chunk.Chunk) []chunk.Chunk {
	if c == nil {
		return chunks
	}
	for i := range c.below {
		chunks = c.below[i].Load().appendAll(chunks)
	}
	return append(chunks, c.Chunk)
}

// clear must not run beside add.
func (h *heldChunks) clear() {
	h.root.Store(nil)
	h.count.Store(0)
}
