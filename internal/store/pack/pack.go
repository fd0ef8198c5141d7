// Package pack reads and writes the files that hold chunks. After the header, a pack is a series of records:
//
//	packed-chunk checksum(4)
//	base(20) delta checksum(4)
//
// The index says which. The checksum also covers that, and the chunk's address, so neither a damaged pack nor a damaged
// index yields wrong bytes.
package pack

import (
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/klauspost/compress/s2"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/files"
)

const checksumSize = chunk.ChecksumSize

// Location is where a record is.
type Location struct {
	Pack, Offset, Length uint32
	IsDelta              bool
}

// Record is a chunk as it is stored. Block is a chunk.Packed if Base is zero, and else a chunk.Delta.
type Record struct {
	Base  chunk.Addr
	Block []byte
}

// IsDelta reports whether the record needs its base.
func (r Record) IsDelta() bool { return !r.Base.IsZero() }

// Compress is chunk.Pack, into buf if there is room.
func Compress(buf, data []byte) chunk.Packed { return s2.EncodeSnappy(buf[:cap(buf)], data) }

// AppendCompressed appends chunk.Pack of data to dst.
func AppendCompressed(dst, data []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(data)))
	return dst[:len(dst)+len(Compress(dst[len(dst):], data))]
}

// Length is the bytes that the record takes in a pack.
func (r Record) Length() uint32 {
	if r.IsDelta() {
		return uint32(chunk.AddrSize + len(r.Block) + checksumSize)
	}
	return uint32(len(r.Block) + checksumSize)
}

// Append adds a record to a pack, and returns its place.
func Append(w *files.Writer, addr chunk.Addr, record Record) Location {
	var base []byte
	if record.IsDelta() {
		base = record.Base[:]
	}
	at := Location{Pack: w.ID, Offset: uint32(w.Offset()), Length: record.Length(), IsDelta: record.IsDelta()}
	var sum [checksumSize]byte
	binary.LittleEndian.PutUint32(sum[:], files.Checksum(files.Checksum(seed(addr, at), base), record.Block))
	w.Append(base, record.Block, sum[:])
	return at
}

// Read returns the record at a location, in buf if it fits there.
func Read(file *files.File, addr chunk.Addr, at Location, buf []byte) (Record, error) {
	stored := slices.Grow(buf[:0], int(at.Length))[:at.Length]
	if err := file.Fill(stored, int64(at.Offset)); err != nil {
		return Record{}, err
	}
	return Decode(addr, at, stored)
}

// Decode is Read for bytes that have been read from the location. The record shares their memory.
func Decode(addr chunk.Addr, at Location, stored []byte) (Record, error) {
	baseSize := 0
	if at.IsDelta {
		baseSize = chunk.AddrSize
	}
	end := len(stored) - checksumSize
	if end <= baseSize || binary.LittleEndian.Uint32(stored[end:]) != files.Checksum(seed(addr, at), stored[:end]) {
		return Record{}, fmt.Errorf("%w: chunk %s in pack %d fails its checksum", files.ErrCorrupt, addr, at.Pack)
	}
	record := Record{Block: stored[baseSize:end]}
	copy(record.Base[:], stored[:baseSize])
	return record, nil
}

// Whole returns the chunk in the bytes of a whole record, and whether their checksum is right.
func Whole(addr chunk.Addr, record []byte) (packed chunk.Packed, isSound bool) {
	end := len(record) - checksumSize
	if end <= 0 {
		return nil, false
	}
	packed = record[:end]
	return packed, binary.LittleEndian.Uint32(record[end:]) == packed.Checksum(addr)
}

func seed(addr chunk.Addr, at Location) uint32 {
	if at.IsDelta {
		return ^addr.Seed()
	}
	return addr.Seed()
}
