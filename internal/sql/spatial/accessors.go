package spatial

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// accessors has the functions that describe a geometry or pick a part of it.
func accessors() map[string]function {
	collections := []string{multiPointKind, multiLineKind, multiPolygonKind, collectionKind}
	countHoles := func(_ *arguments, rings []value) any { return int64(len(rings) - 1) }
	count := func(_ *arguments, parts []value) any { return int64(len(parts)) }
	first := func(_ *arguments, parts []value) any { return parts[0] }
	last := func(_ *arguments, parts []value) any { return parts[len(parts)-1] }
	hole := func(a *arguments, rings []value) any { return nth(a, rings[1:]) }
	return map[string]function{
		"st_numpoints":        ofParts(types.Int64, 1, count, lineKind),
		"st_startpoint":       ofParts(typeOf[pointKind], 1, first, lineKind),
		"st_endpoint":         ofParts(typeOf[pointKind], 1, last, lineKind),
		"st_pointn":           ofParts(typeOf[pointKind], 2, nth, lineKind),
		"st_numinteriorring":  ofParts(types.Int64, 1, countHoles, polygonKind),
		"st_numinteriorrings": ofParts(types.Int64, 1, countHoles, polygonKind),
		"st_exteriorring":     ofParts(typeOf[lineKind], 1, first, polygonKind),
		"st_interiorringn":    ofParts(typeOf[lineKind], 2, hole, polygonKind),
		"st_numgeometries":    ofParts(types.Int64, 1, count, collections...),
		"st_geometryn":        ofParts(anyGeometry, 2, nth, collections...),
		"st_geometrytype":     ofGeometry(types.LongText, func(g value) any { return kindOf(g) }),
		"st_isempty":          ofGeometry(types.Boolean, func(g value) any { return dimension(g) < 0 }),
		"st_swapxy":           ofGeometry(anyGeometry, func(g value) any { return g.Swap() }),
		"st_isclosed":         ofGeometry(types.Boolean, areLinesClosed),
		"st_dimension": ofGeometry(types.Int64, func(g value) any {
			if dimension(g) < 0 {
				return nil
			}
			return int64(dimension(g))
		}),
	}
}

func dimension(g value) int { return geometry.New(g.SetSRID(0)).Dimension() }

func ofGeometry(result sql.Type, describe func(value) any) function {
	return function{least: 1, most: 1, result: result, evaluate: func(a *arguments) any {
		return describe(a.unchecked(0))
	}}
}

// ofParts makes a function that is NULL for other kinds of geometry than those given.
func ofParts(result sql.Type, count int, pick func(*arguments, []value) any, kinds ...string) function {
	return function{least: count, most: count, result: result, evaluate: func(a *arguments) any {
		g := a.unchecked(0)
		if !slices.Contains(kinds, kindOf(g)) || !isWellFormed(g) {
			return nil
		}
		picked := pick(a, partsOf(g))
		if part, ok := picked.(value); ok {
			return part.SetSRID(g.GetSRID())
		}
		return picked
	}}
}

func nth(a *arguments, parts []value) any {
	if n := a.integer(1); 1 <= n && n <= int64(len(parts)) {
		return parts[n-1]
	}
	return nil
}

func areLinesClosed(g value) any {
	switch g := g.(type) {
	case types.LineString:
		return isClosed(g)
	case types.MultiLineString:
		return !slices.ContainsFunc(g.Lines, func(line types.LineString) bool { return !isClosed(line) })
	}
	return nil
}
