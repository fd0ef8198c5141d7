package pack

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/store/files"
)

// Recognizer finds records without an index. A block says how long its content is, which gives its end. The hash of that
// content is the address, and the checksum confirms both.
type Recognizer struct {
	Format chunk.Format
	// Base returns nil for a chunk that cannot be read.
	Base func(chunk.Addr) []byte
}

// Recognize reports whether rest begins with a sound record. It leaves the Pack and Offset of the location zero.
func (r Recognizer) Recognize(rest []byte) (_ chunk.Addr, _ Location, found bool) {
	if end := blockLength(rest, false); end > 0 {
		if data, err := chunk.Packed(rest[:end]).Unpack(nil); err == nil {
			if addr, at, found := r.confirm(rest, end, data, Location{}); found {
				return addr, at, true
			}
		}
	}
	if script := patch.ScriptAt(rest); script != nil {
		if data, err := script.Run(r.Format, r.source, nil); err == nil {
			if addr, at, found := r.confirm(rest, len(script), data, Location{IsDelta: true, Cost: MaxCost}); found {
				return addr, at, true
			}
		}
	}
	if len(rest) <= chunk.AddrSize {
		return chunk.Addr{}, Location{}, false
	}
	base, block := r.Base(chunk.Addr(rest)), rest[chunk.AddrSize:]
	if base == nil {
		return chunk.Addr{}, Location{}, false
	}
	block = block[:blockLength(block, true)]
	data, err := chunk.Delta(block).Unpack(nil, base)
	if err != nil {
		return chunk.Addr{}, Location{}, false
	}
	return r.confirm(rest, chunk.AddrSize+len(block), data, Location{IsDelta: true})
}

func (r Recognizer) source(addr chunk.Addr, _ []byte) ([]byte, error) {
	if data := r.Base(addr); data != nil {
		return data, nil
	}
	return nil, chunk.Missing(addr)
}

// confirm checks the checksum at rest[end:].
func (r Recognizer) confirm(rest []byte, end int, data []byte, at Location) (chunk.Addr, Location, bool) {
	addr := r.Format.Hash(data)
	at.Length = uint32(end + checksumSize)
	return addr, at, int(at.Length) <= len(rest) && binary.LittleEndian.Uint32(rest[end:]) == files.Checksum(seed(addr, at), rest[:end])
}

// blockLength is that of the S2 block with which rest begins, or zero if it cannot begin with one.
func blockLength(rest []byte, hasDictionary bool) int {
	size, at := binary.Uvarint(rest)
	if at <= 0 || size == 0 || size > chunk.MaxSize {
		return 0
	}
	made := 0
	for made < int(size) && at < len(rest) {
		var padded [5]byte
		copy(padded[:], rest[at:])
		e := parseElement(padded)
		if e.distance > made && !hasDictionary {
			return 0
		}
		at, made = at+e.takes, made+e.makes
	}
	if made != int(size) || at > len(rest) {
		return 0
	}
	return at
}

// element is a literal or a copy. It takes so many bytes of a block, and makes so many of its content.
type element struct {
	takes, makes int
	// distance is how far back a copy begins. It is zero for a literal, and for a copy that repeats the last one's.
	distance int
}

func parseElement(b [5]byte) element {
	const literal, shortCopy, copy2 = 0, 1, 2
	operand := func(from, bytes int) int {
		var padded [4]byte
		copy(padded[:], b[from:from+bytes])
		return int(binary.LittleEndian.Uint32(padded[:]))
	}
	upper := int(b[0] >> 2)
	switch b[0] & 3 {
	case literal:
		bytes := max(upper-59, 0)
		if bytes > 0 {
			upper = operand(1, bytes)
		}
		return element{takes: 1 + bytes + upper + 1, makes: upper + 1}
	case shortCopy:
		length, distance := upper&7, upper>>3<<8|int(b[1])
		if bytes := length - 4; distance == 0 && bytes > 0 {
			return element{takes: 2 + bytes, makes: operand(2, bytes) + [...]int{4, 1 << 8, 1 << 16}[bytes-1] + 4}
		}
		return element{takes: 2, makes: length + 4, distance: distance}
	case copy2:
		return element{takes: 3, makes: upper + 1, distance: operand(1, 2)}
	}
	return element{takes: 5, makes: upper + 1, distance: operand(1, 4)}
}
