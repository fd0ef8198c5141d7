// Package geometry relates and measures shapes, on a plane or on an ellipsoid.
//
// On the ellipsoid, X is the longitude and Y the latitude, in degrees. An edge is the shortest path between its ends,
// and measures are in metres. A ring encloses the side without a pole, or its smaller side if each has one. Planar
// topology is left to simplefeatures, and shapes on the ellipsoid are handed to it as a drawing with the same topology.
package geometry

import (
	"errors"
	"iter"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// The reasons for which a question about shapes has no answer.
var (
	ErrInvalid    = errors.New("the geometry is not valid")
	ErrBothPoles  = errors.New("the geometries reach both poles")
	ErrTooComplex = errors.New("the geometries have too many edges side by side")
)

// Shape is a geometry taken apart by dimension. Only Reset changes it, so goroutines may share it.
type Shape struct {
	points   []types.Point
	lines    []types.LineString
	polygons []types.Polygon
	// collection is true if the polygons may overlap.
	collection bool
	// globe is nil on a plane.
	globe *srs.Globe
	srid  uint32
	box   Box
	// halves has the longitudes of the edges that join opposite meridians, as they were written.
	halves []interval
	// cut has the polygons as they were written, if one has an edge along the date line.
	cut []types.Polygon
	// outline is nil for a small shape.
	outline *outline
	// size counts the points and the edges.
	size int
	// claim is nil, or comes before work that takes many times the bytes of the vertices.
	claim func(bytes int64) error
}

// leastClaimed is the size from which such work needs a claim.
const leastClaimed = 4096

// NeedsClaim reports whether the shape should be given to ClaimingBy.
func (s *Shape) NeedsClaim() bool { return s.size >= leastClaimed }

// ClaimingBy gives the same shape for the use of one statement.
func (s *Shape) ClaimingBy(claim func(bytes int64) error) *Shape {
	claiming := *s
	claiming.claim = claim
	return &claiming
}

func claimFor(shapes ...*Shape) error {
	var claim func(bytes int64) error
	var size int
	for _, s := range shapes {
		if size += s.size; s.claim != nil {
			claim = s.claim
		}
	}
	if claim == nil {
		return nil
	}
	return claim(int64(size) * types.PointSize)
}

// New takes a geometry apart. If it is geographic, its coordinates must be in range.
func New(value types.GeometryValue) *Shape {
	s := new(Shape)
	s.Reset(value)
	return s
}

// Reset is New in the memory of an old shape.
func (s *Shape) Reset(value types.GeometryValue) {
	s.clear(value.GetSRID(), srs.GlobeOf(value.GetSRID()))
	if s.add(value); !s.geographic() {
		s.box.West, s.box.South, s.box.East, s.box.North = value.BBox()
	}
	s.complete()
}

func (s *Shape) clear(srid uint32, globe *srs.Globe) {
	*s = Shape{points: s.points[:0], lines: s.lines[:0], polygons: s.polygons[:0], srid: srid, globe: globe}
}

// complete follows the adding of parts, and on a plane that of the box.
func (s *Shape) complete() {
	if s.geographic() {
		if s.globe.HalfTurn != 180 {
			*s = *s.withPaths(func(path []types.Point) []types.Point { return each(path, s.globe.InDegrees) })
		}
		s.noteCut()
		s.normalize()
		s.box = s.geographicBox()
	}
	vertices := 0
	s.size = len(s.points)
	for path := range s.wholeStretches {
		vertices, s.size = vertices+len(path.vertices), s.size+len(path.vertices)-1
	}
	if vertices >= leastInOutline && s.hasEdgesInBoxes() {
		s.outline = new(outline)
	}
}

// IsLarge is true of a shape that is worth keeping, since it gets quicker to test once it has been.
func (s *Shape) IsLarge() bool { return s.outline != nil }

func (s *Shape) add(value types.GeometryValue) {
	switch v := value.(type) {
	case types.Point:
		s.points = append(s.points, v)
	case types.LineString:
		s.lines = append(s.lines, v)
	case types.Polygon:
		s.polygons = append(s.polygons, v)
	case types.MultiPoint:
		s.points = append(s.points, v.Points...)
	case types.MultiLineString:
		s.lines = append(s.lines, v.Lines...)
	case types.MultiPolygon:
		s.polygons = append(s.polygons, v.Polygons...)
	case types.GeomColl:
		s.collection = true
		for _, member := range v.Geoms {
			s.add(member)
		}
	}
}

// Dimension is that of the highest part, or -1 for an empty shape.
func (s *Shape) Dimension() int {
	switch {
	case len(s.polygons) > 0:
		return 2
	case len(s.lines) > 0:
		return 1
	case len(s.points) > 0:
		return 0
	}
	return -1
}

// SRID names the reference system.
func (s *Shape) SRID() uint32 { return s.srid }

func (s *Shape) geographic() bool { return s.globe != nil }

// IsEmpty reports whether the shape has no point at all.
func (s *Shape) IsEmpty() bool { return s.Dimension() < 0 }

// FillsItsBox recognises the usual upright rectangle on a plane.
func (s *Shape) FillsItsBox() bool {
	if s.geographic() || len(s.polygons) != 1 || len(s.polygons[0].Lines) != 1 {
		return false
	}
	r := s.polygons[0].Lines[0].Points
	return len(r) == 5 && boxAround(r) == s.box &&
		(r[0].X == r[1].X && r[1].Y == r[2].Y && r[2].X == r[3].X && r[3].Y == r[0].Y ||
			r[0].Y == r[1].Y && r[1].X == r[2].X && r[2].Y == r[3].Y && r[3].X == r[0].X)
}

// Box returns the smallest box around a shape that is not empty.
func (s *Shape) Box() Box { return s.box }

// paths yields the vertices of each connected part: a point, a line or a ring.
func (s *Shape) paths() iter.Seq[[]types.Point] {
	return func(yield func([]types.Point) bool) {
		for i := range s.points {
			if !yield(s.points[i : i+1]) {
				return
			}
		}
		for _, line := range s.lines {
			if !yield(line.Points) {
				return
			}
		}
		for _, polygon := range s.polygons {
			for _, ring := range polygon.Lines {
				if !yield(ring.Points) {
					return
				}
			}
		}
	}
}

// withPaths returns a copy in which change has replaced each path.
func (s *Shape) withPaths(change func([]types.Point) []types.Point) *Shape {
	changeAll := func(lines []types.LineString) []types.LineString {
		changed := make([]types.LineString, len(lines))
		for i, line := range lines {
			changed[i].Points = change(line.Points)
		}
		return changed
	}
	changed := *s
	changed.outline = nil
	changed.points, changed.polygons = slices.Clone(s.points), slices.Clone(s.polygons)
	for i := range s.points {
		changed.points[i] = change(s.points[i : i+1])[0]
	}
	changed.lines = changeAll(s.lines)
	for i, polygon := range s.polygons {
		changed.polygons[i].Lines = changeAll(polygon.Lines)
	}
	return &changed
}

// edges yields the ends of each edge of a path.
func edges(path []types.Point) iter.Seq2[types.Point, types.Point] {
	return func(yield func(a, b types.Point) bool) {
		for i := 1; i < len(path) && yield(path[i-1], path[i]); i++ {
		}
	}
}
