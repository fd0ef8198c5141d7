package spatial

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

var anyGeometry sql.Type = types.GeometryType{}

// typeOf has the column type of each kind of geometry.
var typeOf = map[string]sql.Type{
	pointKind: types.PointType{}, lineKind: types.LineStringType{}, polygonKind: types.PolygonType{},
	multiPointKind: types.MultiPointType{}, multiLineKind: types.MultiLineStringType{},
	multiPolygonKind: types.MultiPolygonType{}, collectionKind: types.GeomCollType{},
}

func constructors() map[string]function {
	return map[string]function{
		"point": {least: 2, most: 2, result: typeOf[pointKind], evaluate: func(a *arguments) any {
			return types.Point{X: a.number(0), Y: a.number(1)}
		}},
		"linestring":         fromParts(lineKind, 1),
		"polygon":            fromParts(polygonKind, 1),
		"multipoint":         fromParts(multiPointKind, 1),
		"multilinestring":    fromParts(multiLineKind, 1),
		"multipolygon":       fromParts(multiPolygonKind, 1),
		"geometrycollection": fromParts(collectionKind, 0),
		"geomcollection":     fromParts(collectionKind, 0),
		"st_makeenvelope": {least: 2, most: 2, result: anyGeometry, evaluate: func(a *arguments) any {
			first, second, ok := a.shapes()
			corners, arePoints := assemble(multiPointKind, []value{a.unchecked(0), a.unchecked(1)})
			if a.requirePlane(first.SRID()); !ok || !arePoints {
				return a.fail(erWrongArguments, "%s cannot make a shape of these parts")
			}
			return envelope(geometry.New(corners).Box()).SetSRID(second.SRID())
		}},
	}
}

// fromParts makes a function whose result is in SRID 0, whatever its parts are in, as in MySQL.
func fromParts(kind string, least int) function {
	return function{least: least, most: math.MaxInt, result: typeOf[kind], evaluate: func(a *arguments) any {
		parts := make([]value, len(a.values))
		for i := range parts {
			parts[i] = a.unchecked(i)
		}
		g, ok := assemble(kind, parts)
		if !ok {
			return a.fail(erWrongArguments, "%s cannot make a shape of these parts")
		}
		return a.inRange(g.SetSRID(0))
	}}
}

// envelope makes a polygon of a box, or a line or a point if it is flat.
func envelope(box geometry.Box) value {
	low, high := types.Point{X: box.West, Y: box.South}, types.Point{X: box.East, Y: box.North}
	switch {
	case low == high:
		return low
	case low.X == high.X || low.Y == high.Y:
		return types.LineString{Points: []types.Point{low, high}}
	}
	ring := []types.Point{low, {X: high.X, Y: low.Y}, high, {X: low.X, Y: high.Y}, low}
	return types.Polygon{Lines: []types.LineString{{Points: ring}}}
}
