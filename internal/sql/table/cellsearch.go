package table

import (
	"bytes"
	"math"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// cellSearch selects the cells of a spatial index that may hold shapes which meet an area.
//
// As in Dolt, a shape's cell holds its vertices. On the globe its edges may leave the cell, by an amount that the
// cell's size bounds, so each level is searched with its own margin. A shape that crosses the date line or goes around
// a pole has longitudes of both signs. That puts it in the one cell of the top level, which every search reads. Empty
// shapes are there too.
type cellSearch struct {
	area geometry.Area
	// sieve, unless it is nil, drops some entries of the selected cells.
	sieve *sieve
	// from is the cell that was last asked about. The rectangles are for its level.
	from       tuple.Cell
	selected   bool
	rectangles []rectangle
	// coarse is set if that level's cells are so large that many of their shapes miss the area.
	coarse bool

	// candidates wait to be read, and ended says that the index has no more. The rest is memory for gathering them.
	candidates, room []candidate
	ended            bool
	keyBytes         []byte
}

type rectangle struct {
	tuple.Box
	// next is the first cell that the rectangle touches, from one that is not after cellSearch.from on.
	next tuple.Cell
}

func isBefore(a, b *tuple.Cell) bool { return bytes.Compare(a[:], b[:]) < 0 }

// next returns the given cell if it is selected. Otherwise it returns a later one, before which none is.
func (s *cellSearch) next(from tuple.Cell) tuple.Cell {
	if s.selected && from == s.from {
		return from
	}
	if s.rectangles == nil || from[0] != s.from[0] || isBefore(&from, &s.from) { // as after a scout
		s.startAt(from)
	}
	next := tuple.Cell{from[0] + 1}
	for i := range s.rectangles {
		r := &s.rectangles[i]
		if isBefore(&r.next, &from) {
			r.advance(from)
		}
		if isBefore(&r.next, &next) {
			next = r.next
		}
	}
	s.from, s.selected = from, next == from
	return next
}

func (s *cellSearch) startAt(from tuple.Cell) {
	s.rectangles, s.coarse = s.rectangles[:0], false
	for _, box := range s.area.Boxes {
		// Adjacent longitudes are at most 2^-45 degrees apart, and a cell is 2^level of them wide.
		parts, count := box.VertexBoxes(math.Ldexp(1, int(from[0])-45))
		for _, part := range parts[:count] {
			part = part.AsStored()
			r := rectangle{Box: tuple.Box{MinX: part.West, MinY: part.South, MaxX: part.East, MaxY: part.North}}
			r.advance(from)
			s.rectangles, s.coarse = append(s.rectangles, r), s.coarse || r.isNarrowAt(from[0])
		}
	}
}

func (r *rectangle) advance(from tuple.Cell) {
	var found bool
	if r.next, found = r.NextCell(from); !found {
		r.next = tuple.Cell{tuple.TopLevel + 1}
	}
}

// isNarrowAt reports whether the rectangle spans only a few cells of a level, one way or the other.
func (r *rectangle) isNarrowAt(level byte) bool {
	const fewCells, mantissaBits = 4, 52
	narrow := func(low, high float64) bool {
		return high-low < fewCells*math.Ldexp(max(-low, high), int(level)-mantissaBits)
	}
	return level > 0 && (narrow(r.MinX, r.MaxX) || narrow(r.MinY, r.MaxY))
}
