package edits

import (
	"bytes"

	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
)

// hashedBatch is a batch that can be searched before it is sorted. It has a hash table with linear probing, as a Go map
// would copy each identity to the heap. The table stays empty while keys come in order.
type hashedBatch struct {
	batch
	// slots number a power of two, and are at most half full.
	slots []slot
	// hashed is how many of the edits are in the table.
	hashed   int
	identity []byte
}

type slot struct {
	hash uint32
	// edit counts from 1. It is 0 in a free slot.
	edit uint32
}

// findLast returns the last edit whose identifying fields have this sort key.
func (h *hashedBatch) findLast(identifying tuple.Order, identity []byte) (tree.Edit, bool) {
	if h.endsBefore(identity) {
		return tree.Edit{}, false
	}
	for 2*len(h.entries) >= len(h.slots) {
		h.grow()
	}
	for ; h.hashed < len(h.entries); h.hashed++ {
		h.identity = identifying.AppendSortKey(h.identity[:0], h.edit(h.entries[h.hashed]).Key)
		hash := uint32(hashOf(h.identity))
		*h.slotFor(h.identity, hash) = slot{hash, uint32(h.hashed + 1)}
	}
	if found := h.slotFor(identity, uint32(hashOf(identity))); found.edit != 0 {
		return h.edit(h.entries[found.edit-1]), true
	}
	return tree.Edit{}, false
}

// slotFor returns the slot that has an identity, or else the free one where it belongs.
func (h *hashedBatch) slotFor(identity []byte, hash uint32) *slot {
	for i := int(hash); ; i++ {
		s := &h.slots[i&(len(h.slots)-1)]
		if s.edit == 0 || s.hash == hash && bytes.HasPrefix(h.sortKey(h.entries[s.edit-1]), identity) {
			return s
		}
	}
}

func (h *hashedBatch) grow() {
	old := h.slots
	h.slots = make([]slot, max(2*len(old), 8))
	for _, s := range old {
		for i := int(s.hash); s.edit != 0; i++ {
			if free := &h.slots[i&(len(h.slots)-1)]; free.edit == 0 {
				*free = s
				break
			}
		}
	}
}

// successor returns an empty batch with room for about as many edits.
func (h *hashedBatch) successor() *hashedBatch {
	return &hashedBatch{
		batch: batch{data: make([]byte, 0, len(h.data)*9/8), entries: make([]entry, 0, len(h.entries)*9/8)},
		slots: make([]slot, len(h.slots)),
	}
}
