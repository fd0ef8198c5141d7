package serial

import (
	"bytes"
	"encoding/binary"
	"hash/crc64"
)

// Seal is the set of a table's trees that its writer knew to be in our order, and in agreement with its rows. The rows
// are tree 0, and the indexes follow in the order of the schema. It is stored as a trailer:
//
//	trees(8) checksum(8) tag(4)
//
// Dolt changes some fields of a table in place, and would keep these bytes. So they count only with the schema and the
// trees that went into the checksum.
type Seal uint64

const (
	// sealTag must change with the order of any collation, and whenever the comparison of an index with its rows comes to
	// refuse more, so that the old seals are not heeded. Those of "RCS1" may cover entries with swapped keys.
	sealTag  = "RCS2"
	sealSize = 8 + 8 + len(sealTag)
)

// With adds a tree, unless it is beyond the 64th.
func (s Seal) With(tree int) Seal { return s | 1<<tree }

// Has reports whether a tree is in the set.
func (s Seal) Has(tree int) bool { return s&(1<<tree) != 0 }

func (s Seal) encodeFor(t *Table) []byte {
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, sealSize), uint64(s))
	var sum uint64
	for _, part := range [...][]byte{data, t.Schema[:], t.Rows, t.Indexes} {
		sum = crc64.Update(sum, crc64.MakeTable(crc64.ECMA), part)
	}
	return append(binary.LittleEndian.AppendUint64(data, sum), sealTag...)
}

func (r *reader) seal(o object, slot int, t *Table) Seal {
	if data := r.trailer(o, slot); len(data) == sealSize {
		if s := Seal(binary.LittleEndian.Uint64(data)); bytes.Equal(data, s.encodeFor(t)) {
			return s
		}
	}
	return 0
}
