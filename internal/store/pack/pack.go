// Package pack reads and writes the files that hold chunks. After the header, a pack is a series of records:
//
//	packed-chunk checksum(4)
//	base(20) delta checksum(4)
//	script checksum(4)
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
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/files"
)

const checksumSize = chunk.ChecksumSize

// Location is where a record is.
type Location struct {
	Pack, Offset, Length uint32
	// IsDelta is set for each record that needs other chunks. Cost is that of the Record.
	IsDelta bool
	Cost    uint8
}

// MaxCost bounds the time of a read. It is also the mask of its bits in the index.
const MaxCost = 7

// Record is a chunk as it is stored. Block is a chunk.Delta if it has a Base, a patch.Script if it has a Cost, and otherwise
// a chunk.Packed.
type Record struct {
	Base  chunk.Addr
	Block []byte
	// Cost bounds the scripts that a read must run: this one, and those of its sources.
	Cost uint8
}

// IsDelta reports whether the record needs other chunks.
func (r Record) IsDelta() bool { return r.hasBase() || r.IsScript() }

// IsScript reports whether Block is a patch.Script.
func (r Record) IsScript() bool { return r.Cost > 0 }

func (r Record) hasBase() bool { return !r.Base.IsZero() }

// AppendBases appends the chunks that the record needs.
func (r Record) AppendBases(dst []chunk.Addr) []chunk.Addr {
	if r.hasBase() {
		return append(dst, r.Base)
	} else if r.IsScript() {
		return patch.Script(r.Block).AppendSources(dst)
	}
	return dst
}

// Compress is chunk.Pack, into buf if there is room.
func Compress(buf, data []byte) chunk.Packed { return s2.EncodeSnappy(buf[:cap(buf)], data) }

// AppendCompressed appends chunk.Pack of data to dst.
func AppendCompressed(dst, data []byte) []byte {
	dst = slices.Grow(dst, s2.MaxEncodedLen(len(data)))
	return dst[:len(dst)+len(Compress(dst[len(dst):], data))]
}

// Length is the bytes that the record takes in a pack.
func (r Record) Length() uint32 {
	if r.hasBase() {
		return uint32(chunk.AddrSize + len(r.Block) + checksumSize)
	}
	return uint32(len(r.Block) + checksumSize)
}

// Append adds a record to a pack, and returns its place.
func Append(w *files.Writer, addr chunk.Addr, record Record) Location {
	var base []byte
	if record.hasBase() {
		base = record.Base[:]
	}
	at := Location{Pack: w.ID, Offset: uint32(w.Offset()), Length: record.Length(), IsDelta: record.IsDelta(), Cost: record.Cost}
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
	if at.IsDelta && at.Cost == 0 {
		baseSize = chunk.AddrSize
	}
	end := len(stored) - checksumSize
	if end <= baseSize || binary.LittleEndian.Uint32(stored[end:]) != files.Checksum(seed(addr, at), stored[:end]) {
		return Record{}, fmt.Errorf("%w: chunk %s in pack %d fails its checksum", files.ErrCorrupt, addr, at.Pack)
	}
	record := Record{Block: stored[baseSize:end], Cost: at.Cost}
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
	const ofScripts = 0x55555555
	if at.Cost > 0 {
		return addr.Seed() ^ ofScripts
	} else if at.IsDelta {
		return ^addr.Seed()
	}
	return addr.Seed()
}
