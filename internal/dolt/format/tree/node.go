package tree

import (
	"encoding/binary"
	"fmt"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Node is an immutable, checked view of a node's bytes. Above level 0, entry i is the last key of child i and its
// address.
type Node struct {
	keys, values items
	count        int
	kind         serial.Kind
	level        uint8
	// ends[i] is the number of leaf entries under children 0 to i. A leaf has none.
	ends []uint64
	data []byte
	// verdict is nil until the node has been checked under a layout with a Doubt.
	verdict atomic.Pointer[verdict]
}

// items are byte strings back to back, with offsets, or all of one width, or both.
type items struct {
	data    []byte
	offsets chunk.Offsets
	width   int
}

func (it *items) at(i int) []byte {
	if it.width > 0 || it.offsets == nil {
		return it.data[i*it.width : (i+1)*it.width : (i+1)*it.width]
	}
	bounds := binary.LittleEndian.Uint32(it.offsets[2*i:])
	return it.data[bounds&0xffff : bounds>>16 : bounds>>16]
}

// holds reports whether at is safe for exactly n items.
func (it *items) holds(n int) bool {
	if it.offsets == nil {
		return len(it.data) == n*it.width
	}
	return len(it.offsets) == 2*(n+1) && it.offsets.At(n) == len(it.data) && (it.noteWidth(n) || it.offsets.Rise())
}

// noteWidth lets at do without the offsets, which are in another part of memory, if the n items are equally long.
func (it *items) noteWidth(n int) bool {
	if n == 0 || !it.offsets.AreEvery(len(it.data)/n) {
		return false
	}
	it.width = len(it.data) / n
	return true
}

// ParseNode checks a TUPM, ADRM or CMCL message, and keeps data.
func ParseNode(data []byte) (*Node, error) {
	n := new(Node)
	if err := n.parse(data); err != nil {
		return nil, err
	}
	return n, nil
}

// parse replaces n, and reuses its memory.
func (n *Node) parse(data []byte) error {
	raw, err := serial.DecodeNode(data)
	if err != nil {
		return err
	}
	*n = Node{
		kind: raw.Kind, level: raw.Level, data: data, ends: n.ends[:0], count: max(len(raw.KeyOffsets)/2-1, 0),
		keys:   items{data: raw.Keys, offsets: raw.KeyOffsets},
		values: items{data: raw.Values, offsets: raw.ValueOffsets},
	}
	if raw.Kind == serial.KindClosure {
		n.keys.width, n.count = serial.ClosureKeySize, len(raw.Keys)/serial.ClosureKeySize
	}
	if raw.Level > 0 || raw.Kind == serial.KindAddressMap {
		n.values.width = chunk.AddrSize
	}
	if raw.Kind == serial.KindBlob || !n.keys.holds(n.count) || !n.values.holds(n.count) ||
		raw.Level > 0 && !n.readCounts(raw.Counts) {
		return fmt.Errorf("%w: the parts of a %s node disagree", serial.ErrMalformed, raw.Kind)
	}
	return nil
}

func (n *Node) readCounts(deltas []byte) bool {
	n.ends = slices.Grow(n.ends, n.count)[:n.count]
	var count, total int64
	for i := range n.ends {
		delta, size := binary.Varint(deltas)
		count += delta
		total += count
		if size <= 0 || count <= 0 || total <= 0 {
			return false
		}
		n.ends[i], deltas = uint64(total), deltas[size:]
	}
	return n.count > 0
}

// Bytes returns the message, to embed in another or to Put. Callers must not change it.
func (n *Node) Bytes() []byte { return n.data }

// Level is zero for a leaf.
func (n *Node) Level() int { return int(n.level) }

// before is the number of leaf entries that precede entry i.
func (n *Node) before(i int) uint64 {
	if n.level == 0 || i == 0 {
		return uint64(i)
	}
	return n.ends[i-1]
}

// under is the number of leaf entries that entry i stands for.
func (n *Node) under(i int) uint64 { return n.before(i+1) - n.before(i) }

// search returns the first entry from low on whose key has reached the goal, or the count.
func (n *Node) search(low int, reached Predicate) (int, error) {
	return n.searchBetween(low, n.count, reached)
}

// searchBetween returns high if no key before it has reached the goal.
func (n *Node) searchBetween(low, high int, reached Predicate) (int, error) {
	for low < high {
		middle := int(uint(low+high) >> 1)
		yes, err := reached(n.keys.at(middle))
		if err != nil {
			return 0, err
		}
		if yes {
			high = middle
		} else {
			low = middle + 1
		}
	}
	return low, nil
}
