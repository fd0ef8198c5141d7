package spatial

import (
	"context"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// textAndBinary has the functions that read and write well-known text (WKT) and well-known binary (WKB).
func textAndBinary() map[string]function {
	asText := function{least: 1, most: 2, result: types.LongText, evaluate: func(a *arguments) any {
		return string(appendText(nil, a.written(), true))
	}}
	asBinary := function{least: 1, most: 2, result: types.LongBlob, evaluate: func(a *arguments) any {
		return a.written().Serialize()[types.SRIDSize:]
	}}
	all := map[string]function{"st_astext": asText, "st_aswkt": asText, "st_asbinary": asBinary, "st_aswkb": asBinary}
	for name, kind := range map[string]string{
		"geom": "", "geometry": "", "point": pointKind, "line": lineKind, "linestring": lineKind,
		"poly": polygonKind, "polygon": polygonKind, "mpoint": multiPointKind, "multipoint": multiPointKind,
		"mline": multiLineKind, "multilinestring": multiLineKind, "mpoly": multiPolygonKind,
		"multipolygon": multiPolygonKind, "geomcoll": collectionKind, "geometrycollection": collectionKind,
	} {
		all["st_"+name+"fromtext"], all["st_"+name+"fromwkb"] = reader(kind, parseText), reader(kind, parseBinary)
	}
	all["st_geomcollfromtxt"] = all["st_geomcollfromtext"]
	return all
}

// written gives the first argument with its axes in the order that was asked for.
func (a *arguments) written() value {
	g := a.unchecked(0)
	if a.swapsAxes(g.GetSRID(), 1) {
		return g.Swap()
	}
	return g
}

// reader makes a function that takes only geometries of one kind, unless that is empty.
func reader(kind string, parse func(string) (value, bool)) function {
	result := typeOf[kind]
	if kind == "" || kind == collectionKind {
		result = anyGeometry
	}
	return function{least: 1, most: 3, result: result, evaluate: func(a *arguments) any {
		var srid uint32
		if a.has(1) {
			srid = a.srid(1)
		}
		if _, isGeometry := a.values[0].(value); isGeometry {
			return a.invalid()
		}
		g, ok := parse(a.text(0))
		if !ok {
			return a.invalid()
		}
		if kind != "" && kind != kindOf(g) && (kind != collectionKind || !isCollection(g)) {
			return a.fail(erUnexpectedType, "%s does not read a %s", kindOf(g))
		}
		if a.swapsAxes(srid, 2) {
			g = g.Swap()
		}
		return a.inRange(g.SetSRID(srid))
	}}
}

func parseBinary(data string) (value, bool) {
	return decode(append(make([]byte, types.SRIDSize, types.SRIDSize+len(data)), data...))
}

// decode reads the bytes of a stored geometry: its SRID, and then WKB.
func decode(stored []byte) (value, bool) {
	if geometry.CheckShape(stored) != nil {
		return nil, false
	}
	decoded, _, err := types.GeometryType{}.Convert(context.Background(), stored)
	g, ok := decoded.(value)
	return g, err == nil && ok && isWellFormed(g) && len(g.Serialize()) == len(stored)
}
