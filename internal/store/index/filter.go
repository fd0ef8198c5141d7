package index

import (
	"encoding/binary"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// maxFilter bounds a filter at 8 MiB. Beyond four million addresses, it lets through more and more that were never
// added.
const maxFilter = 1 << 20

// Filter is a Bloom filter with two bits of one word for each address. It passes about 2% of those that were not added.
type Filter []uint64

// NewFilter returns an empty filter for so many addresses.
func NewFilter(count uint64) Filter { return make(Filter, min(count/4+1, maxFilter)) }

func (f Filter) place(addr *chunk.Addr) (word *uint64, bits uint64) {
	return &f[uint64(binary.LittleEndian.Uint32(addr[8:]))*uint64(len(f))>>32], 1<<(addr[12]%64) | 1<<(addr[13]%64)
}

// Add adds an address.
func (f Filter) Add(addr chunk.Addr) {
	word, bits := f.place(&addr)
	*word |= bits
}

// Keep drops from addrs, in place, most of those that were not added, and no others. A nil Filter keeps all.
func (f Filter) Keep(addrs []chunk.Addr) []chunk.Addr {
	if f == nil {
		return addrs
	}
	return slices.DeleteFunc(addrs, func(addr chunk.Addr) bool {
		word, bits := f.place(&addr)
		return *word&bits != bits
	})
}
