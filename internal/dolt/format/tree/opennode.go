package tree

import (
	"crypto/sha512"
	"encoding/binary"
	"math"
	"slices"
	"sync"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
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
	heritage
}

// salts seed the hash that decides where nodes end. Each level has its own.
var salts = func() (salts [math.MaxUint8 + 1]uint64) {
	for level := range salts {
		sum := sha512.Sum512([]byte{byte(level + 1)})
		salts[level] = binary.LittleEndian.Uint64(sum[:])
	}
	return salts
}()

// nodePool keeps the nodes' buffers, which would otherwise be most of the garbage of a small edit.
var nodePool = sync.Pool{New: func() any { return new(openNode) }}

func newOpenNode(kind serial.Kind, level uint8) *openNode {
	o := nodePool.Get().(*openNode)
	o.raw.Kind, o.raw.Level, o.salt = kind, level, salts[level]
	o.reset()
	return o
}

func (o *openNode) reset() {
	raw := &o.raw
	raw.Keys, raw.Values, raw.ValueAddrs, raw.Counts = raw.Keys[:0], raw.Values[:0], raw.ValueAddrs[:0], raw.Counts[:0]
	raw.KeyOffsets, raw.ValueOffsets = append(raw.KeyOffsets[:0], 0, 0), append(raw.ValueOffsets[:0], 0, 0)
	raw.Total, o.count, o.lastUnder = 0, 0, 0
	o.heritage.reset()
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
	return o.isBoundary(key, before, o.size()) && (raw.Level == 0 || o.count > 1)
}

// addRun takes the entries of n from first up to end, none of which ends the node. valueAddrs may be nil.
func (o *openNode) addRun(n *Node, first, end int, valueAddrs func([]int, []byte) []int) {
	raw := &o.raw
	if valueAddrs != nil && raw.Level == 0 {
		var addrs []int
		for i, shift := first, len(raw.Values)-n.values.start(first); i < end; i++ {
			addrs = valueAddrs(addrs[:0], n.values.at(i))
			for _, at := range addrs {
				raw.ValueAddrs = binary.LittleEndian.AppendUint16(raw.ValueAddrs, uint16(shift+n.values.start(i)+at))
			}
		}
	}
	raw.KeyOffsets = n.keys.appendEnds(raw.KeyOffsets, len(raw.Keys), first, end)
	o.lastUnder = o.countRun(n, first, end)
	raw.Keys, raw.Values = n.keys.appendRun(raw.Keys, first, end), n.values.appendRun(raw.Values, first, end)
	raw.Total += n.before(end) - n.before(first)
	o.count += end - first
	o.lastKey = raw.Keys[len(raw.Keys)-len(n.keys.at(end-1)):]
}

// countRun adds a run's value offsets to a leaf, or its subtree counts to an inner node. It returns the number of leaf
// entries under the run's last entry.
func (o *openNode) countRun(n *Node, first, end int) (lastUnder uint64) {
	raw := &o.raw
	if raw.Level == 0 {
		raw.ValueOffsets = n.values.appendEnds(raw.ValueOffsets, len(raw.Values), first, end)
		return 1
	}
	raw.Counts, lastUnder = slices.Grow(raw.Counts, 2*(n.count-first)), o.lastUnder
	for i := first; i < end; i++ {
		under := n.under(i)
		raw.Counts, lastUnder = binary.AppendVarint(raw.Counts, int64(under-lastUnder)), under
	}
	return lastUnder
}

// start is where item i begins, or for the count where the last one ends.
func (it *items) start(i int) int {
	if it.width > 0 || it.offsets == nil {
		return i * it.width
	}
	return int(binary.LittleEndian.Uint16(it.offsets[2*i:]))
}

func (it *items) between(first, end int) []byte { return it.data[it.start(first):it.start(end)] }

// appendRun also makes room for the rest of the items and one more, which mostly follow.
func (it *items) appendRun(dst []byte, first, end int) []byte {
	dst = slices.Grow(dst, len(it.data)-it.start(first)+len(it.at(first)))
	return append(dst, it.between(first, end)...)
}

// appendEnds adds the offsets at which the items from first up to end would end, if the first began at base.
func (it *items) appendEnds(dst chunk.Offsets, base, first, end int) []byte {
	if base -= it.start(first); it.offsets != nil {
		dst.AddShifted(it.offsets[2*first+2:2*end+2], base)
		return dst
	}
	for i := first; i < end; i++ {
		dst.Add(base + it.start(i+1))
	}
	return dst
}

// runEnd returns the first entry of n, from first on and before end, that may end the node if those before it are added.
// That depends only on its key and on the node's size so far. So if the node is as full as n was there, only the last
// of n may, and no key need be hashed.
func (o *openNode) runEnd(n *Node, first, end int) int {
	size := o.size()
	shift := size - n.keys.start(first) - n.values.start(first)
	if shift == 0 && o.count == first {
		return min(end, n.count-1)
	}
	for i := first; i < end; i++ {
		before := size
		if size = shift + n.keys.start(i+1) + n.values.start(i+1); o.isBoundary(n.keys.at(i), before, size) {
			return i
		}
	}
	return end
}

// isBoundary draws from a key's hash, so that sizes of nodes follow a Weibull distribution.
func (o *openNode) isBoundary(key []byte, sizeBefore, size int) bool {
	if size < minNodeSize || size > maxNodeSize {
		return size > maxNodeSize
	}
	return endsAt(uint32(xxh3.HashSeed(key, o.salt)), sizeBefore, size)
}

// endsAt reports whether a node ends with the entry that has this hash and takes it from one size to the other.
func endsAt(hash uint32, sizeBefore, size int) bool {
	// The chance is below the growth of the hazard, which decides nearly all draws without an exponential. Up to twice
	// the target, rounding moves the chance by far less than the margin.
	const margin = 1e-6
	hazardBefore, hazardAfter := hazard(sizeBefore), hazard(size)
	if size <= 2*targetNodeSize && float64(hash) > (hazardAfter-hazardBefore+margin)*math.MaxUint32 {
		return false
	}
	before, after := -math.Expm1(-hazardBefore), -math.Expm1(-hazardAfter)
	return 1-before <= 0 || float64(hash)/math.MaxUint32 < (after-before)/(1-before)
}

// hazard is the cumulative hazard of the distribution of sizes.
func hazard(size int) float64 {
	t := float64(size) / targetNodeSize
	return t * t * t * t
}

func (o *openNode) encode() []byte { return o.raw.Encode() }
