package spatial

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
)

// The kinds of geometry, as ST_GeometryType names them.
const (
	pointKind        = "POINT"
	lineKind         = "LINESTRING"
	polygonKind      = "POLYGON"
	multiPointKind   = "MULTIPOINT"
	multiLineKind    = "MULTILINESTRING"
	multiPolygonKind = "MULTIPOLYGON"
	collectionKind   = "GEOMCOLLECTION"
)

const (
	leastPointsInARing = 4
	leastPointsInALine = 2
)

func kindOf(g value) string {
	switch g.(type) {
	case types.Point:
		return pointKind
	case types.LineString:
		return lineKind
	case types.Polygon:
		return polygonKind
	case types.MultiPoint:
		return multiPointKind
	case types.MultiLineString:
		return multiLineKind
	case types.MultiPolygon:
		return multiPolygonKind
	}
	return collectionKind
}

func isCollection(g value) bool {
	kind := kindOf(g)
	return kind != pointKind && kind != lineKind && kind != polygonKind
}

func asValues[Part value](parts []Part) []value {
	values := make([]value, len(parts))
	for i, part := range parts {
		values[i] = part
	}
	return values
}

// partsOf returns the points of a line, the rings of a polygon or the members of a collection.
func partsOf(g value) []value {
	switch g := g.(type) {
	case types.LineString:
		return asValues(g.Points)
	case types.Polygon:
		return asValues(g.Lines)
	case types.MultiPoint:
		return asValues(g.Points)
	case types.MultiLineString:
		return asValues(g.Lines)
	case types.MultiPolygon:
		return asValues(g.Polygons)
	case types.GeomColl:
		return g.Geoms
	}
	return nil
}

func eachVertex(g value, visit func(types.Point)) {
	switch g := g.(type) {
	case types.Point:
		visit(g)
	case types.LineString:
		for _, p := range g.Points {
			visit(p)
		}
	case types.Polygon:
		for _, ring := range g.Lines {
			for _, p := range ring.Points {
				visit(p)
			}
		}
	default:
		for _, part := range partsOf(g) {
			eachVertex(part, visit)
		}
	}
}

// moveVertices returns a copy with other coordinates.
func moveVertices(g value, move func(types.Point) types.Point) value {
	if p, ok := g.(types.Point); ok {
		return move(p)
	}
	parts := make([]value, 0, 4)
	for _, part := range partsOf(g) {
		parts = append(parts, moveVertices(part, move))
	}
	moved, _ := assemble(kindOf(g), parts)
	return moved
}

// assemble is the reverse of partsOf. It gives false if a part is of the wrong kind.
func assemble(kind string, parts []value) (value, bool) {
	switch kind {
	case lineKind:
		points, ok := allOf[types.Point](parts)
		return types.LineString{Points: points}, ok
	case polygonKind:
		rings, ok := allOf[types.LineString](parts)
		return types.Polygon{Lines: rings}, ok
	case multiPointKind:
		points, ok := allOf[types.Point](parts)
		return types.MultiPoint{Points: points}, ok
	case multiLineKind:
		lines, ok := allOf[types.LineString](parts)
		return types.MultiLineString{Lines: lines}, ok
	case multiPolygonKind:
		polygons, ok := allOf[types.Polygon](parts)
		return types.MultiPolygon{Polygons: polygons}, ok
	}
	return types.GeomColl{Geoms: parts}, true
}

func allOf[Part value](values []value) (parts []Part, ok bool) {
	parts = make([]Part, len(values))
	for i, v := range values {
		if parts[i], ok = v.(Part); !ok {
			return nil, false
		}
	}
	return parts, true
}

func isFinite(x float64) bool { return math.Abs(x) <= math.MaxFloat64 }

func allFinite(points ...types.Point) bool {
	return !slices.ContainsFunc(points, func(p types.Point) bool { return !isFinite(p.X) || !isFinite(p.Y) })
}

func isClosed(line types.LineString) bool {
	first, last := line.Points[0], line.Points[len(line.Points)-1]
	return first.X == last.X && first.Y == last.Y
}

// isWellFormed reports whether MySQL could hold the geometry: only a general collection may be empty, and rings close.
func isWellFormed(g value) bool {
	switch g := g.(type) {
	case types.Point:
		return allFinite(g)
	case types.LineString:
		return len(g.Points) >= leastPointsInALine && allFinite(g.Points...)
	case types.Polygon:
		return len(g.Lines) > 0 && !slices.ContainsFunc(g.Lines, func(ring types.LineString) bool {
			return len(ring.Points) < leastPointsInARing || !isClosed(ring) || !allFinite(ring.Points...)
		})
	}
	parts := partsOf(g)
	for _, part := range parts {
		if !isWellFormed(part) {
			return false
		}
	}
	return len(parts) > 0 || kindOf(g) == collectionKind
}
