package chunk

import (
	"encoding/binary"
	"hash/crc32"
)

// ChecksumSize is the length of a checksum in a pack or a bundle.
const ChecksumSize = 4

var castagnoli = crc32.MakeTable(crc32.Castagnoli)

// Checksum is what follows p in a pack: CRC-32C, seeded with the chunk's address.
func (p Packed) Checksum(addr Addr) uint32 { return crc32.Update(addr.Seed(), castagnoli, p) }

// Seed folds the address into the first value of a checksum.
func (a Addr) Seed() (seed uint32) {
	for word := 0; word < AddrSize; word += 4 {
		seed ^= binary.LittleEndian.Uint32(a[word:])
	}
	return seed
}
