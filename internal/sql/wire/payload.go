package wire

import (
	"bytes"
	"encoding/binary"
	"io"
)

// largeValue is the size from which a value is sent from where it lies, and not copied into its packet.
const largeValue = 4 << 10

// The first byte of a length-encoded integer says how many follow, unless it is the number itself.
const (
	nullValue  = 0xfb
	twoBytes   = 0xfc
	threeBytes = 0xfd
	eightBytes = 0xfe
)

// payload is a packet's content while it is put together.
type payload struct {
	bytes []byte
	large []insertion
}

// insertion is a value that belongs before an offset in the payload's own bytes.
type insertion struct {
	offset int
	value  []byte
}

func (p *payload) reset() *payload {
	if cap(p.bytes) > writeBuffer {
		p.bytes = nil
	}
	p.bytes, p.large = p.bytes[:0], nil
	return p
}

// fixed adds the lowest bytes of n, least first.
func (p *payload) fixed(n uint64, size int) *payload {
	p.bytes = binary.LittleEndian.AppendUint64(p.bytes, n)[:len(p.bytes)+size]
	return p
}

func (p *payload) byte(b byte) *payload     { return p.fixed(uint64(b), 1) }
func (p *payload) uint16(n uint16) *payload { return p.fixed(uint64(n), 2) }
func (p *payload) uint32(n uint32) *payload { return p.fixed(uint64(n), 4) }

func (p *payload) zeros(count int) *payload {
	p.bytes = append(p.bytes, make([]byte, count)...)
	return p
}

func (p *payload) text(s string) *payload {
	p.bytes = append(p.bytes, s...)
	return p
}

func (p *payload) lengthEncoded(n uint64) *payload {
	switch {
	case n < nullValue:
		return p.fixed(n, 1)
	case n < 1<<16:
		return p.byte(twoBytes).fixed(n, 2)
	case n < 1<<24:
		return p.byte(threeBytes).fixed(n, 3)
	}
	return p.byte(eightBytes).fixed(n, 8)
}

func (p *payload) countedText(s string) *payload { return p.lengthEncoded(uint64(len(s))).text(s) }

func (p *payload) countedBytes(value []byte) {
	p.lengthEncoded(uint64(len(value)))
	if len(value) < largeValue {
		p.bytes = append(p.bytes, value...)
	} else {
		p.large = append(p.large, insertion{len(p.bytes), value})
	}
}

func (p *payload) size() int {
	size := len(p.bytes)
	for _, large := range p.large {
		size += len(large.value)
	}
	return size
}

// writeTo needs a writer that remembers its errors.
func (p *payload) writeTo(w io.Writer) {
	done := 0
	for _, large := range p.large {
		_, _ = w.Write(p.bytes[done:large.offset])
		_, _ = w.Write(large.value)
		done = large.offset
	}
	_, _ = w.Write(p.bytes[done:])
}

// Parser takes a client's packet apart. Past the packet's end it gives zeros, and Err says so.
type Parser struct {
	rest  []byte
	short bool
}

// NewParser starts at a packet's first byte.
func NewParser(packet []byte) Parser { return Parser{rest: packet} }

// Err is ErrMalformed if more was taken than the packet has.
func (p *Parser) Err() error {
	if p.short {
		return ErrMalformed
	}
	return nil
}

func (p *Parser) take(size uint64) []byte {
	if size > uint64(len(p.rest)) {
		p.rest, p.short = nil, true
		return nil
	}
	taken := p.rest[:size]
	p.rest = p.rest[size:]
	return taken
}

func (p *Parser) fixed(size int) uint64 {
	var padded [8]byte
	copy(padded[:], p.take(uint64(size)))
	return binary.LittleEndian.Uint64(padded[:])
}

// Byte takes one byte.
func (p *Parser) Byte() byte { return byte(p.fixed(1)) }

// Uint16 takes two bytes.
func (p *Parser) Uint16() uint16 { return uint16(p.fixed(2)) }

// Uint32 takes four bytes.
func (p *Parser) Uint32() uint32 { return uint32(p.fixed(4)) }

// Rest takes all that is left.
func (p *Parser) Rest() []byte { return p.take(uint64(len(p.rest))) }

// Terminated takes the text up to a zero byte, or to the packet's end.
func (p *Parser) Terminated() string {
	text, rest, _ := bytes.Cut(p.rest, []byte{0})
	p.rest = rest
	return string(text)
}

func (p *Parser) counted() []byte {
	switch first := p.Byte(); first {
	case twoBytes:
		return p.take(p.fixed(2))
	case threeBytes:
		return p.take(p.fixed(3))
	case eightBytes:
		return p.take(p.fixed(8))
	default:
		return p.take(uint64(first))
	}
}
