package geometry

import (
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"
)

func each[From, To any](all []From, convert func(From) To) []To {
	converted := make([]To, len(all))
	for i, one := range all {
		converted[i] = convert(one)
	}
	return converted
}

func libraryPoint(p types.Point) geom.Point { return geom.XY{X: p.X, Y: p.Y}.AsPoint() }

func libraryLine(line types.LineString) geom.LineString {
	coordinates := make([]float64, 0, 2*len(line.Points))
	for _, p := range line.Points {
		coordinates = append(coordinates, p.X, p.Y)
	}
	return geom.NewLineString(geom.NewSequence(coordinates, geom.DimXY))
}

func libraryPolygon(p types.Polygon) geom.Polygon { return geom.NewPolygon(each(p.Lines, libraryLine)) }

// planar gives the shape to the library, with its coordinates taken for those of a plane.
func (s *Shape) planar() geom.Geometry {
	var parts []geom.Geometry
	if len(s.points) > 0 {
		parts = append(parts, geom.NewMultiPoint(each(s.points, libraryPoint)).AsGeometry())
	}
	if len(s.lines) > 0 {
		parts = append(parts, geom.NewMultiLineString(each(s.lines, libraryLine)).AsGeometry())
	}
	if polygons := each(s.polygons, libraryPolygon); s.collection {
		parts = append(parts, each(polygons, geom.Polygon.AsGeometry)...)
	} else if len(polygons) > 0 {
		parts = append(parts, geom.NewMultiPolygon(polygons).AsGeometry())
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return geom.NewGeometryCollection(parts).AsGeometry()
}

// FromLibrary converts a geometry of simplefeatures, to SRID 0. An empty point becomes an empty collection.
func FromLibrary(g geom.Geometry) types.GeometryValue {
	switch g.Type() {
	case geom.TypePoint:
		if xy, ok := g.MustAsPoint().XY(); ok {
			return types.Point{X: xy.X, Y: xy.Y}
		}
		return types.GeomColl{}
	case geom.TypeLineString:
		return engineLine(g.MustAsLineString())
	case geom.TypePolygon:
		return enginePolygon(g.MustAsPolygon())
	case geom.TypeMultiPoint:
		return types.MultiPoint{Points: each(g.MustAsMultiPoint().Dump(), enginePoint)}
	case geom.TypeMultiLineString:
		return types.MultiLineString{Lines: each(g.MustAsMultiLineString().Dump(), engineLine)}
	case geom.TypeMultiPolygon:
		return types.MultiPolygon{Polygons: each(g.MustAsMultiPolygon().Dump(), enginePolygon)}
	}
	collection := g.MustAsGeometryCollection()
	members := make([]types.GeometryValue, collection.NumGeometries())
	for i := range members {
		members[i] = FromLibrary(collection.GeometryN(i))
	}
	return types.GeomColl{Geoms: members}
}

func enginePoint(p geom.Point) types.Point {
	xy, _ := p.XY()
	return types.Point{X: xy.X, Y: xy.Y}
}

func engineLine(line geom.LineString) types.LineString {
	coordinates := line.Coordinates()
	points := make([]types.Point, coordinates.Length())
	for i := range points {
		xy := coordinates.GetXY(i)
		points[i] = types.Point{X: xy.X, Y: xy.Y}
	}
	return types.LineString{Points: points}
}

func enginePolygon(p geom.Polygon) types.Polygon {
	return types.Polygon{Lines: each(p.DumpRings(), engineLine)}
}
