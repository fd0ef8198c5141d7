package chunk

import (
	"fmt"

	"github.com/klauspost/compress/s2"
)

// Packed is a chunk in Snappy block format: its form in packs, in bulk transfers and in Dolt's table files.
type Packed []byte

// Pack compresses data.
func Pack(data []byte) Packed { return s2.EncodeSnappy(nil, data) }

// Unpack decompresses p into buf if it fits there, else into new memory. It refuses more than MaxSize before allocating.
func (p Packed) Unpack(buf []byte) ([]byte, error) { return decode(s2.Decode, buf, p) }

func decode(decoder func(buf, block []byte) ([]byte, error), buf, block []byte) (data []byte, err error) {
	size, err := s2.DecodedLen(block)
	if err == nil && size > MaxSize {
		err = fmt.Errorf("%d bytes is over the limit of %d", size, MaxSize)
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
