// Package bundle encodes the new chunks of a commit for their way down the tree. The bytes are made once, at the
// commit's origin, and every hop forwards them unchanged.
//
// A new chunk is mostly an edit of one that the ref's old target reaches, and which a node that is up to date therefore
// has. It is sent as a delta against that base.
//
// A commit's chunks are one stream of items. A short stream travels in its entry's record. A long one is cut into
// parts, which go ahead of the entry as a shipment, and the record then carries only a Reference to it.
package bundle

import (
	"context"
	"encoding/binary"
	"fmt"

	"github.com/klauspost/compress/s2"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	// MaxSize bounds the uncompressed chunks of one bundle. It leaves room for the largest chunk at the end of a part.
	MaxSize = chunk.MaxSize + recordSize
	// itemOverhead is the least size that an item counts for, which bounds the number of items in a bundle.
	itemOverhead = 64
	// maxBases bounds the bytes of the bases of one bundle, which a receiver holds all at once.
	maxBases = 32 << 20
)

// A bundle without items is empty. Otherwise it is version(1) and then any number of:
//
//	whole(1) length bytes          bytes is a chunk.Packed
//	delta(1) base(20) length bytes bytes is a chunk.Delta
//	record(1) length bytes         bytes is a chunk.Packed and its checksum, as a pack has them
//	reference(1) id(8) after       a Reference
const (
	version = 1

	whole     = 0
	delta     = 1
	reference = 2
	record    = 3
)

// Reference names a shipment that went ahead of an entry.
type Reference struct {
	// ID is random.
	ID uint64
	// After is a position at which the bases of the shipment's deltas existed.
	After reflog.Position
}

// Refer adds references to a bundle.
func Refer(bundle []byte, shipments ...Reference) []byte {
	for _, shipment := range shipments {
		bundle = binary.LittleEndian.AppendUint64(append(begun(bundle), reference), shipment.ID)
		bundle = binary.AppendUvarint(bundle, uint64(shipment.After))
	}
	return bundle
}

func begun(bundle []byte) []byte {
	if len(bundle) == 0 {
		return append(bundle, version)
	}
	return bundle
}

// Contents are the items of a bundle. Chunks[i] came either whole, as Packed[i], or as the delta Edits[i]. The other of
// the two is zero.
type Contents struct {
	Chunks    []chunk.Chunk
	Packed    []chunk.Packed
	Edits     []chunk.Edit
	Shipments []Reference
	// RecordAt[i] is the offset of Packed[i] in the bundle if its checksum follows it there, and otherwise zero.
	RecordAt []int
}

// Unpack decodes and hashes the chunks of a bundle. It leaves out the deltas whose bases old lacks, and then returns
// the rest together with a *chunk.MissingError.
func Unpack(ctx context.Context, format chunk.Format, old chunk.Getter, bundle []byte) (Contents, error) {
	if len(bundle) == 0 {
		return Contents{}, nil
	}
	u := unpacker{
		format: format, old: old, reader: codec.NewReader(bundle), size: len(bundle), room: MaxSize, baseRoom: maxBases,
	}
	if got := u.reader.Byte(); got != version {
		return Contents{}, fmt.Errorf("unpack bundle: format version %d, and this release reads %d", got, version)
	}
	const usual = 8
	u.Chunks, u.Packed = make([]chunk.Chunk, 0, usual), make([]chunk.Packed, 0, usual)
	u.Edits, u.RecordAt = make([]chunk.Edit, 0, usual), make([]int, 0, usual)
	var missing error
	for u.reader.More() {
		if err := u.next(ctx); chunk.IsMissing(err) {
			missing = err
		} else if err != nil {
			return Contents{}, fmt.Errorf("unpack bundle: %w", err)
		}
	}
	if err := u.reader.Close(); err != nil {
		return Contents{}, fmt.Errorf("unpack bundle: %w", err)
	}
	return u.Contents, missing
}

type unpacker struct {
	Contents
	format               chunk.Format
	old                  chunk.Getter
	reader               *codec.Reader
	size, room, baseRoom int
}

func (u *unpacker) next(ctx context.Context) error {
	switch r := u.reader; r.Byte() {
	case reference:
		u.Shipments = append(u.Shipments, Reference{ID: r.Uint64(), After: reflog.Position(r.Uvarint())})
		return u.charge(0)
	case whole:
		return u.takeWhole(r.Bytes(), 0)
	case record:
		if bytes := r.Bytes(); len(bytes) > chunk.ChecksumSize {
			return u.takeWhole(bytes[:len(bytes)-chunk.ChecksumSize], u.size-r.Len()-len(bytes))
		}
	case delta:
		var base chunk.Addr
		r.Fill(base[:])
		return u.takeDelta(ctx, base, r.Bytes())
	}
	return codec.ErrMalformed
}

func (u *unpacker) takeWhole(packed chunk.Packed, recordAt int) error {
	if err := u.chargeBlock(packed); err != nil {
		return err
	}
	data, err := packed.Unpack(nil)
	if err == nil {
		u.add(data, packed, chunk.Edit{}, recordAt)
	}
	return err
}

func (u *unpacker) takeDelta(ctx context.Context, base chunk.Addr, block chunk.Delta) error {
	if err := u.chargeBlock(block); err != nil {
		return err
	}
	baseData, err := u.old.Get(ctx, base)
	if err != nil {
		return err
	}
	u.baseRoom -= len(baseData)
	if u.baseRoom < 0 {
		return fmt.Errorf("its bases are over the limit of %d bytes", maxBases)
	}
	data, err := block.Unpack(nil, baseData)
	if err == nil {
		u.add(data, nil, chunk.Edit{Base: chunk.Chunk{Addr: base, Data: baseData}, Delta: block}, 0)
	}
	return err
}

func (u *unpacker) add(data []byte, packed chunk.Packed, edit chunk.Edit, recordAt int) {
	u.Chunks = append(u.Chunks, chunk.Chunk{Addr: u.format.Hash(data), Data: data})
	u.Packed, u.Edits = append(u.Packed, packed), append(u.Edits, edit)
	u.RecordAt = append(u.RecordAt, recordAt)
}

func (u *unpacker) chargeBlock(block []byte) error {
	size, err := s2.DecodedLen(block)
	if err != nil {
		return codec.ErrMalformed
	}
	return u.charge(size)
}

func (u *unpacker) charge(size int) error {
	u.room -= max(size, itemOverhead)
	if u.room < 0 {
		return fmt.Errorf("over the limit of %d bytes", MaxSize)
	}
	return nil
}

// IsInline reports whether a bundle carries all its chunks itself, and refers to no shipment. It unpacks nothing.
func IsInline(bundle []byte) bool {
	r := codec.NewReader(bundle[min(len(bundle), 1):]) // without the version
	for r.More() {
		switch r.Byte() {
		case whole:
		case delta:
			var base chunk.Addr
			r.Fill(base[:])
		default:
			return false
		}
		r.Bytes()
	}
	return true
}
