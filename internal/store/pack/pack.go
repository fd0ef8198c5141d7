// Package pack reads and writes the files that hold chunks. After the header, a pack is a series of records:
//
//	packed-chunk checksum(4)
//
// The checksum also covers the chunk's address, so neither a damaged pack nor a damaged index yields wrong bytes.
package pack

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/relaychain/relaychain/internal/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

const checksumSize = 4

// Location is where a record is.
type Location struct {
	Pack, Offset, Length uint32
}

// Compress is chunk.Pack, into buf if there is room.
func Compress(buf, data []byte) chunk.Packed { return s2.EncodeSnappy(buf[:cap(buf)], data) }

// Append adds a record to a pack.
func Append(w *files.Writer, addr chunk.Addr, packed chunk.Packed) Location {
	at := Location{Pack: w.ID, Offset: uint32(w.Offset()), Length: uint32(len(packed) + checksumSize)}
	var sum [checksumSize]byte
	binary.LittleEndian.PutUint32(sum[:], checksum(addr, packed))
	w.Append(packed, sum[:])
	return at
}

// Read returns the chunk at a location, in buf if it fits there.
func Read(file *files.File, addr chunk.Addr, at Location, buf []byte) (chunk.Packed, error) {
	if at.Length > checksumSize {
		record := slices.Grow(buf[:0], int(at.Length))[:at.Length]
		if err := file.Fill(record, int64(at.Offset)); err != nil {
			return nil, err
		}
		packed := record[:at.Length-checksumSize]
		if binary.LittleEndian.Uint32(record[len(packed):]) == checksum(addr, packed) {
			return packed, nil
		}
	}
	return nil, fmt.Errorf("%w: chunk %s in pack %d fails its checksum", files.ErrCorrupt, addr, at.Pack)
}

func checksum(addr chunk.Addr, packed []byte) uint32 {
	var seed uint32
	for word := 0; word < chunk.AddrSize; word += 4 {
		seed ^= binary.LittleEndian.Uint32(addr[word:])
	}
	return files.Checksum(seed, packed)
}
