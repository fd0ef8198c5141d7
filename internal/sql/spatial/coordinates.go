package spatial

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// coordinates has the functions that read or change coordinates and their reference system.
func coordinates() map[string]function {
	latitudeFirst := func(a *arguments, srid uint32) bool {
		globe := a.system(srid).Globe
		return globe != nil && globe.LatitudeFirst
	}
	return map[string]function{
		"st_x":         coordinate(latitudeFirst),
		"st_y":         coordinate(func(a *arguments, srid uint32) bool { return !latitudeFirst(a, srid) }),
		"st_longitude": coordinate(func(a *arguments, srid uint32) bool { a.requireGeographic(srid); return false }),
		"st_latitude":  coordinate(func(a *arguments, srid uint32) bool { a.requireGeographic(srid); return true }),
		"st_srid": {least: 1, most: 2, result: types.Uint32, withLast: anyGeometry, evaluate: func(a *arguments) any {
			g := a.unchecked(0)
			if !a.has(1) {
				return g.GetSRID()
			}
			return a.inRange(g.SetSRID(a.srid(1)))
		}},
		"st_transform": {least: 2, most: 2, result: anyGeometry, evaluate: reproject},
	}
}

func (a *arguments) requireGeographic(srid uint32) {
	if a.system(srid).Globe == nil {
		a.fail(erNotGeographic, "%s needs longitudes and latitudes, but SRID %d is a plane", srid)
	}
}

func (a *arguments) point(i int) types.Point {
	g := a.geometry(i)
	p, ok := g.(types.Point)
	if !ok {
		a.fail(erUnexpectedType, "%s takes a POINT, not a %s", kindOf(g))
	}
	return p
}

// coordinate makes a function that reads a coordinate of a point, or replaces it by a second argument.
func coordinate(isY func(a *arguments, srid uint32) bool) function {
	evaluate := func(a *arguments) any {
		p := a.point(0)
		chosen := &p.X
		if isY(a, p.SRID) {
			chosen = &p.Y
		}
		if !a.has(1) {
			return *chosen
		}
		*chosen = a.number(1)
		return a.inRange(p)
	}
	return function{least: 1, most: 2, result: types.Float64, withLast: typeOf[pointKind], evaluate: evaluate}
}

const webMercator = 3857

func eastwardInDegrees(difference float64) float64 { return math.Remainder(difference, 360) }

// orientRings makes outer rings run counterclockwise and holes clockwise, as MySQL's ST_Transform does.
func orientRings(g value, eastward func(difference float64) float64) value {
	polygon, ok := g.(types.Polygon)
	if !ok && !isCollection(g) {
		return g
	}
	parts := slices.Clone(partsOf(g))
	for i := range parts {
		if !ok {
			parts[i] = orientRings(parts[i], eastward)
			continue
		}
		ring, area := slices.Clone(polygon.Lines[i].Points), 0.0
		for j, p := range ring[1:] {
			area -= eastward(p.X-ring[j].X) * (p.Y + ring[j].Y)
		}
		if (area < 0) == (i == 0) {
			slices.Reverse(ring)
		}
		parts[i] = types.LineString{Points: ring}
	}
	oriented, _ := assemble(kindOf(g), parts)
	return oriented
}

func reproject(a *arguments) any {
	radius := srs.GlobeOf(srs.WGS84).Radius
	metresPerDegree := radius * math.Pi / 180
	g, to := a.geometry(0), a.srid(1)
	switch from := g.GetSRID(); {
	case from == to:
		return g
	case from == srs.WGS84 && to == webMercator:
		return a.inRange(moveVertices(orientRings(g, eastwardInDegrees), func(p types.Point) types.Point {
			north := radius * math.Asinh(math.Tan(p.Y*math.Pi/180))
			if math.Abs(p.Y) == 90 { // which has no place on the map
				north = math.Inf(1)
			}
			return types.Point{X: p.X * metresPerDegree, Y: north}
		}).SetSRID(to))
	case from == webMercator && to == srs.WGS84:
		return moveVertices(orientRings(g, func(x float64) float64 { return x }), func(p types.Point) types.Point {
			latitude := math.Atan(math.Sinh(p.Y/radius)) * 180 / math.Pi
			return types.Point{X: math.Remainder(p.X/metresPerDegree, 360), Y: latitude}
		}).SetSRID(to)
	default:
		return a.fail(erNotSupported, "%s from SRID %d to %d is not supported, only between 4326 and 3857", from, to)
	}
}
