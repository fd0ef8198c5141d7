// Package serial reads and writes Dolt's chunks, each a FlatBuffer behind a four-byte frame:
//
//	27(1) length(3, big-endian) root-offset(4) file-id(4) ...
//
// Decoders check every offset and return slices of their input. Encoders build fields in Dolt's order,
// because the same content gets the same address only with the same layout.
package serial

import (
	"encoding/binary"
	"errors"
	"fmt"

	flatbuffers "github.com/google/flatbuffers/go"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// The one generation of Dolt's storage that this package knows.
const (
	FormatName     = "__DOLT__"
	StoreVersion   = "5"
	FeatureVersion = 7
)

const (
	frameMarker = 27
	frameSize   = 4
	headerSize  = frameSize + 8
)

// Classes of decoding errors.
var (
	// ErrMalformed means that the bytes are not what any Dolt writes.
	ErrMalformed = errors.New("malformed Dolt data")
	// ErrUnsupported means that they may be fine, but come from a newer Dolt or another product.
	ErrUnsupported = errors.New("unsupported Dolt data")
)

// Kind is a message's four-letter file id.
type Kind uint32

// The kinds of message.
const (
	KindStoreRoot   Kind = 'S'<<24 | 'T'<<16 | 'R'<<8 | 'T'
	KindCommit      Kind = 'D'<<24 | 'C'<<16 | 'M'<<8 | 'T'
	KindTag         Kind = 'D'<<24 | 'T'<<16 | 'A'<<8 | 'G'
	KindWorkingSet  Kind = 'W'<<24 | 'R'<<16 | 'S'<<8 | 'T'
	KindRootValue   Kind = 'R'<<24 | 'T'<<16 | 'V'<<8 | 'L'
	KindTable       Kind = 'D'<<24 | 'T'<<16 | 'B'<<8 | 'L'
	KindTupleMap    Kind = 'T'<<24 | 'U'<<16 | 'P'<<8 | 'M'
	KindAddressMap  Kind = 'A'<<24 | 'D'<<16 | 'R'<<8 | 'M'
	KindClosure     Kind = 'C'<<24 | 'M'<<16 | 'C'<<8 | 'L'
	KindBlob        Kind = 'B'<<24 | 'L'<<16 | 'O'<<8 | 'B'
	KindArtifacts   Kind = 'A'<<24 | 'R'<<16 | 'T'<<8 | 'M'
	KindVectorIndex Kind = 'I'<<24 | 'V'<<16 | 'F'<<8 | 'F'
	KindStashList   Kind = 'S'<<24 | 'L'<<16 | 'S'<<8 | 'T'
	KindStash       Kind = 'S'<<24 | 'T'<<16 | 'S'<<8 | 'H'
	KindStatistics  Kind = 'S'<<24 | 'T'<<16 | 'A'<<8 | 'T'
	KindTuple       Kind = 'T'<<24 | 'U'<<16 | 'P'<<8 | 'L'
	KindSchema      Kind = 'D'<<24 | 'S'<<16 | 'C'<<8 | 'H'
	KindForeignKeys Kind = 'D'<<24 | 'F'<<16 | 'K'<<8 | 'C'
)

func (k Kind) String() string { return string(binary.BigEndian.AppendUint32(nil, uint32(k))) }

// slots is the number of fields that Dolt defines for the kind's root table, or 0 for an unknown kind.
func (k Kind) slots() int {
	switch k {
	case KindStoreRoot, KindStashList, KindStatistics, KindTuple, KindForeignKeys:
		return 1
	case KindRootValue, KindClosure, KindBlob, KindStash:
		return 5
	case KindTag, KindAddressMap:
		return 6
	case KindTable:
		return 7
	case KindWorkingSet, KindSchema:
		return 8
	case KindArtifacts, KindVectorIndex:
		return 10
	case KindTupleMap, KindCommit:
		return 12
	}
	return 0
}

// KindOf returns the file id of a message, or 0 if data is not framed as one.
func KindOf(data []byte) Kind {
	if len(data) < headerSize || data[0] != frameMarker ||
		int(binary.BigEndian.Uint32(data)&(1<<24-1)) != len(data)-frameSize {
		return 0
	}
	return Kind(binary.BigEndian.Uint32(data[frameSize+4:]))
}

// CheckFormat refuses a store of another generation, by name.
func CheckFormat(format, storeVersion string) error {
	if format != FormatName || storeVersion != StoreVersion {
		return fmt.Errorf("%w: the store has format %.40q, version %.40q, and this release reads %s, version %s",
			ErrUnsupported, format, storeVersion, FormatName, StoreVersion)
	}
	return nil
}

// builder adds Dolt's idioms to the FlatBuffers builder.
type builder struct{ *flatbuffers.Builder }

type offset = flatbuffers.UOffsetT

func newBuilder(size int) builder { return builder{flatbuffers.NewBuilder(size)} }

func (b builder) addr(a chunk.Addr) offset { return b.CreateByteVector(a[:]) }

// optional leaves the field out if s is empty.
func (b builder) optional(s string) offset {
	if s == "" {
		return 0
	}
	return b.CreateString(s)
}

func (b builder) uint16s(values []uint16) offset {
	b.StartVector(2, len(values), 2)
	for i := len(values) - 1; i >= 0; i-- {
		b.PlaceUint16(values[i])
	}
	return b.EndVector(len(values))
}

func (b builder) flags(n int, flag func(i int) bool) offset {
	b.StartVector(1, n, 1)
	for i := n - 1; i >= 0; i-- {
		b.PrependBool(flag(i))
	}
	return b.EndVector(n)
}

// list writes n tables or strings, last first, and then the vector of them.
func (b builder) list(n int, write func(i int) offset) offset {
	items := make([]offset, n)
	for i := n - 1; i >= 0; i-- {
		items[i] = write(i)
	}
	b.StartVector(4, n, 4)
	for i := n - 1; i >= 0; i-- {
		b.PrependUOffsetT(items[i])
	}
	return b.EndVector(n)
}

func (b builder) set(slot int, value offset) { b.PrependUOffsetTSlot(slot, value, 0) }
func (b builder) flag(slot int, value bool)  { b.PrependBoolSlot(slot, value, false) }

// finish ends the root table and frames the message. One of 16 MiB or more gets a frame that no decoder accepts.
func (b builder) finish(kind Kind) []byte {
	var id [4]byte
	binary.BigEndian.PutUint32(id[:], uint32(kind))
	b.FinishWithFileIdentifier(b.EndObject(), id[:])
	b.Prep(1, frameSize)
	data := b.Bytes[b.Head()-frameSize:]
	frame(data)
	return data
}

func frame(data []byte) {
	binary.BigEndian.PutUint32(data, uint32(len(data)-frameSize))
	data[0] = frameMarker
}
