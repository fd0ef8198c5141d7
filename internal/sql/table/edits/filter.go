package edits

import (
	"hash/maphash"
	"math/bits"
)

var hashSeed = maphash.MakeSeed()

func hashOf(identity []byte) uint64 { return maphash.Bytes(hashSeed, identity) }

// filter is a Bloom filter that keeps all bits of a key in one word. An insert asks the filters of all runs, and these
// reads then wait for memory side by side. At two bytes a key, about one in 250 absent keys passes.
type filter []uint64

func newFilter(keys int) filter { return make(filter, keys/4+1) }

// probe is a key's place in any filter.
type probe struct{ hash, mask uint64 }

func probeFor(identity []byte) probe {
	const bitsSet = 6
	p := probe{hash: hashOf(identity)}
	for i := range bitsSet {
		p.mask |= 1 << (p.hash >> (6 * i) & 63)
	}
	return p
}

func (f filter) word(p probe) *uint64 {
	i, _ := bits.Mul64(p.hash, uint64(len(f)))
	return &f[i]
}

func (f filter) add(p probe) { *f.word(p) |= p.mask }

func (f filter) mayHave(p probe) bool { return *f.word(p)&p.mask == p.mask }
