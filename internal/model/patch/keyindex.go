package patch

import (
	"bytes"
	"hash/maphash"
	"math/bits"
)

// keyIndex finds a key in a row, before end. Most nodes gain a key or two, so it hashes the row only after a few vain searches.
type keyIndex struct {
	row    *row
	end    int
	misses int
	// slots has 1 + the place of a key, at its hash or soon after.
	slots []int32
}

const missesBeforeHashing = 4

var keySeed = maphash.MakeSeed()

func (k *keyIndex) reset(r *row, end int) { *k = keyIndex{row: r, end: end, slots: k.slots[:0]} }

// find returns a place from cursor on.
func (k *keyIndex) find(key []byte, cursor int) (place int, found bool) {
	switch {
	case cursor >= k.end:
		return 0, false
	case bytes.Equal(k.key(cursor), key):
		return cursor, true
	case k.misses < missesBeforeHashing:
		return k.scan(key, cursor)
	case len(k.slots) == 0:
		k.slots = append(k.slots, make([]int32, 2<<bits.Len(uint(k.end)))...)
		for place := cursor; place < k.end; place++ {
			*k.slot(k.key(place)) = int32(place + 1)
		}
	}
	place = int(*k.slot(key)) - 1
	return place, place >= cursor
}

func (k *keyIndex) scan(key []byte, place int) (_ int, found bool) {
	for place < k.end {
		for n, i := k.row.at(place); i < n.Len(); i, place = i+1, place+1 {
			if bytes.Equal(n.Keys.At(i), key) {
				return place, true
			}
		}
	}
	k.misses++
	return 0, false
}

func (k *keyIndex) key(place int) []byte {
	n, i := k.row.at(place)
	return n.Keys.At(i)
}

// slot returns the one that has key, or else the empty one that would.
func (k *keyIndex) slot(key []byte) *int32 {
	for i := maphash.Bytes(keySeed, key); ; i++ {
		if slot := &k.slots[i&uint64(len(k.slots)-1)]; *slot == 0 || bytes.Equal(k.key(int(*slot)-1), key) {
			return slot
		}
	}
}
