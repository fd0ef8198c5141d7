package chunk

import (
	"encoding/binary"
	"hash/maphash"
	"sync/atomic"
)

// maxFilterBuckets is 8 MiB of buckets.
const maxFilterBuckets = 1 << 17

// RepeatFilter remembers some of the addresses that passed through it. The versions of a tree's node share nearly all
// their children, so a walk meets most addresses many times, and a RepeatFilter drops those for far less than a look-up
// costs. It is safe for concurrent use.
type RepeatFilter struct {
	seed    maphash.Seed
	buckets []filterBucket
}

// filterBucket is a cache line of 64-bit hashes. Their seed is secret, so nobody can craft two addresses that collide.
type filterBucket [8]atomic.Uint64

// NewRepeatFilter returns a RepeatFilter for a walk over about so many chunks.
func NewRepeatFilter(chunks uint64) *RepeatFilter {
	return &RepeatFilter{seed: maphash.MakeSeed(), buckets: make([]filterBucket, min(chunks/2+1, maxFilterBuckets))}
}

// DropRepeats drops from addrs, in place, most of those that it was given before, and no others.
func (s *RepeatFilter) DropRepeats(addrs []Addr) []Addr {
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

func (s *RepeatFilter) bucket(addr *Addr) *filterBucket {
	return &s.buckets[uint64(binary.LittleEndian.Uint32(addr[8:]))*uint64(len(s.buckets))>>32]
}

// add stores hash, and reports whether it was new. In a full bucket it replaces another.
func (b *filterBucket) add(hash uint64) bool {
	const slots = uint64(len(filterBucket{}))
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
