package geometry

import (
	"cmp"
	"math"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// location is where a point lies relative to a shape.
type location int

const (
	exterior location = iota
	boundary
	interior
)

// canLocate is false for shapes that reach both poles, where no pole is known to be outside a ring.
func (s *Shape) canLocate() bool { return !s.geographic() || s.box.North < 90 || s.box.South > -90 }

// locate answers the commonest question without building a topology. For a collection, it may mistake the interior
// for the boundary and the reverse.
func (s *Shape) locate(p types.Point) location {
	found := s.locateInPolygons(p)
	if found == interior {
		return interior
	}
	ends, onLine := 0, false
	for _, line := range s.lines {
		for _, end := range [...]types.Point{line.Points[0], line.Points[len(line.Points)-1]} {
			if s.same(p, end) {
				ends++
			}
		}
		if !onLine {
			_, onLine = s.crossings(p, line.Points, 1)
		}
	}
	if ends%2 == 1 {
		return boundary
	} else if onLine {
		return interior
	}
	for _, q := range s.points {
		if s.same(p, q) {
			return interior
		}
	}
	return found
}

func (s *Shape) same(p, q types.Point) bool {
	return p.Y == q.Y && (p.X == q.X || s.geographic() && isPole(p))
}

func (s *Shape) locateInPolygons(p types.Point) location {
	if len(s.polygons) == 0 {
		return exterior
	}
	outward := 1
	if s.geographic() && s.box.North == 90 {
		outward = -1
	}
	found, polygon, total, touches := exterior, -1, 0, false
	for near := range s.stretchesNear(Box{West: p.X, South: math.Inf(-1), East: p.X, North: math.Inf(1)}) {
		if near.polygon != polygon {
			if total%2 == 1 && !touches {
				return interior
			}
			polygon, total, touches = near.polygon, 0, false
		}
		if polygon >= 0 && !touches {
			var count int
			if count, touches = s.crossings(p, near.vertices, outward); touches {
				found = boundary
			}
			total += count
		}
	}
	if total%2 == 1 && !touches {
		return interior
	}
	return found
}

// crossings counts the edges that a ray from p crosses, going north (1) or south (-1), unless p is on the path.
func (s *Shape) crossings(p types.Point, path []types.Point, heading int) (count int, touched bool) {
	for a, b := range edges(path) {
		toA, toB := a.X-p.X, b.X-p.X
		if s.geographic() {
			toA, toB = eastward(p.X, a.X), eastward(p.X, b.X)
		}
		switch {
		case s.same(p, a), s.same(p, b), toA == 0 && toB == 0 && (a.Y < p.Y) != (b.Y < p.Y):
			return 0, true
		case (toA <= 0) == (toB <= 0), s.geographic() && math.Abs(toA-toB) >= 180:
			continue
		}
		switch s.edgeAbove(p, a, b) {
		case 0:
			return 0, true
		case heading:
			count++
		}
	}
	return count, false
}

// edgeAbove compares the height of an edge at p.X with p.Y.
func (s *Shape) edgeAbove(p, a, b types.Point) int {
	if !s.geographic() {
		if a.X > b.X {
			a, b = b, a
		}
		// The conversions forbid fused multiplication, so that all processors give the same answer.
		return cmp.Compare(float64((b.Y-a.Y)*(p.X-a.X)), float64((p.Y-a.Y)*(b.X-a.X)))
	}
	switch sag := maxSag(eastward(a.X, b.X)); {
	case p.X == b.X:
		return cmp.Compare(b.Y, p.Y)
	case p.X == a.X, isPole(a), p.Y < min(a.Y, b.Y)-sag, p.Y > max(a.Y, b.Y)+sag:
		return cmp.Compare(a.Y, p.Y)
	}
	return cmp.Compare(newGeodesic(s.globe, a, b).latitudeAt(p.X), p.Y)
}
