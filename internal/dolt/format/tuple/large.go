package tuple

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/bits"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

var (
	le = binary.LittleEndian
	be = binary.BigEndian
)

// InlineMarker starts an adaptive field whose content follows. Any other first byte starts a length and an address.
const InlineMarker = 0

// Content opens a non-NULL field of a string-like encoding. It gives the bytes, or else the blob that holds them.
func Content(e Encoding, field []byte) (inline []byte, blob chunk.Addr, err error) {
	switch {
	case e.IsTerminated():
		return field[: len(field)-1 : len(field)-1], blob, nil
	case e.IsAdaptive() && field[0] == InlineMarker:
		return field[1:], blob, nil
	case e.IsAdaptive() && len(field) > chunk.AddrSize, e.IsAddr() && len(field) == chunk.AddrSize:
		return []byte{}, chunk.Addr(field[len(field)-chunk.AddrSize:]), nil
	default:
		return nil, blob, fmt.Errorf("%w: %d bytes of encoding %d", ErrMalformed, len(field), e)
	}
}

// SpillRule is how a writer reckons what it saves by moving a value into a blob. The rules differ for a row that comes
// within a few bytes of its target. That matters only without a primary key, where a row is known by its bytes.
type SpillRule int

const (
	// EstimatedSpill is that of RelayChain, and of Dolt before 2.8.5.
	EstimatedSpill SpillRule = iota
	// ExactSpill is that of later releases of Dolt.
	ExactSpill
)

// leastReference is the size of the shortest reference to a blob.
const leastReference = chunk.AddrSize + 1

// saving is for an inline field of a length.
func (r SpillRule) saving(length, target int) int {
	if r == EstimatedSpill && length <= target {
		return length - leastReference
	}
	var room [9]byte
	return length - chunk.AddrSize - len(appendVarint(room[:0], uint64(length-1)))
}

// rank says which field moves first.
func (r SpillRule) rank(length, target int) int {
	if r == EstimatedSpill {
		return length
	}
	return r.saving(length, target)
}

// Spill moves inline adaptive fields into blobs until the fields add up to at most target bytes: the longest first,
// and the earlier of equals. The choice depends only on the content, so equal rows give equal tuples.
func (r SpillRule) Spill(
	fields [][]byte, encodings []Encoding, target int, store func(content []byte) (chunk.Addr, error),
) error {
	total := 0
	for _, field := range fields {
		total += len(field)
	}
	for total > target {
		longest, highest := -1, 0
		for i, field := range fields {
			if encodings[i].IsAdaptive() && len(field) > leastReference && field[0] == InlineMarker &&
				r.rank(len(field), target) > highest {
				longest, highest = i, r.rank(len(field), target)
			}
		}
		if longest < 0 {
			return nil
		}
		content := fields[longest][1:]
		addr, err := store(content)
		if err != nil {
			return err
		}
		total -= r.saving(len(fields[longest]), target)
		fields[longest] = append(appendVarint(nil, uint64(len(content))), addr[:]...)
	}
	return nil
}

// MustSpill reports whether an adaptive field refers to a value that Spill would move to a blob in any row.
// Spill treats the other fields of a row alike whether it is given the reference or the value.
func MustSpill(field []byte, target int) bool {
	if len(field) <= chunk.AddrSize || field[0] == InlineMarker {
		return false
	}
	// These varints order as their values do.
	size := field[:len(field)-chunk.AddrSize]
	return bytes.Compare(size, appendVarint(nil, uint64(max(target, leastReference)))) >= 0
}

// appendVarint writes SQLite4's varint.
func appendVarint(dst []byte, v uint64) []byte {
	switch {
	case v <= 240:
		return append(dst, byte(v))
	case v <= 2287:
		return append(dst, byte(241+(v-240)/256), byte(v-240))
	case v <= 67823:
		return be.AppendUint16(append(dst, 249), uint16(v-2288))
	default:
		width := (bits.Len64(v) + 7) / 8
		return append(append(dst, byte(247+width)), be.AppendUint64(nil, v)[8-width:]...)
	}
}

// AppendAddrOffsets appends where in t its blob addresses lie, in the order in which Dolt lists them in a leaf.
func AppendAddrOffsets(dst []int, t Tuple, encodings []Encoding) []int {
	for i := len(encodings) - 1; i >= 0; i-- {
		if encodings[i].IsAdaptive() {
			if start, end := t.span(i); end-start > chunk.AddrSize && t[start] != InlineMarker {
				dst = append(dst, end-chunk.AddrSize)
			}
		}
	}
	for i := len(encodings) - 1; i >= 0; i-- {
		if encodings[i].IsAddr() {
			if start, end := t.span(i); end-start == chunk.AddrSize && !chunk.Addr(t[start:end]).IsZero() {
				dst = append(dst, start)
			}
		}
	}
	return dst
}

// CopiesSize is the length of the first field of a keyless row's value: how many copies of the row there are.
const CopiesSize = 8

// AppendKeylessKey appends the key under which a table without a primary key stores value.
func AppendKeylessKey(dst []byte, value Tuple) Tuple {
	sum := xxh3.Hash128(value[CopiesSize:])
	var id [16]byte
	le.PutUint64(id[:], sum.Lo)
	le.PutUint64(id[8:], sum.Hi)
	return Append(dst, id[:])
}

// Copies is how many times a keyless row occurs. A nil value occurs no times.
func Copies(value Tuple) uint64 { return Uint(value.Field(0)) }

// WithCopies returns a keyless row's value with another count, or nil for none.
func WithCopies(value Tuple, copies uint64) Tuple {
	if copies == 0 {
		return nil
	}
	return append(le.AppendUint64(make([]byte, 0, len(value)), copies), value[CopiesSize:]...)
}
