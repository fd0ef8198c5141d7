// Package tuple reads, writes and orders the keys and values of Dolt's row trees. It knows nothing of SQL.
package tuple

import (
	"encoding/binary"
	"errors"
	"fmt"
)

// MaxSize bounds a row's key and value together, as a tree node addresses its items with 16 bits.
const MaxSize = 65504

// ErrMalformed marks bytes that are not what their encoding says.
var ErrMalformed = errors.New("malformed row data")

// Tuple is a list of fields:
//
//	field bytes ... | start of field 1 ... start of field n-1 | n      (each a little-endian u16)
//
// An empty field is NULL, and so is every field from n on.
type Tuple []byte

// Append appends the tuple of fields to dst. Their Size must be at most MaxSize.
func Append(dst []byte, fields ...[]byte) Tuple {
	fields = trimNulls(fields)
	for _, field := range fields {
		dst = append(dst, field...)
	}
	start := 0
	for i := 1; i < len(fields); i++ {
		start += len(fields[i-1])
		dst = binary.LittleEndian.AppendUint16(dst, uint16(start))
	}
	return binary.LittleEndian.AppendUint16(dst, uint16(len(fields)))
}

// Size is the length of the tuple of fields.
func Size(fields [][]byte) int {
	fields = trimNulls(fields)
	size := 2 * max(len(fields), 1)
	for _, field := range fields {
		size += len(field)
	}
	return size
}

func trimNulls(fields [][]byte) [][]byte {
	for len(fields) > 0 && len(fields[len(fields)-1]) == 0 {
		fields = fields[:len(fields)-1]
	}
	return fields
}

// Count is the number of fields up to the last that is not NULL.
func (t Tuple) Count() int {
	if len(t) < 2 {
		return 0
	}
	return t.u16(len(t) - 2)
}

// Field returns field i, or nil for NULL. On a tuple that fails Check it may return anything, but does not panic.
func (t Tuple) Field(i int) []byte {
	start, end := t.span(i)
	if start >= end {
		return nil
	}
	return t[start:end:end]
}

func (t Tuple) span(i int) (start, end int) {
	if len(t) < 2 {
		return 0, 0
	}
	count := t.u16(len(t) - 2)
	offsets := len(t) - 2*count
	if i >= count || offsets < 0 {
		return 0, 0
	}
	end = offsets
	if i < count-1 {
		end = min(t.u16(offsets+2*i), offsets)
	}
	if i > 0 {
		start = t.u16(offsets + 2*i - 2)
	}
	return start, end
}

func (t Tuple) u16(at int) int { return int(binary.LittleEndian.Uint16(t[at:])) }

// Check reports whether the offsets are in order and inside the tuple.
func (t Tuple) Check() error {
	if len(t) < 2 || 2*t.u16(len(t)-2) > len(t) {
		return fmt.Errorf("%w: a tuple of %d bytes has no room for its offsets", ErrMalformed, len(t))
	}
	offsets := len(t) - 2*t.u16(len(t)-2)
	previous := 0
	for at := offsets; at < len(t)-2; at += 2 {
		start := t.u16(at)
		if start < previous || start > offsets {
			return fmt.Errorf("%w: a field starts at %d, outside %d to %d", ErrMalformed, start, previous, offsets)
		}
		previous = start
	}
	return nil
}
