package tuple

import (
	"math"
	"math/bits"

	"github.com/relaychain/relaychain/internal/base/zorder"
)

// Cell is the first field of a spatial index's key: the smallest aligned square that holds a shape. Its first byte is
// the level, the log of the square's side. The rest is the low corner on a Z-order curve.
type Cell [17]byte

// TopLevel is the level of the one cell that holds the whole plane.
const TopLevel = 64

// Box is a rectangle, edges included.
type Box struct{ MinX, MinY, MaxX, MaxY float64 }

// corner is x and y as sortable integers.
type corner [2]uint64

func (b Box) corners() (low, high corner) {
	return corner{sortableBits(b.MinX), sortableBits(b.MinY)}, corner{sortableBits(b.MaxX), sortableBits(b.MaxY)}
}

// Cell returns the cell under which a shape with this bounding box is indexed.
func (b Box) Cell() Cell {
	low, high := b.corners()
	level := bits.Len64((low[0] ^ high[0]) | (low[1] ^ high[1]))
	return low.truncate(level).cell(level)
}

// NextCell returns the first cell, from the given one on, that touches the box. If there is none, ok is false.
func (b Box) NextCell(from Cell) (next Cell, ok bool) {
	level := int(from[0])
	if level > TopLevel {
		return Cell{}, false
	}
	low, high := b.withBothZeros().corners()
	if at, ok := nextInside(from.corner(), low.truncate(level), high.truncate(level)); ok {
		return at.cell(level), true
	}
	return low.truncate(level + 1).cell(level + 1), level < TopLevel
}

// withBothZeros widens an edge at zero, since -0 and +0 are equal coordinates but different cells.
func (b Box) withBothZeros() Box {
	negativeZero := math.Copysign(0, -1)
	widen := func(edge, zero float64) float64 {
		if edge == 0 {
			return zero
		}
		return edge
	}
	return Box{widen(b.MinX, negativeZero), widen(b.MinY, negativeZero), widen(b.MaxX, 0), widen(b.MaxY, 0)}
}

// nextInside is Tropf and Herzog's BIGMIN: the first point of the curve, from at on, between low and high.
func nextInside(at, low, high corner) (next corner, ok bool) {
	if low[0] <= at[0] && at[0] <= high[0] && low[1] <= at[1] && at[1] <= high[1] {
		return at, true
	}
	for i := 127; i >= 0; i-- {
		axis, bit := i&1, uint64(1)<<(i>>1)
		atSet, lowSet, highSet := at[axis]&bit != 0, low[axis]&bit != 0, high[axis]&bit != 0
		upperHalf := high[axis] &^ (bit - 1)
		switch {
		case lowSet == highSet && atSet == lowSet:
		case lowSet == highSet && atSet:
			return next, ok
		case lowSet == highSet:
			return low, true
		case atSet:
			low[axis] = upperHalf
		default:
			next, ok = low, true
			next[axis] = upperHalf
			high[axis] = upperHalf - 1
		}
	}
	return next, ok
}

func (c corner) truncate(level int) corner {
	return corner{c[0] >> level << level, c[1] >> level << level}
}

func (c corner) cell(level int) (cell Cell) {
	cell[0] = byte(level)
	*(*[zorder.Size]byte)(cell[1:]) = zorder.Weave(c)
	return cell
}

func (c Cell) corner() corner { return zorder.Unweave([zorder.Size]byte(c[1:])) }
