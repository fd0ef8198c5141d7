package chunk

import (
	"encoding/binary"
	"slices"
)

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
