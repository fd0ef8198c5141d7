package serial

import (
	"encoding/binary"
	"math"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// addrOffsets begins with the offsets of the values of any inner node.
var addrOffsets = func() (offsets chunk.Offsets) {
	for at := 0; at <= math.MaxUint16; at += chunk.AddrSize {
		offsets.Add(at)
	}
	return offsets
}()

// OpenNode implements chunk.Format, for the nodes of tables and indexes.
func (Format) OpenNode(n *chunk.Node, data []byte) bool {
	if KindOf(data) != KindTupleMap {
		return false
	}
	raw, err := DecodeNode(data)
	if err != nil {
		return false
	}
	*n = chunk.Node{
		Level: raw.Level, Weights: n.Weights[:0], Addrs: raw.ValueAddrs,
		Keys:   chunk.Column{Bytes: raw.Keys, Offsets: raw.KeyOffsets},
		Values: chunk.Column{Bytes: raw.Values, Offsets: raw.ValueOffsets},
	}
	if n.Level > 0 {
		n.Values.Offsets = addrOffsets[:min(len(raw.KeyOffsets), len(addrOffsets))]
	}
	for weight, rest := int64(0), raw.Counts; len(rest) > 0; {
		change, size := binary.Varint(rest)
		if size <= 0 {
			return false
		}
		weight, rest = weight+change, rest[size:]
		n.Weights = append(n.Weights, uint64(weight))
	}
	return n.IsSound()
}

// EncodeNode implements chunk.Format.
func (Format) EncodeNode(buf []byte, n *chunk.Node) []byte {
	var counts [1024]byte
	raw := Node{
		Kind: KindTupleMap, Level: n.Level, Keys: n.Keys.Bytes, KeyOffsets: n.Keys.Offsets, Values: n.Values.Bytes,
		Counts: counts[:0],
	}
	if n.Level == 0 {
		raw.Total, raw.ValueOffsets, raw.ValueAddrs = uint64(n.Len()), n.Values.Offsets, n.Addrs
	}
	var last uint64
	for _, weight := range n.Weights {
		raw.Counts = binary.AppendVarint(raw.Counts, int64(weight-last))
		raw.Total, last = raw.Total+weight, weight
	}
	return raw.encodeTupleMap(buf)
}
