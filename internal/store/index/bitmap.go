package index

import (
	"math/bits"
	"sync/atomic"
)

// bitmap is a set of slots that is safe for concurrent use.
type bitmap []atomic.Uint64

func (b bitmap) has(slot uint) bool { return b[slot/64].Load()>>(slot%64)&1 != 0 }

// set reports whether it was this call that added slot.
func (b bitmap) set(slot uint) bool {
	return !b.has(slot) && b[slot/64].Or(1<<(slot%64))>>(slot%64)&1 == 0
}

func (b bitmap) count() (n uint64) {
	for i := range b {
		n += uint64(bits.OnesCount64(b[i].Load()))
	}
	return n
}
