// Package codec has the primitives of the hashed and hot binary formats, whose bytes must not depend on a library.
package codec

import (
	"encoding/binary"
	"errors"
)

// ErrMalformed means that the bytes ended early, went on too long, or held an impossible length.
var ErrMalformed = errors.New("malformed bytes")

// AppendBytes appends the length of v as a uvarint, and then v.
func AppendBytes[T ~string | ~[]byte](dst []byte, v T) []byte {
	return append(binary.AppendUvarint(dst, uint64(len(v))), v...)
}

// Reader takes fields off the front of a byte slice. After a failure it gives zero values, and Close says so.
type Reader struct {
	rest   []byte
	failed bool
}

// NewReader reads from data. The slices that it returns point into data.
func NewReader(data []byte) *Reader { return &Reader{rest: data} }

// Uvarint reads a number in Go's uvarint form.
func (r *Reader) Uvarint() uint64 {
	v, n := binary.Uvarint(r.rest)
	if n <= 0 {
		r.fail()
		return 0
	}
	r.rest = r.rest[n:]
	return v
}

// Count reads a number of items, and fails unless that many of at least itemSize bytes can follow.
func (r *Reader) Count(itemSize int) int {
	n := r.Uvarint()
	if n > uint64(len(r.rest)/itemSize) {
		r.fail()
		return 0
	}
	return int(n)
}

// Bytes reads what AppendBytes wrote.
func (r *Reader) Bytes() []byte { return r.Take(r.Uvarint()) }

// Take reads exactly n bytes.
func (r *Reader) Take(n uint64) []byte {
	if n > uint64(len(r.rest)) {
		r.fail()
		return nil
	}
	field := r.rest[:n:n]
	r.rest = r.rest[n:]
	return field
}

// Fill reads exactly len(dst) bytes.
func (r *Reader) Fill(dst []byte) {
	if len(r.rest) < len(dst) {
		r.fail()
		return
	}
	r.rest = r.rest[copy(dst, r.rest):]
}

// Byte reads one byte.
func (r *Reader) Byte() byte {
	var b [1]byte
	r.Fill(b[:])
	return b[0]
}

// Uint64 reads eight little-endian bytes.
func (r *Reader) Uint64() uint64 {
	var b [8]byte
	r.Fill(b[:])
	return binary.LittleEndian.Uint64(b[:])
}

// More reports whether bytes remain.
func (r *Reader) More() bool { return len(r.rest) > 0 }

// Len counts the bytes that are left.
func (r *Reader) Len() int { return len(r.rest) }

// Close returns ErrMalformed unless every read succeeded and nothing remains.
func (r *Reader) Close() error {
	if r.failed || r.More() {
		return ErrMalformed
	}
	return nil
}

func (r *Reader) fail() { r.rest, r.failed = nil, true }
