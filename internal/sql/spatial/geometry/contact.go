package geometry

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// contact is what the edges of two shapes have in common, as far as no rounding could change that.
type contact int

const (
	clearlyNone contact = iota
	// doubtful is for edges that touch, or nearly so. Only a topology can tell what that means.
	doubtful
	// clearlyCrossing means that an edge of each passes through the other, away from the ends of both.
	clearlyCrossing
)

// contactOf passes over the edges of a, and looks for those of b that are near. So b should be the larger.
func contactOf(a, b *Shape) (found contact) {
	if !b.hasEdgesInBoxes() || a.geographic() && !a.box.isPlain() {
		return doubtful
	}
	margin := 1e-9 * max(a.box.Magnitude(), b.box.Magnitude())
	if margin > 1e100 { // so that no product overflows
		return doubtful
	}
	for path := range a.wholeStretches {
		for p, q := range edges(path.vertices) {
			box := a.boxOf(p, q)
			for near := range b.stretchesNear(box) {
				for r, s := range edges(near.vertices) {
					if other := b.boxOf(r, s); overlap(&box, &other) {
						if found = max(found, b.contactOfEdges(p, q, r, s, margin)); found == clearlyCrossing {
							return found
						}
					}
				}
			}
		}
	}
	return found
}

// contactOfEdges takes two whose boxes meet. They cross if they change their order from south to north between the
// ends of the longitudes that they share.
func (s *Shape) contactOfEdges(p, q, a, b types.Point, margin float64) contact {
	if a.X == b.X {
		p, q, a, b = a, b, p, q
	}
	if p.X > q.X {
		p, q = q, p
	}
	if a.X > b.X {
		a, b = b, a
	}
	// above is positive if an edge is clearly above a vertex, and negative if it is clearly below.
	above := func(v, from, to types.Point) int {
		return (s.edgeAbove(types.Point{X: v.X, Y: v.Y - margin}, from, to) + s.edgeAbove(types.Point{X: v.X, Y: v.Y + margin}, from, to)) / 2
	}
	if a.X == b.X {
		return doubtful
	}
	var west, east int
	if p.X >= a.X {
		west = above(p, a, b)
	} else {
		west = -above(a, p, q)
	}
	if q.X <= b.X {
		east = above(q, a, b)
	} else {
		east = -above(b, p, q)
	}
	switch {
	case west == 0 || east == 0:
		return doubtful
	case west == east:
		return clearlyNone
	case min(p.X-a.X, b.X-p.X) <= margin && math.Abs(q.X-p.X) <= margin: // upright, and through an end
		return doubtful
	}
	return clearlyCrossing
}

// startsIn reports whether a path of the shape begins on or in the polygons of another.
func (s *Shape) startsIn(other *Shape) bool {
	if len(other.polygons) == 0 {
		return false
	}
	for near := range s.stretchesNear(other.box) {
		if first := near.vertices[0]; other.box.Covers(boxAround(near.vertices[:1])) && other.locate(first) != exterior {
			return true
		}
	}
	return false
}

// quickMatrix describes, in the cells that the relations look at, how a shape lies to a large one of polygons. It is
// empty if that takes a topology.
func quickMatrix(small, large *Shape) matrix {
	if large.outline == nil || large.collection || large.Dimension() < 2 || small.collection || small.Dimension() == 0 {
		return ""
	}
	inside := firstInside(small.Dimension())
	switch contactOf(small, large) {
	case doubtful:
		return ""
	case clearlyCrossing:
		return inside[:2] + inside[:1] + inside[3:]
	case clearlyNone:
	}
	var in, out bool
	for path := range small.paths() {
		where := large.locate(path[0])
		in, out = in || where == interior, out || where != interior
	}
	switch {
	case in && out || large.startsIn(small):
		return ""
	case in:
		return inside
	}
	return apartMatrix
}
