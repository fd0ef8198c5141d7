package chunk

import (
	"encoding/binary"
	"slices"
)

// addrStride addresses are compared in one call, which costs little more than that for one.
const addrStride = 16

// SharedStart counts the addresses that two lists have in common at their starts.
func SharedStart(a, b []Addr) (n int) {
	most := min(len(a), len(b))
	for n+addrStride <= most && *(*[addrStride]Addr)(a[n:]) == *(*[addrStride]Addr)(b[n:]) {
		n += addrStride
	}
	for n < most && a[n].Equal(&b[n]) {
		n++
	}
	return n
}

// sharedEnd is SharedStart for their ends.
func sharedEnd(a, b []Addr) (n int) {
	most := min(len(a), len(b))
	a, b = a[len(a)-most:], b[len(b)-most:]
	for at := most - addrStride; at >= 0 && *(*[addrStride]Addr)(a[at:]) == *(*[addrStride]Addr)(b[at:]); at -= addrStride {
		n += addrStride
	}
	for n < most && a[most-1-n].Equal(&b[most-1-n]) {
		n++
	}
	return n
}

// AppendAddrs appends the addresses that lie side by side in packed, except for those that are zero.
func AppendAddrs(dst []Addr, packed []byte) []Addr {
	n := len(dst)
	dst = slices.Grow(dst, len(packed)/AddrSize)[:n+len(packed)/AddrSize]
	for ; len(packed) >= AddrSize; packed = packed[AddrSize:] {
		// One word tells nearly every address from zero.
		if binary.LittleEndian.Uint64(packed) != 0 || !Addr(packed).IsZero() {
			dst[n] = Addr(packed)
			n++
		}
	}
	return dst[:n]
}
