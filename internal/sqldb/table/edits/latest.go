package edits

import (
	"bytes"

	"github.com/relaychain/relaychain/internal/dolt/tree"
	"github.com/relaychain/relaychain/internal/dolt/tuple"
)

// latest finds the last edit for an identity in a batch that is not sorted. It is a hash table with linear probing, as
// a Go map would copy each identity to the heap. The zero value has seen no edits.
type latest struct {
	// slots number a power of two, and are at most half full.
	slots []slot
	// seen is how many of the batch's edits are in the table.
	seen     int
	identity []byte
}

type slot struct {
	hash uint32
	// edit counts from 1. It is 0 in a free slot.
	edit uint32
}

func (l *latest) find(edits *batch, identifying tuple.Order, identity []byte) (tree.Edit, bool) {
	for 2*len(edits.entries) >= len(l.slots) {
		l.grow()
	}
	for ; l.seen < len(edits.entries); l.seen++ {
		l.identity = identifying.AppendSortKey(l.identity[:0], edits.edit(edits.entries[l.seen]).Key)
		hash := uint32(hashOf(l.identity))
		*l.slotFor(edits, l.identity, hash) = slot{hash, uint32(l.seen + 1)}
	}
	if found := l.slotFor(edits, identity, uint32(hashOf(identity))); found.edit != 0 {
		return edits.edit(edits.entries[found.edit-1]), true
	}
	return tree.Edit{}, false
}

// slotFor returns the slot that has an identity, or else the free one where it belongs.
func (l *latest) slotFor(edits *batch, identity []byte, hash uint32) *slot {
	for i := int(hash); ; i++ {
		s := &l.slots[i&(len(l.slots)-1)]
		if s.edit == 0 || s.hash == hash && bytes.HasPrefix(edits.sortKey(edits.entries[s.edit-1]), identity) {
			return s
		}
	}
}

func (l *latest) grow() {
	old := l.slots
	l.slots = make([]slot, max(2*len(old), 8))
	for _, s := range old {
		for i := int(s.hash); s.edit != 0; i++ {
			if free := &l.slots[i&(len(l.slots)-1)]; free.edit == 0 {
				*free = s
				break
			}
		}
	}
}

// reset prepares for another batch.
func (l *latest) reset() {
	clear(l.slots)
	l.seen = 0
}
