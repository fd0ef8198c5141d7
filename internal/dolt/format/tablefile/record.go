// Package tablefile reads and writes the files that Dolt keeps and exchanges chunks in. All integers are big-endian.
// Nothing in them is trusted: every chunk that is read is checked against its address.
package tablefile

import (
	"encoding/binary"
	"fmt"
	"hash/crc32"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

const (
	checksumSize = 4
	// MaxRecordSize bounds a compressed chunk: Snappy's worst case for the largest one, and a checksum.
	MaxRecordSize = 32 + chunk.MaxSize + chunk.MaxSize/6 + checksumSize
)

// Record is a verified chunk in both its forms.
type Record struct {
	chunk.Chunk
	Packed chunk.Packed
}

func checksum(packed []byte) uint32 { return crc32.Checksum(packed, crc32.MakeTable(crc32.Castagnoli)) }

// AppendRecord appends a chunk as files and downloads carry it: packed, then a checksum.
func AppendRecord(dst []byte, packed chunk.Packed) []byte {
	return binary.BigEndian.AppendUint32(append(dst, packed...), checksum(packed))
}

// RecordSize is the length of what AppendRecord adds.
func RecordSize(packed chunk.Packed) int { return len(packed) + checksumSize }

// DecodeRecord undoes AppendRecord. The result keeps raw.
func DecodeRecord(addr chunk.Addr, raw []byte) (Record, error) {
	end := len(raw) - checksumSize
	if end < 0 || checksum(raw[:end]) != binary.BigEndian.Uint32(raw[end:]) {
		return Record{}, malformed("chunk %s fails its checksum", addr)
	}
	packed := chunk.Packed(raw[:end:end])
	data, err := packed.Unpack(nil)
	if err != nil {
		return Record{}, malformed("chunk %s: %v", addr, err)
	}
	return verify(addr, data, packed)
}

func verify(addr chunk.Addr, data []byte, packed chunk.Packed) (Record, error) {
	c, err := chunk.Verify(serial.Format{}, addr, data)
	if err != nil {
		return Record{}, malformed("%v", err)
	}
	return Record{Chunk: c, Packed: packed}, nil
}

func malformed(format string, args ...any) error {
	return fmt.Errorf("%w: %s", serial.ErrMalformed, fmt.Sprintf(format, args...))
}
