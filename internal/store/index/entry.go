// Package index finds chunks in packs: a list of immutable runs on disk, and a map for what is not yet in a run.
package index

import (
	"bytes"
	"cmp"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// EntrySize is the length of an encoded entry: address(20) pack(4) offset(4) length-and-flags(4).
const EntrySize = 32

const (
	lengthMask = 1<<25 - 1
	costShift  = 25
	leafFlag   = 1 << 31
	mendedFlag = 1 << 30
	deltaFlag  = 1 << 29
)

// Entry says where a chunk is.
type Entry struct {
	Addr chunk.Addr
	pack.Location
	// Leaf means that the chunk has no children, so a walk need not read it.
	Leaf bool
	// Mended means that this copy stands in for a damaged one, which older chunks may point at.
	Mended bool
}

// Append encodes e.
func (e Entry) Append(dst []byte) []byte {
	word := e.Length | uint32(e.Cost)<<costShift
	if e.Leaf {
		word |= leafFlag
	}
	if e.Mended {
		word |= mendedFlag
	}
	if e.IsDelta {
		word |= deltaFlag
	}
	dst = binary.LittleEndian.AppendUint32(append(dst, e.Addr[:]...), e.Pack)
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint32(dst, e.Offset), word)
}

// DecodeEntry reads the first EntrySize bytes of b.
func DecodeEntry(b []byte) Entry {
	word := binary.LittleEndian.Uint32(b[28:])
	return Entry{
		Addr: chunk.Addr(b),
		Location: pack.Location{
			Pack: binary.LittleEndian.Uint32(b[20:]), Offset: binary.LittleEndian.Uint32(b[24:]),
			Length:  word & lengthMask,
			IsDelta: word&deltaFlag != 0, Cost: uint8(word >> costShift & pack.MaxCost),
		},
		Leaf: word&leafFlag != 0, Mended: word&mendedFlag != 0,
	}
}

func compareEntries(a, b *Entry) int {
	if order := cmp.Compare(binary.BigEndian.Uint64(a.Addr[:]), binary.BigEndian.Uint64(b.Addr[:])); order != 0 {
		return order
	}
	return bytes.Compare(a.Addr[:], b.Addr[:])
}
