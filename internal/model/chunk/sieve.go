package chunk

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
)

// maxSieve is 8 MiB of buckets.
const maxSieve = 1 << 17

// Sieve remembers some of the addresses that passed through it. The versions of a tree's node share nearly all their
// children, so a walk meets most addresses many times, and a Sieve drops those for far less than a look-up costs.
// It is safe for concurrent use.
type Sieve struct {
	seed    maphash.Seed
	buckets []sieveBucket
}

// sieveBucket is a cache line of 64-bit hashes. Their seed is secret, so nobody can craft two addresses that collide.
type sieveBucket [8]atomic.Uint64

// NewSieve returns a Sieve for a walk over about so many chunks.
func NewSieve(chunks uint64) *Sieve {
	return &Sieve{seed: maphash.MakeSeed(), buckets: make([]sieveBucket, min(chunks/2+1, maxSieve))}
}

// Sift drops from addrs, in place, most of those that it was given before, and no others.
func (s *Sieve) Sift(addrs []Addr) []Addr {
	// No load here waits for another, so the cache misses overlap.
	for i := range addrs {
		s.bucket(&addrs[i])[0].Load()
	}
	kept := addrs[:0]
	for i := range addrs {
		if s.bucket(&addrs[i]).add(maphash.Bytes(s.seed, addrs[i][:])) {
			kept = append(kept, addrs[i])
		}
	}
	return kept
}

func (s *Sieve) bucket(addr *Addr) *sieveBucket {
	return &s.buckets[uint64(binary.LittleEndian.Uint32(addr[8:]))*uint64(len(s.buckets))>>32]
}

// add stores hash, and reports whether it was new. In a full bucket it replaces another.
func (b *sieveBucket) add(hash uint64) bool {
	const slots = uint64(len(sieveBucket{}))
	for i := range slots {
		switch slot := &b[(hash+i)%slots]; slot.Load() {
		case 0:
			slot.Store(hash)
			return true
		case hash:
			return false
		}
	}
	b[hash%slots].Store(hash)
	return true
}
