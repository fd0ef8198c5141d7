package geometry

import (
	"cmp"
	"context"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"
	"github.com/peterstace/simplefeatures/rtree"
)

// World maps cut a country at the date line, as GeoJSON asks: its parts have edges along 180 and along -180. On the
// globe those lie on each other, which the OGC's rules forbid. Such a shape is valid if it is so with the cut opened a
// little, and it is related as if the cut had never been made.

func isOnDateLine(p types.Point) bool { return math.Abs(p.X) == 180 }

// noteCut must come before normalize, which makes the two sides one.
func (s *Shape) noteCut() {
	for _, polygon := range s.polygons {
		for _, ring := range polygon.Lines {
			for a, b := range edges(ring.Points) {
				if isOnDateLine(a) && (isOnDateLine(b) || isPole(b)) {
					s.cut = s.polygons
					return
				}
			}
		}
	}
}

func (s *Shape) isValidAsCut() bool {
	if s.cut == nil {
		return false
	}
	opened := &Shape{points: s.points, lines: s.lines, polygons: s.cut, collection: s.collection, globe: s.globe}
	gap := 1e-6 // in degrees. No vertex may lie in it
	for path := range opened.paths() {
		for _, p := range path {
			if !isOnDateLine(p) {
				gap = min(gap, (180-math.Abs(p.X))/2)
			}
		}
	}
	opened = opened.withPaths(func(path []types.Point) []types.Point {
		return each(path, func(p types.Point) types.Point {
			if isOnDateLine(p) {
				p.X = math.Copysign(180-gap, p.X)
			}
			return p
		})
	})
	opened.normalize()
	opened.box = opened.geographicBox()
	drawn, err := draw(opened)
	return err == nil && drawn[0].Validate() == nil
}

// sew closes the cuts in the drawing of a shape that isValidAsCut.
func sew(ctx context.Context, drawn geom.Geometry) (geom.Geometry, error) {
	var polygons, others []geom.Geometry
	for _, part := range drawn.Dump() {
		if !part.IsPolygon() {
			others = append(others, part)
			continue
		}
		if part.Validate() != nil {
			var err error
			if part, err = sewPolygon(ctx, part.MustAsPolygon()); err != nil {
				return geom.Geometry{}, err
			}
		}
		polygons = append(polygons, part)
	}
	whole, err := geom.UnionMany(polygons)
	if others == nil {
		return whole, err
	}
	return geom.NewGeometryCollection(append(others, whole)).AsGeometry(), err
}

// sewPolygon is for one that meets itself, as Antarctica does on its way to the pole. A drawing touches only at shared
// vertices, so its rings fall into simple loops there, and the polygon is what an odd number of those enclose.
func sewPolygon(ctx context.Context, polygon geom.Polygon) (area geom.Geometry, err error) {
	var loops []geom.Polygon
	for _, ring := range polygon.DumpRings() {
		loops = appendLoops(loops, vertices(ring.AsGeometry()))
	}
	// An overlay costs as much as both sides have vertices, so the many islands go in together.
	slices.SortStableFunc(loops, func(a, b geom.Polygon) int { return cmp.Compare(a.Envelope().Area(), b.Envelope().Area()) })
	layers := layersOf(loops)
	for len(layers) > 1 {
		var joined []geom.Geometry
		for pair := range slices.Chunk(layers, 2) {
			if area = pair[0]; len(pair) == 2 {
				if err := ctx.Err(); err != nil {
					return area, err
				}
				if area, err = geom.SymmetricDifference(area, pair[1]); err != nil {
					return area, err
				}
			}
			joined = append(joined, area)
		}
		layers = joined
	}
	if len(layers) == 1 {
		area = layers[0]
	}
	return area, nil
}

func appendLoops(loops []geom.Polygon, ring []types.Point) []geom.Polygon {
	var open []types.Point
	at := map[types.Point]int{}
	for _, p := range ring {
		start, closes := at[p]
		if !closes {
			at[p], open = len(open), append(open, p)
			continue
		}
		if loop := append(slices.Clone(open[start:]), p); len(loop) >= 4 {
			loops = append(loops, libraryPolygon(types.Polygon{Lines: []types.LineString{{Points: loop}}}))
		}
		for _, passed := range open[start+1:] {
			delete(at, passed)
		}
		open = open[:start+1]
	}
	return loops
}

// layersOf sorts loops into few multipolygons, in each of which no two have boxes that meet.
func layersOf(loops []geom.Polygon) []geom.Geometry {
	boxes := make([]rtree.BulkItem, len(loops))
	for i, loop := range loops {
		boxes[i].Box, _ = loop.Envelope().AsBox() // a loop is not empty
		boxes[i].RecordID = i
	}
	index, layerOf := rtree.BulkLoad(slices.Clone(boxes)), make([]int, len(loops))
	var layers [][]geom.Polygon
	for i, loop := range loops {
		taken := make([]bool, len(layers)+1)
		_ = index.RangeSearch(boxes[i].Box, func(other int) error {
			if other < i {
				taken[layerOf[other]] = true
			}
			return nil
		}) // it fails only if the visit does
		if layerOf[i] = slices.Index(taken, false); layerOf[i] == len(layers) {
			layers = append(layers, nil)
		}
		layers[layerOf[i]] = append(layers[layerOf[i]], loop)
	}
	return each(layers, func(layer []geom.Polygon) geom.Geometry { return geom.NewMultiPolygon(layer).AsGeometry() })
}
