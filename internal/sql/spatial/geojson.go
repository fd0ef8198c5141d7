package spatial

import (
	"fmt"
	"math"
	"regexp"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/sql/compat/jsondoc"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func geoJSON() map[string]function {
	return map[string]function{
		"st_asgeojson":       {least: 1, most: 3, result: types.JSON, evaluate: asGeoJSON},
		"st_geomfromgeojson": {least: 1, most: 3, result: anyGeometry, evaluate: fromGeoJSON},
	}
}

// object is a JSON object, as the engine holds it.
type object = map[string]any

var geoJSONNames = map[string]string{
	pointKind: "Point", lineKind: "LineString", polygonKind: "Polygon", multiPointKind: "MultiPoint",
	multiLineKind: "MultiLineString", multiPolygonKind: "MultiPolygon", collectionKind: "GeometryCollection",
}

// The flags of ST_AsGeoJSON.
const (
	withBox = 1 << iota
	withShortCRS
	withLongCRS
)

func asGeoJSON(a *arguments) any {
	g, flags := a.geometry(0), int64(0)
	srid := g.GetSRID()
	if a.has(1) {
		scale := a.scaleOfDigits()
		g = moveVertices(g, func(p types.Point) types.Point { return roundedTo(scale, p) })
	}
	if a.has(2) {
		flags = a.integerBetween(2, 0, withBox|withShortCRS|withLongCRS)
	}
	document := geoJSONOf(g, flags&withBox != 0)
	if flags&(withShortCRS|withLongCRS) != 0 {
		authority := "EPSG"
		if srid == 0 {
			authority = "MySQL"
		}
		name := fmt.Sprintf("%s:%d", authority, srid)
		if flags&withLongCRS != 0 {
			name = fmt.Sprintf("urn:ogc:def:crs:%s::%d", authority, srid)
		}
		document["crs"] = object{"type": "name", "properties": object{"name": name}}
	}
	return types.JSONDocument{Val: document}
}

func (a *arguments) scaleOfDigits() float64 {
	return math.Pow10(int(a.integerBetween(1, 0, math.MaxInt32)))
}

func roundedTo(scale float64, p types.Point) types.Point {
	round := func(x float64) float64 {
		if !isFinite(x * scale) {
			return x
		}
		return math.RoundToEven(x*scale) / scale
	}
	return types.Point{X: round(p.X), Y: round(p.Y)}
}

func geoJSONOf(g value, boxed bool) object {
	document := object{"type": geoJSONNames[kindOf(g)]}
	if kindOf(g) == collectionKind {
		members := []any{}
		for _, member := range partsOf(g) {
			members = append(members, geoJSONOf(member, boxed))
		}
		document["geometries"] = members
	} else {
		document["coordinates"] = coordinatesOf(g)
	}
	if boxed {
		if west, south, east, north := g.BBox(); west <= east {
			document["bbox"] = []any{west, south, east, north}
		}
	}
	return document
}

func coordinatesOf(g value) (coordinates []any) {
	switch g := g.(type) {
	case types.Point:
		return []any{g.X, g.Y}
	case types.LineString: // which has nearly all vertices, so they share their memory
		numbers, pairs := make([]any, 2*len(g.Points)), make([]any, len(g.Points))
		for i, p := range g.Points {
			numbers[2*i], numbers[2*i+1], pairs[i] = p.X, p.Y, numbers[2*i:2*i+2:2*i+2]
		}
		return pairs
	}
	for _, part := range partsOf(g) {
		coordinates = append(coordinates, coordinatesOf(part))
	}
	return coordinates
}

func fromGeoJSON(a *arguments) any {
	r := geoJSONReader{arguments: a, srid: srs.WGS84, dropsHeights: a.has(1) && a.integerBetween(1, 1, 4) > 1}
	var text []byte
	switch given := a.values[0].(type) {
	case string:
		text = []byte(given)
	case []byte:
		text = given
	}
	release, err := memory.Reserve(jsondoc.DecodedSize(text))
	if a.check(err); err != nil {
		return nil
	}
	defer release()
	converted, _, err := types.JSON.Convert(a.ctx, a.values[0])
	document, ok := converted.(sql.JSONWrapper)
	if err != nil || !ok {
		return r.refuse("it is not JSON")
	}
	root, err := document.ToInterface(a.ctx)
	if a.check(err); root == nil {
		return nil
	}
	g := r.read(root)
	if a.has(2) {
		r.srid = a.srid(2)
	}
	if g == nil || a.err != nil {
		return nil
	}
	return a.inRange(g.SetSRID(r.srid))
}

