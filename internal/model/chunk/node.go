package chunk

import (
	"math"
	"sort"
)

// Node is the entries of a tree's node, without the lengths and totals that follow from them. What keys and values
// mean, and how they are ordered, is not known here.
type Node struct {
	Level        uint8
	Keys, Values Column
	// Above level 0, each value is an address, and Weights has the number of leaf entries under each.
	Weights []uint64
	// Addrs has, at level 0, where addresses lie in Values.Bytes.
	Addrs Offsets
}

// Column is the keys or the values of a node, side by side. Offsets has where each begins, and then len(Bytes).
type Column struct {
	Bytes   []byte
	Offsets Offsets
}

// At returns the bytes of entry i.
func (c *Column) At(i int) []byte { return c.Bytes[c.Offsets.At(i):c.Offsets.At(i+1)] }

// End makes an entry of what was appended to Bytes since the last.
func (c *Column) End() { c.Offsets.Add(len(c.Bytes)) }

func (c *Column) reset() { c.Bytes, c.Offsets = c.Bytes[:0], append(c.Offsets[:0], 0, 0) }

func (c *Column) addRun(from *Column, first, end int) {
	start := from.Offsets.At(first)
	c.Offsets.AddShifted(from.Offsets[2*first+2:2*end+2], len(c.Bytes)-start)
	c.Bytes = append(c.Bytes, from.Bytes[start:from.Offsets.At(end)]...)
}

func (c *Column) isSound() bool {
	count := c.Offsets.Len()
	return count > 0 && c.Offsets.At(0) == 0 && c.Offsets.At(count-1) == len(c.Bytes) && c.Offsets.Rise()
}

// alike counts the equal entries from i in c and from j in other, up to most.
func (c *Column) alike(i int, other *Column, j, most int) int {
	start, otherStart := c.Offsets.At(i), other.Offsets.At(j)
	end := start + CommonPrefix(c.Bytes[start:c.Offsets.At(i+most)], other.Bytes[otherStart:])
	most = sort.Search(most, func(n int) bool { return c.Offsets.At(i+n+1) > end })
	ends, otherEnds := c.Offsets[2*i+2:][:2*most], other.Offsets[2*j+2:]
	if start == otherStart {
		return CommonPrefix(ends, otherEnds) / 2
	}
	for n := range most {
		if ends.At(n)-start != otherEnds.At(n)-otherStart {
			return n
		}
	}
	return most
}

// Len counts the entries.
func (n *Node) Len() int { return n.Keys.Offsets.Len() - 1 }

// IsSound reports whether the fields agree. The other methods count on that.
func (n *Node) IsSound() bool {
	if !n.Keys.isSound() || !n.Values.isSound() || len(n.Keys.Offsets) != len(n.Values.Offsets) {
		return false
	}
	if n.Level > 0 {
		return len(n.Weights) == n.Len() && len(n.Addrs) == 0
	}
	return n.Addrs.Rise()
}

// IsOverfull reports whether a node has outgrown its offsets.
func (n *Node) IsOverfull() bool {
	return max(len(n.Keys.Bytes), len(n.Values.Bytes), n.Len(), n.Addrs.Len()) > math.MaxUint16
}

// Reset empties a node that owns its memory.
func (n *Node) Reset(level uint8) {
	n.Level, n.Weights, n.Addrs = level, n.Weights[:0], n.Addrs[:0]
	n.Keys.reset()
	n.Values.reset()
}

// AddRun appends the entries of a node of the same level, from first up to end.
func (n *Node) AddRun(from *Node, first, end int) {
	if n.Level > 0 {
		n.Weights = append(n.Weights, from.Weights[first:end]...)
	}
	start := from.Values.Offsets.At(first)
	n.Addrs.AddShifted(from.Addrs.Between(start, from.Values.Offsets.At(end)), len(n.Values.Bytes)-start)
	n.Keys.addRun(&from.Keys, first, end)
	n.Values.addRun(&from.Values, first, end)
}

// Alike counts the entries with equal keys and values, from i on in n and from j on in other.
func (n *Node) Alike(i int, other *Node, j int) int {
	count := n.Values.alike(i, &other.Values, j, min(n.Len()-i, other.Len()-j, 1))
	if count > 0 {
		count = n.Keys.alike(i, &other.Keys, j, min(n.Len()-i, other.Len()-j))
	}
	return n.Values.alike(i, &other.Values, j, count)
}
