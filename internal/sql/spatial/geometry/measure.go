package geometry

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// Length adds up the lines and the rings.
func (s *Shape) Length() (length float64) {
	for path := range s.paths() {
		for a, b := range edges(path) {
			if s.geographic() {
				length += metresBetween(s.globe, a, b)
			} else {
				length += math.Sqrt(float64(square(b.X-a.X)) + float64(square(b.Y-a.Y)))
			}
		}
	}
	return length
}

// Area adds up the polygons.
func (s *Shape) Area() (area float64) {
	if !s.geographic() {
		return s.planar().Area()
	}
	for _, polygon := range s.polygons {
		area += ringArea(s.globe, polygon.Lines[0].Points)
		for _, hole := range polygon.Lines[1:] {
			area -= ringArea(s.globe, hole.Points)
		}
	}
	return area
}

// zoneArea is the area between the equator and a latitude, for each radian of longitude.
func zoneArea(globe *srs.Globe, latitude float64) float64 {
	sin, e := math.Sin(latitude*degree), math.Sqrt(globe.Flattening*(2-globe.Flattening))
	if e == 0 {
		return square(globe.Radius) * sin
	}
	return square(globe.Radius) * (1 - e*e) / 2 * (sin/(1-square(e*sin)) + math.Atanh(e*sin)/e)
}

func ringArea(globe *srs.Globe, ring []types.Point) float64 {
	var turn float64
	for a, b := range edges(ring) {
		turn += eastward(a.X, b.X)
	}
	area, hemisphere := areaToEquator(globe, ring), 2*math.Pi*zoneArea(globe, 90)
	if math.Abs(turn) <= 180 {
		return math.Abs(area)
	}
	// It goes around the axis. As for locate, it has the pole that it visits, and otherwise the nearer one.
	if turn < 0 {
		area = -area
	}
	visits := func(pole float64) bool {
		return slices.ContainsFunc(ring, func(p types.Point) bool { return p.Y == pole })
	}
	switch north, south := visits(90), visits(-90); {
	case north && !south:
		return hemisphere - area
	case south && !north:
		return hemisphere + area
	}
	return math.Abs(hemisphere - math.Abs(area))
}

// areaToEquator is the signed area between a path and the equator. It cuts the edges into pieces that are short enough
// to be great circles on the sphere of equal area.
func areaToEquator(globe *srs.Globe, path []types.Point) (area float64) {
	const piecesPerRadian = 500
	radiusSquared := zoneArea(globe, 90)
	halfTangent := func(p types.Point) float64 {
		return math.Tan(math.Asin(max(-1, min(1, zoneArea(globe, p.Y)/radiusSquared))) / 2)
	}
	below := func(a, b types.Point) float64 {
		p, q := halfTangent(a), halfTangent(b)
		return 2 * radiusSquared * math.Atan(math.Tan(eastward(a.X, b.X)*degree/2)*(p+q)/(1+p*q))
	}
	for a, b := range edges(path) {
		pieces := math.Ceil(CentralAngle(a, b) * piecesPerRadian)
		if pieces <= 1 || a.X == b.X {
			area += below(a, b)
			continue
		}
		edge, sign := newGeodesic(globe, a, b), math.Copysign(1, eastward(a.X, b.X))
		for i := range int(pieces) {
			area += sign * below(edge.at(float64(i)/pieces), edge.at(float64(i+1)/pieces))
		}
	}
	return area
}

// maxPairs bounds the pairs of a vertex and an edge that a distance on the ellipsoid looks at.
const maxPairs = 1e9

// Distance is the length of the shortest way between two shapes that are not empty.
func Distance(a, b *Shape) (float64, error) {
	if !a.geographic() {
		if distance := min(a.distanceFrom(b), b.distanceFrom(a)); distance <= math.MaxFloat64 {
			return distance, nil
		}
		if err := claimFor(a, b); err != nil {
			return 0, err
		} else if distance, ok := geom.Distance(a.planar(), b.planar()); ok {
			return distance, nil
		}
		return math.Inf(1), nil // the squares of the coordinates overflow
	}
	if meet, err := Intersects(a, b); meet || err != nil {
		return 0, err
	}
	if a.size < b.size {
		a, b = b, a
	}
	if a.size*b.size > maxPairs {
		return 0, ErrTooComplex
	}
	// Only the smaller shape's pieces are kept, of which maxPairs leaves few.
	var few []piece
	for s := range b.pieces {
		few = append(few, s.measured())
	}
	// Edges that do not cross are closest at an end of one of them. Looking at the nearest pair first lets the
	// others be dismissed by their balls.
	var p, q piece
	nearest := math.Inf(1)
	for f := range a.pieces {
		for _, s := range few {
			if chord := f.centre.chord(s.centre); chord < nearest {
				p, q, nearest = f, s, chord
			}
		}
	}
	best := p.measured().distance(q)
	leastRadius := LeastRadius(a.globe)
	for f := range a.pieces {
		f = f.measured()
		for _, s := range few {
			if f.centre.chord(s.centre)*leastRadius-f.reach-s.reach < best {
				best = min(best, f.distance(s))
			}
		}
	}
	return best, nil
}

