package serial

import (
	"encoding/binary"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// ClosureKeySize is the length of a CMCL key: a height, then a commit's address.
const ClosureKeySize = 8 + chunk.AddrSize

// Node is the raw fields of a TUPM, ADRM, CMCL or BLOB message. Package tree checks that they agree.
// Offsets and positions are little-endian uint16s.
type Node struct {
	Kind  Kind
	Level uint8
	// Total is the number of leaf entries under the node.
	Total uint64
	// Keys have no offsets in a CMCL.
	Keys, KeyOffsets []byte
	// Values are addresses above level 0 and in an ADRM, the payload in a BLOB leaf, and absent in a CMCL leaf.
	// Only a TUPM leaf has ValueOffsets, and ValueAddrs, the positions of the addresses inside Values.
	Values, ValueOffsets, ValueAddrs []byte
	// Counts has, above level 0, the change in Total from each child to the next, as varints.
	Counts []byte
}

// DecodeNode reads a node of any of the four kinds.
func DecodeNode(data []byte) (Node, error) {
	var r reader
	o := r.open(data)
	n := Node{Kind: r.kind}
	// Every kind ends with the counts, the total and the level, but for the positions of the addresses in a TUPM's keys.
	last := r.kind.slots() - 1
	if r.kind == KindTupleMap {
		last--
	}
	switch {
	case r.err != nil:
		return n, r.err
	case n.Kind != KindTupleMap && n.Kind != KindAddressMap && n.Kind != KindClosure && n.Kind != KindBlob:
		return n, fmt.Errorf("%w: found a %s message in place of a tree node", ErrMalformed, n.Kind)
	}
	n.Counts, n.Total, n.Level = r.bytes(o, last-2), r.uint64(o, last-1), r.uint8(o, last)
	switch {
	case n.Kind == KindAddressMap:
		n.Keys, n.KeyOffsets, n.Values = r.bytes(o, 0), r.vector(o, 1, 2), r.addrs(o, 2)
	case n.Kind == KindClosure:
		n.Keys, n.Values = r.bytes(o, 0), r.addrs(o, 1)
	case n.Kind == KindBlob && n.Level == 0:
		n.Values = r.bytes(o, 0)
	case n.Kind == KindBlob:
		n.Values = r.addrs(o, 1)
	case n.Level == 0:
		n.Keys, n.KeyOffsets = r.bytes(o, 0), r.vector(o, 1, 2)
		n.Values, n.ValueOffsets, n.ValueAddrs = r.bytes(o, 3), r.vector(o, 4, 2), r.vector(o, 6, 2)
	default:
		n.Keys, n.KeyOffsets, n.Values = r.bytes(o, 0), r.vector(o, 1, 2), r.addrs(o, 7)
	}
	return n, r.err
}

// Encode writes the message, leaving out the fields that its kind and level do not have.
func (n *Node) Encode() []byte {
	if n.Kind == KindTupleMap {
		return n.encodeTupleMap(nil)
	}
	b := newBuilder(n.mostBytes())
	leaf := n.Level == 0
	fields := make([]offset, 0, 4)
	switch {
	case n.Kind == KindAddressMap:
		fields = append(fields, b.CreateByteVector(n.Keys), b.rawUint16s(n.KeyOffsets))
	case n.Kind == KindClosure:
		fields = append(fields, b.CreateByteVector(n.Keys))
	case leaf:
		fields = append(fields, b.CreateByteVector(n.Values))
	default:
		fields = append(fields, 0)
	}
	if !leaf || n.Kind == KindAddressMap {
		fields = append(fields, b.CreateByteVector(n.Values))
	}
	if !leaf {
		fields = append(fields, b.CreateByteVector(n.Counts))
	}
	slots := n.Kind.slots()
	b.StartObject(slots)
	for slot, field := range fields {
		b.set(slot, field)
	}
	b.PrependUint64Slot(slots-2, n.Total, 0)
	b.PrependUint8Slot(slots-1, n.Level, 0)
	return b.finish(n.Kind)
}

func (n *Node) mostBytes() int {
	return 128 + len(n.Keys) + len(n.KeyOffsets) + len(n.Values) + len(n.ValueOffsets) + len(n.ValueAddrs) + len(n.Counts)
}

// rawUint16s lays them out as a vector of bytes, which differs only in its length.
func (b builder) rawUint16s(raw []byte) offset {
	vector := b.CreateByteVector(raw)
	binary.LittleEndian.PutUint32(b.Bytes[b.Head():], uint32(len(raw)/2))
	return vector
}
