package table

import (
	"bytes"

	"github.com/relaychain/relaychain/internal/dolt/format/tuple"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/table/boxes"
)

// cellSearch selects the cells of a spatial index that may hold shapes which meet an area.
//
// As in Dolt, a shape's cell holds its vertices. On the globe its edges may leave the cell, by an amount that the
// cell's size bounds, so each level is searched with its own margin. A shape that crosses the date line or goes around
// a pole has longitudes of both signs. That puts it in the one cell of the top level, which every search reads. Empty
// shapes are there too.
type cellSearch struct {
	area geometry.Area
	// boxes, unless it is nil, is asked first, and may know the shapes without a search of the index.
	boxes *boxes.Cache
	// from is the cell that was last asked about. The rectangles are for its level.
	from       tuple.Cell
	selected   bool
	rectangles []rectangle

	// candidates wait to be read, and ended says that the index has no more. The rest is memory for gathering them.
	candidates, room []boxes.Hit
	ended            bool
	keyBytes         []byte
}

// reset keeps the room for candidates, and nothing that they refer to.
func (s *cellSearch) reset() {
	const mostKept = 2048
	if clear(s.room); cap(s.room) > mostKept {
		s.room = nil
	}
	*s = cellSearch{room: s.room[:0]}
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
	s.rectangles = s.rectangles[:0]
	for box := range boxes.Rectangles(&s.area, int(from[0])) {
		r := rectangle{Box: box}
		r.advance(from)
		s.rectangles = append(s.rectangles, r)
	}
}

func (r *rectangle) advance(from tuple.Cell) {
	var found bool
	if r.next, found = r.NextCell(from); !found {
		r.next = tuple.Cell{tuple.TopLevel + 1}
	}
}