// distanceFrom is the commonest distance on a plane, from a single point. It is infinite from any other shape.
func (s *Shape) distanceFrom(point *Shape) float64 {
	least := math.Inf(1)
	if point.Dimension() > 0 || len(point.points) > 1 || s.box.Magnitude() > 1e100 {
		return least
	}
	p := point.points[0]
	if s.box.Covers(point.box) && s.locate(p) != exterior {
		return 0
	}
	for path := range s.paths() {
		least = min(least, squaredDistance(p, path[0], path[0]))
		for a, b := range edges(path) {
			least = min(least, squaredDistance(p, a, b))
		}
	}
	return math.Sqrt(least)
}

// piece is a point or an edge, within a ball around its first end.
type piece struct {
	globe  *srs.Globe
	a, b   types.Point
	centre vector
	reach  float64
}

// pieces yields them without their reach.
func (s *Shape) pieces(yield func(piece) bool) {
	for path := range s.paths() {
		if len(path) == 1 {
			path = []types.Point{path[0], path[0]}
		}
		for a, b := range edges(path) {
			if !yield(piece{globe: s.globe, a: a, b: b, centre: direction(a.X*degree, a.Y*degree)}) {
				return
			}
		}
	}
}

func (p piece) measured() piece {
	p.reach = metresBetween(p.globe, p.a, p.b)
	return p
}

func (p piece) distance(q piece) float64 {
	return min(p.distanceTo(q.a), p.distanceTo(q.b), q.distanceTo(p.a), q.distanceTo(p.b))
}

// distanceTo finds the nearest place on the edge by a golden-section search.
func (p piece) distanceTo(to types.Point) float64 {
	fromA, fromB := metresBetween(p.globe, p.a, to), metresBetween(p.globe, p.b, to)
	ends := min(fromA, fromB)
	if p.reach == 0 || leadsAway(ends, max(fromA, fromB), p.reach) {
		return ends
	}
	edge := newGeodesic(p.globe, p.a, p.b)
	from := func(fraction float64) float64 { return metresBetween(p.globe, edge.at(fraction), to) }
	outer, inner, far := 0.0, 2-math.Phi, 1.0
	best := from(inner)
	for math.Abs(far-outer)*p.reach > 1e-6 {
		probe := inner + (far-inner)*(2-math.Phi)
		if distance := from(probe); distance < best {
			outer, inner, best = inner, probe, distance
		} else {
			outer, far = probe, outer
		}
	}
	return min(best, ends)
}

// leadsAway takes the distances from a place to the ends of an edge. It is true if the triangle is clearly obtuse at
// the nearer end, and small enough to be nearly flat.
func leadsAway(near, far, length float64) bool {
	const nearlyFlat, leastCosine = 200e3, 0.02
	return far < nearlyFlat && far*far-near*near-length*length > 2*near*length*leastCosine
}

// Centroid is the centre of mass of the parts with the highest dimension, on a plane.
func (s *Shape) Centroid() (types.GeometryValue, error) {
	for _, polygon := range s.polygons {
		if libraryPolygon(polygon).Area() == 0 {
			return nil, ErrInvalid
		}
	}
	centroid := s.planar().Centroid()
	if centroid.IsEmpty() { // lines of no length
		return s.lines[0].Points[0], nil
	}
	return vertices(centroid.AsGeometry())[0], nil
}

// ConvexHull works on a plane. A polygon runs counterclockwise from its least vertex.
func (s *Shape) ConvexHull() types.GeometryValue {
	ring, least := vertices(s.planar().ConvexHull().ForceCCW()), 0
	switch len(ring) {
	case 1:
		return ring[0]
	case 2:
		return types.LineString{Points: ring}
	}
	for i, p := range ring {
		if p.X < ring[least].X || p.X == ring[least].X && p.Y < ring[least].Y {
			least = i
		}
	}
	return types.Polygon{Lines: []types.LineString{{Points: slices.Concat(ring[least:len(ring)-1], ring[:least+1])}}}
}
