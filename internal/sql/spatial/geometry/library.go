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
	polygons := each(s.polygons, libraryPolygon)
	if s.collection {
		parts = append(parts, each(polygons, geom.Polygon.AsGeometry)...)
	} else if len(polygons) > 0 {
		parts = append(parts, geom.NewMultiPolygon(polygons).AsGeometry())
	}
	if len(parts) == 1 {
		return parts[0]
	}
	return geom.NewGeometryCollection(parts).AsGeometry()
}

// vertices lists the coordinates of one of the library's geometries.
func vertices(g geom.Geometry) []types.Point {
	coordinates := g.DumpCoordinates()
	points := make([]types.Point, coordinates.Length())
	for i := range points {
		xy := coordinates.GetXY(i)
		points[i] = types.Point{X: xy.X, Y: xy.Y}
	}
	return points
}
