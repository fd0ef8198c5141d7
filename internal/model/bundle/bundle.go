// Package bundle encodes the new chunks of a commit for their way down the tree. The bytes are made once, at the
// commit's origin, and every hop forwards them unchanged.
//
// A new chunk is mostly an edit of one that the ref's old target reaches, and which a node that is up to date therefore
// has. Such chunks are sent together as a patch.
//
// A commit's chunks are one stream of items. A short stream travels in its entry's record. A long one is cut into
// parts, which go ahead of the entry as a shipment, and the record then carries only a Reference to it.
package bundle

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// MaxSize bounds the uncompressed chunks of a part, and leaves room for the largest chunk at its end. The short bundle
// of a record may unpack to patch.MaxSize.
const MaxSize = chunk.MaxSize + 4<<20

// A bundle without items is empty. Otherwise it is version(1) and then any number of:
//
//	patched(1) length bytes        bytes is a patch; a bundle has one at most
//	signposts(1) length bytes      bytes is the signposts of that patch, which it follows
//	leaves(1) length bytes         bytes is the list of that patch's leaves, which follows its signposts
//	whole(1) length bytes          bytes is a chunk.Packed
//	delta(1) base(20) length bytes bytes is a chunk.Delta; only the logs of earlier releases have these
//	record(1) length bytes         bytes is a chunk.Packed and its checksum, as a pack has them
//	reference(1) id(8) after       a Reference
const (
	version = 1

	whole     = 0
	delta     = 1
	reference = 2
	record    = 3
	patched   = 4
	signposts = 5
	leaves    = 6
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

// Contents are the items of a bundle. Packed[i] is set if Chunks[i] came whole, and Edits[i] if it was made from an
// older chunk.
type Contents struct {
	Chunks    []chunk.Chunk
	Packed    []chunk.Packed
	Edits     []chunk.Edit
	Shipments []Reference
	// RecordAt[i] is the offset of Packed[i] in the bundle if its checksum follows it there, and otherwise zero.
	RecordAt []int
}

// StoredBytes is about what the chunks take on a disk, which may be far more than their bundle. c may be nil.
func (c *Contents) StoredBytes() (bytes int) {
	// A chunk has entries in an index and a log. A stored delta has earlier edits too, and at times a new base is due.
	const overhead, renewedPart = 100, 8
	for i := 0; c != nil && i < len(c.Chunks); i++ {
		size := len(c.Chunks[i].Data)
		if delta := c.Edits[i].Delta; delta != nil {
			size = len(delta) + size/renewedPart
		}
		bytes += overhead + size
	}
	return bytes
}

// DeclaredSize is the bytes that a long bundle says its chunks have. It is zero if they are few.
func DeclaredSize(bundle []byte) int {
	_, guide, _ := splitOpenable(bundle)
	return patch.DeclaredSize(guide.Signposts)
}

// IsInline reports whether a bundle carries all its chunks itself, and refers to no shipment. It unpacks nothing.
func IsInline(bundle []byte) bool {
	r := codec.NewReader(bundle[min(len(bundle), 1):]) // without the version
	for r.More() {
		switch r.Byte() {
		case whole, patched, signposts, leaves:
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
