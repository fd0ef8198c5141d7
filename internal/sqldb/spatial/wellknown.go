package spatial

import (
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"

	"github.com/relaychain/relaychain/internal/sqldb/bounds"
	"github.com/relaychain/relaychain/internal/sqldb/spatial/geometry"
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
func reader(kind string, parse func(string) (geom.Geometry, bool)) function {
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
		parsed, ok := parse(a.text(0))
		if !ok || parsed.CoordinatesType() != geom.DimXY || hasEmptyPoint(parsed) {
			return a.invalid()
		}
		g := geometry.FromLibrary(parsed)
		if kind != "" && kind != kindOf(g) && (kind != collectionKind || !isCollection(g)) {
			return a.fail(erUnexpectedType, "Unexpected geometry type in %s: %s.", kindOf(g))
		}
		if a.swapsAxes(srid, 2) {
			g = g.Swap()
		}
		return a.inRange(g.SetSRID(srid))
	}}
}

func hasEmptyPoint(g geom.Geometry) bool {
	for _, part := range g.Dump() {
		if part.IsPoint() && part.IsEmpty() {
			return true
		}
	}
	return false
}

var (
	collectionWord = regexp.MustCompile(`GEOM(?:ETRY)?COLLECTION(\s*\(\s*\))?`)
	// padding is a plus sign or zeros before a number.
	padding = regexp.MustCompile(`([\s(,]-?)\+?0*([0-9.])`)
)

// parseText rewrites the spellings that MySQL has and the standard has not.
func parseText(text string) (geom.Geometry, bool) {
	if text = strings.ToUpper(text); strings.Contains(text, "C") {
		text = collectionWord.ReplaceAllStringFunc(text, func(word string) string {
			if strings.HasSuffix(word, ")") {
				return "GEOMETRYCOLLECTION EMPTY"
			}
			return "GEOMETRYCOLLECTION"
		})
	}
	// The library reads numbers as Go does, in hexadecimal and with underscores too.
	if strings.ContainsAny(text, "X_") {
		return geom.Geometry{}, false
	}
	g, err := geom.UnmarshalWKT(text, geom.NoValidate{})
	if err != nil {
		g, err = geom.UnmarshalWKT(padding.ReplaceAllString(text, "$1$2"), geom.NoValidate{})
	}
	return g, err == nil
}

func parseBinary(data string) (geom.Geometry, bool) {
	stored := append(make([]byte, types.SRIDSize, types.SRIDSize+len(data)), data...)
	if bounds.CheckShape(stored) != nil {
		return geom.Geometry{}, false
	}
	g, err := geom.UnmarshalWKB(stored[types.SRIDSize:], geom.NoValidate{})
	return g, err == nil && len(g.AsBinary()) == len(data)
}

func appendText(text []byte, g value, named bool) []byte {
	kind, parts := kindOf(g), partsOf(g)
	switch {
	case kind == collectionKind && len(parts) == 0:
		return append(text, "GEOMETRYCOLLECTION EMPTY"...)
	case kind == collectionKind:
		text = append(text, "GEOMETRYCOLLECTION"...)
	case named:
		text = append(text, kind...)
	}
	text = append(text, '(')
	if p, ok := g.(types.Point); ok {
		parts = []value{p}
	}
	for i, part := range parts {
		if i > 0 {
			text = append(text, ',')
		}
		if p, ok := part.(types.Point); ok && !isCollection(g) {
			text = appendNumber(append(appendNumber(text, p.X), ' '), p.Y)
		} else {
			text = appendText(text, part, kind == collectionKind)
		}
	}
	return append(text, ')')
}

// appendNumber writes the shortest digits that read back exactly, with an exponent where MySQL has one.
func appendNumber(text []byte, x float64) []byte {
	size := math.Abs(x)
	if x == 0 || size >= 1e-15 && (size < 1e15 || x != math.Trunc(x)) {
		return strconv.AppendFloat(text, x, 'f', -1, 64)
	}
	digits, exponent, _ := strings.Cut(strconv.FormatFloat(x, 'e', -1, 64), "e")
	power, _ := strconv.Atoi(exponent)
	return strconv.AppendInt(append(append(text, digits...), 'e'), int64(power), 10)
}
