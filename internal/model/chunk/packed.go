package chunk

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/klauspost/compress/s2"
)

// Packed is a chunk in Snappy block format: its form in packs, in bulk transfers and in Dolt's table files.
type Packed []byte

// Pack compresses data.
func Pack(data []byte) Packed { return s2.EncodeSnappy(nil, data) }

// Unpack decompresses p into buf if it fits there, or else into new memory. It never allocates more than MaxSize.
func (p Packed) Unpack(buf []byte) ([]byte, error) { return decode(s2.Decode, buf, p) }

func decode(decoder func(buf, block []byte) ([]byte, error), buf, block []byte) (data []byte, err error) {
	size, err := s2.DecodedLen(block)
	if err == nil && size > MaxSize {
		err = fmt.Errorf("%d bytes is over the limit of %d", size, MaxSize)
	}
	if err == nil && cap(buf) < size {
		buf = make([]byte, size, size+roomToSpare)
	}
	if err == nil {
		data, err = decoder(buf, block)
	}
	if err != nil {
		return nil, fmt.Errorf("unpack chunk: %w", err)
	}
	return data, nil
}

// Verify returns data as a Chunk if it hashes to addr.
func Verify(format Format, addr Addr, data []byte) (Chunk, error) {
	if got := format.Hash(data); got != addr {
		return Chunk{}, fmt.Errorf("chunk %s has the wrong content: it hashes to %s", addr, got)
	}
	return Chunk{Addr: addr, Data: data}, nil
}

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
