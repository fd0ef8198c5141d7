package chunk

import (
	"encoding/binary"
	"hash/maphash"
	"slices"
	"sync/atomic"
)

// maxSieve is 8 MiB of slots.
const maxSieve = 1 << 20

// Sieve remembers some of the addresses that passed through it. The versions of a tree's node share nearly all their
// children, so a walk meets most addresses many times, and a Sieve drops those for far less than a look-up costs.
// It is safe for concurrent use.
type Sieve struct {
	// A slot holds a 64-bit hash under a secret seed, so no address, even a crafted one, is taken for another.
	seed  maphash.Seed
	slots []atomic.Uint64
}

// NewSieve returns a Sieve for a walk over about so many chunks.
func NewSieve(chunks uint64) *Sieve {
	return &Sieve{seed: maphash.MakeSeed(), slots: make([]atomic.Uint64, min(4*chunks+1, maxSieve))}
}

// Sift drops from addrs, in place, most of those that it was given before, and no others.
func (s *Sieve) Sift(addrs []Addr) []Addr {
	return slices.DeleteFunc(addrs, func(addr Addr) bool {
		slot := &s.slots[uint64(binary.LittleEndian.Uint32(addr[8:]))*uint64(len(s.slots))>>32]
		hash := maphash.Comparable(s.seed, addr)
		return slot.Load() == hash || slot.Swap(hash) == hash
	})
}
