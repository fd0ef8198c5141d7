package tree

import (
	"crypto/sha512"
	"encoding/binary"
	"math"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/serial"
)

// Sizes of a node's keys and values together. They are Dolt's, and decide every address.
const (
	minNodeSize    = 512
	targetNodeSize = 4096
	maxNodeSize    = 16384
	// MaxEntrySize bounds a key and its value together, since offsets have 16 bits.
	MaxEntrySize = math.MaxUint16
	// MaxKeySize lets an inner node hold the two entries that it must.
	MaxKeySize = MaxEntrySize/2 - 20
)

// openNode gathers the entries of the node that is being written at one level.
type openNode struct {
	raw   serial.Node
	count int
	// lastKey points into raw.Keys.
	lastKey   []byte
	lastUnder uint64
	salt      uint64
	// ended is the share of nodes that end at or below the present size, or 0 if that is not yet worked out.
	ended float64
}

func newOpenNode(kind serial.Kind, level uint8) *openNode {
	sum := sha512.Sum512([]byte{level + 1})
	o := &openNode{raw: serial.Node{Kind: kind, Level: level}, salt: binary.LittleEndian.Uint64(sum[:])}
	o.reset()
	return o
}

func (o *openNode) reset() {
	raw := &o.raw
	raw.Keys, raw.Values, raw.ValueAddrs, raw.Counts = raw.Keys[:0], raw.Values[:0], raw.ValueAddrs[:0], raw.Counts[:0]
	raw.KeyOffsets, raw.ValueOffsets = append(raw.KeyOffsets[:0], 0, 0), append(raw.ValueOffsets[:0], 0, 0)
	raw.Total, o.count, o.lastUnder, o.ended = 0, 0, 0, 0
}

func (o *openNode) size() int { return len(o.raw.Keys) + len(o.raw.Values) }

// add takes an entry that stands for under leaf entries, with addresses at the given positions of its value,
// and reports whether the node ends with it.
func (o *openNode) add(key, value []byte, under uint64, addrs []int) bool {
	raw := &o.raw
	for _, at := range addrs {
		raw.ValueAddrs = binary.LittleEndian.AppendUint16(raw.ValueAddrs, uint16(len(raw.Values)+at))
	}
	before := o.size()
	raw.Keys, raw.Values = append(raw.Keys, key...), append(raw.Values, value...)
	raw.KeyOffsets = binary.LittleEndian.AppendUint16(raw.KeyOffsets, uint16(len(raw.Keys)))
	if raw.Level == 0 {
		raw.ValueOffsets = binary.LittleEndian.AppendUint16(raw.ValueOffsets, uint16(len(raw.Values)))
	} else {
		raw.Counts = binary.AppendVarint(raw.Counts, int64(under-o.lastUnder))
	}
	raw.Total += under
	o.count++
	o.lastKey, o.lastUnder = raw.Keys[len(raw.Keys)-len(key):], under
	return o.crossesBoundary(before) && (raw.Level == 0 || o.count > 1)
}

// crossesBoundary draws from the last key's hash, so that sizes of nodes follow a Weibull distribution.
func (o *openNode) crossesBoundary(sizeBefore int) bool {
	size := o.size()
	if size < minNodeSize || size > maxNodeSize {
		return size > maxNodeSize
	}
	before := o.ended
	if before == 0 {
		before = weibull(sizeBefore)
	}
	o.ended = weibull(size)
	draw := float64(uint32(xxh3.HashSeed(o.lastKey, o.salt))) / math.MaxUint32
	return 1-before <= 0 || draw < (o.ended-before)/(1-before)
}

func weibull(size int) float64 {
	t := float64(size) / targetNodeSize
	return -math.Expm1(-(t * t * t * t))
}

func (o *openNode) encode() []byte { return o.raw.Encode() }