type geoJSONReader struct {
	*arguments
	srid         uint32
	sawCRS       bool
	dropsHeights bool
}

func (r *geoJSONReader) refuse(reason string) value {
	r.fail(erInvalidGeoJSON, "Invalid GeoJSON data provided to function %s: %s", reason)
	return nil
}

// membersOf puts the names in lower case, since MySQL takes them in any. It is empty for what is not an object.
func membersOf(node any) object {
	document, _ := node.(object)
	members := make(object, len(document))
	for name, member := range document {
		members[strings.ToLower(name)] = member
	}
	return members
}

// read gives nil for a feature without a geometry.
func (r *geoJSONReader) read(node any) value {
	document := membersOf(node)
	if crs := document["crs"]; crs != nil {
		r.readCRS(crs)
	}
	switch document["type"] {
	case "Feature":
		g, hasGeometry := document["geometry"]
		if _, hasProperties := document["properties"]; !hasGeometry || !hasProperties {
			return r.refuse("a feature needs the members 'geometry' and 'properties'")
		} else if g == nil {
			return nil
		}
		return r.read(g)
	case "FeatureCollection":
		return r.readCollection(document["features"])
	case geoJSONNames[collectionKind]:
		return r.readCollection(document["geometries"])
	}
	for kind, name := range geoJSONNames {
		if document["type"] == name {
			return r.readCoordinates(kind, document["coordinates"])
		}
	}
	return r.refuse("the member 'type' is missing or unknown")
}

func (r *geoJSONReader) readCollection(node any) value {
	members, ok := node.([]any)
	if !ok {
		return r.refuse("a collection needs an array of members")
	}
	var collection types.GeomColl
	for _, member := range members {
		if g := r.read(member); g != nil {
			collection.Geoms = append(collection.Geoms, g)
		}
	}
	return collection
}

var partKinds = map[string]string{
	lineKind: pointKind, polygonKind: lineKind,
	multiPointKind: pointKind, multiLineKind: lineKind, multiPolygonKind: polygonKind,
}

func (r *geoJSONReader) readCoordinates(kind string, node any) value {
	elements, _ := node.([]any)
	if kind == pointKind {
		return r.readPosition(elements)
	}
	parts := make([]value, len(elements))
	for i, element := range elements {
		parts[i] = r.readCoordinates(partKinds[kind], element)
	}
	g, _ := assemble(kind, parts)
	return g
}

func (r *geoJSONReader) readPosition(elements []any) value {
	if len(elements) < 2 || len(elements) > 2 && !r.dropsHeights {
		return r.refuse("a position needs two coordinates")
	}
	var position [2]float64
	for i := range position {
		number, _, err := types.Float64.Convert(r.ctx, elements[i])
		switch elements[i].(type) {
		case nil, string, bool:
			return r.refuse("a coordinate must be a number")
		}
		r.check(err)
		position[i], _ = number.(float64)
	}
	return types.Point{X: position[0], Y: position[1]}
}

var crsName = regexp.MustCompile(
	`(?i)^(?:(?:urn:ogc:def:crs:(?:EPSG|MySQL)::|EPSG:|MySQL:)([0-9]+)|urn:ogc:def:crs:OGC:1\.3:CRS84)$`)

func (r *geoJSONReader) readCRS(node any) {
	crs := membersOf(node)
	properties := membersOf(crs["properties"])
	name, _ := properties["name"].(string)
	match := crsName.FindStringSubmatch(name)
	if match == nil || crs["type"] != "name" {
		r.refuse("the member 'crs' does not name a reference system")
		return
	}
	srid := uint64(srs.WGS84)
	if match[1] != "" {
		srid, _ = strconv.ParseUint(match[1], 10, 32)
	}
	if r.sawCRS && uint32(srid) != r.srid {
		r.refuse("it names several reference systems")
	}
	r.srid, r.sawCRS = uint32(srid), true
}
