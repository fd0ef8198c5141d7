// Package journal reads the file to which a Dolt database appends its chunks and its roots, in the order of its
// changes. All integers are big-endian.
package journal

import (
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// FileID is the name under which a Dolt server lists its journal among its table files.
const FileID = "vvvvvvvvvvvvvvvvvvvvvvvvvvvvvvvv"

// A record is its length, some fields that each begin with a tag, and a checksum of all before it.
const (
	lengthSize   = 4
	checksumSize = 4
	// maxRecordSize is the most that Dolt writes or reads.
	maxRecordSize = 5 << 20

	tagKind    = 1
	tagAddr    = 2
	tagPayload = 3 // it reaches to the checksum
	tagTime    = 4

	kindRoot  = 1
	kindChunk = 2
)

var (
	castagnoli = crc32.MakeTable(crc32.Castagnoli)
	fieldSizes = map[byte]int{tagKind: 1, tagAddr: chunk.AddrSize, tagTime: 8}
)

// ErrDamaged means that some bytes of a journal are not a record.
var ErrDamaged = errors.New("the journal cannot be read")

// Record is a chunk, or the address of the store's new root.
type Record struct {
	Addr chunk.Addr
	// Time is when a root was written, in Unix seconds by the source's clock.
	Time uint64
	// Payload is a chunk as table files hold it. It is nil for a root.
	Payload []byte
}

// IsRoot reports whether r is a root.
func (r Record) IsRoot() bool { return r.Payload == nil }

// Append appends r as Dolt writes it.
func (r Record) Append(dst []byte) []byte {
	start := len(dst)
	dst = append(dst, make([]byte, lengthSize)...)
	if r.IsRoot() {
		dst = binary.BigEndian.AppendUint64(append(dst, tagKind, kindRoot, tagTime), r.Time)
		dst = append(append(dst, tagAddr), r.Addr[:]...)
	} else {
		dst = append(append(dst, tagKind, kindChunk, tagAddr), r.Addr[:]...)
		dst = append(append(dst, tagPayload), r.Payload...)
	}
	binary.BigEndian.PutUint32(dst[start:], uint32(len(dst)-start+checksumSize))
	return binary.BigEndian.AppendUint32(dst, crc32.Checksum(dst[start:], castagnoli))
}

// isPadding reports whether data begins with the length zero, which no record has.
func isPadding(data []byte) bool {
	return len(data) >= lengthSize && binary.BigEndian.Uint32(data) == 0
}

// Parse reads the record that data begins with. Its size is zero if data ends inside it. The payload is part of data.
func Parse(data []byte) (_ Record, size int, _ error) {
	if len(data) < lengthSize {
		return Record{}, 0, nil
	}
	length := binary.BigEndian.Uint32(data)
	if length < lengthSize+checksumSize || length > maxRecordSize {
		return Record{}, 0, fmt.Errorf("%w: a record is said to have %d bytes", ErrDamaged, length)
	}
	size = int(length)
	if size > len(data) {
		return Record{}, 0, nil
	}
	end := size - checksumSize
	if crc32.Checksum(data[:end], castagnoli) != binary.BigEndian.Uint32(data[end:]) {
		return Record{}, 0, fmt.Errorf("%w: a record fails its checksum", ErrDamaged)
	}
	record, err := parseFields(data[lengthSize:end:end])
	return record, size, err
}

func parseFields(fields []byte) (r Record, _ error) {
	var kind byte
	for len(fields) > 0 {
		tag, rest := fields[0], fields[1:]
		if tag == tagPayload {
			r.Payload = rest
			break
		}
		size, known := fieldSizes[tag]
		if !known || size > len(rest) {
			return Record{}, fmt.Errorf("%w: field %d of a record is unknown or cut short", ErrDamaged, tag)
		}
		switch tag {
		case tagKind:
			kind = rest[0]
		case tagAddr:
			r.Addr = chunk.Addr(rest[:size])
		case tagTime:
			r.Time = binary.BigEndian.Uint64(rest)
		}
		fields = rest[size:]
	}
	if kind == kindRoot && r.IsRoot() || kind == kindChunk && !r.IsRoot() {
		return r, nil
	}
	return Record{}, fmt.Errorf("%w: a record of kind %d has %d bytes of payload", ErrDamaged, kind, len(r.Payload))
}
