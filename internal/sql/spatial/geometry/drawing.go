package geometry

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/peterstace/simplefeatures/geom"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// maxCrossings bounds the vertices that a drawing adds, and with them its time and memory.
const maxCrossings = 2_000_000

// draw returns planar geometries that have the topology of the shapes.
//
// For geographic shapes it cuts every edge at the meridian of every vertex. Between two such meridians, edges cross
// exactly if they change their order, and so do straight lines between the same ends. Edges along a meridian are cut
// wherever anything meets them, so that all touching happens at shared vertices, which rounding cannot part. The
// drawing is a view from above one pole, which has no date line.
func draw(shapes ...*Shape) ([]geom.Geometry, error) {
	if err := claimFor(shapes...); err != nil {
		return nil, err
	} else if !shapes[0].geographic() {
		return each(shapes, (*Shape).planar), nil
	}
	var north, south bool
	d := drawing{globe: shapes[0].globe, latitudes: make(map[float64][]float64)}
	for _, s := range shapes {
		north, south = north || s.box.North == 90, south || s.box.South == -90
		for path := range s.paths() {
			for _, p := range path {
				d.meridians = append(d.meridians, p.X)
			}
		}
	}
	if north && south {
		return nil, ErrBothPoles
	}
	// The rounding of coordinates grows with the distance from the centre, so the nearer pole is the better one.
	d.centre = 90
	if south || !north && shapes[0].box.North < 0 {
		d.centre = -90
	}
	slices.Sort(d.meridians)
	d.meridians = slices.Compact(d.meridians)
	cut := each(shapes, func(s *Shape) *Shape { return s.withPaths(d.cutAtMeridians) })
	for _, latitudes := range d.latitudes {
		slices.Sort(latitudes)
	}
	drawn := each(cut, func(s *Shape) geom.Geometry { return s.withPaths(d.project).planar() })
	if d.crossings > maxCrossings {
		return nil, ErrTooComplex
	}
	return drawn, nil
}

type drawing struct {
	globe     *srs.Globe
	centre    float64
	meridians []float64
	// latitudes has the vertices on each meridian.
	latitudes map[float64][]float64
	crossings int
}

// between returns the sorted values that lie strictly between two others, in the order from one to the other.
func (d *drawing) between(sorted []float64, from, to float64) []float64 {
	if from == to || d.crossings > maxCrossings {
		return nil
	}
	start, _ := slices.BinarySearch(sorted, math.Nextafter(min(from, to), math.Inf(1)))
	end, _ := slices.BinarySearch(sorted, max(from, to))
	found := slices.Clone(sorted[start:end])
	if from > to {
		slices.Reverse(found)
	}
	d.crossings += len(found)
	return found
}

func (d *drawing) cutAtMeridians(path []types.Point) []types.Point {
	cut := []types.Point{path[0]}
	for a, b := range edges(path) {
		var crossed []float64
		switch beyond := math.Copysign(181, a.X); {
		case isPole(a):
		case math.Abs(a.X-b.X) > 180:
			crossed = append(d.between(d.meridians, a.X, beyond), d.between(d.meridians, -beyond, b.X)...)
		default:
			crossed = d.between(d.meridians, a.X, b.X)
		}
		if len(crossed) > 0 {
			edge := newGeodesic(d.globe, a, b)
			for _, longitude := range crossed {
				cut = append(cut, types.Point{X: longitude, Y: edge.latitudeAt(longitude)})
			}
		}
		cut = append(cut, b)
	}
	for _, p := range cut {
		d.latitudes[p.X] = append(d.latitudes[p.X], p.Y)
	}
	return cut
}

func (d *drawing) project(path []types.Point) []types.Point {
	place := func(longitude, latitude float64) types.Point {
		radius := math.Abs(d.centre - latitude)
		sin, cos := math.Sincos(longitude * degree)
		return types.Point{X: radius * cos, Y: radius * sin}
	}
	drawn := []types.Point{place(path[0].X, path[0].Y)}
	for a, b := range edges(path) {
		if a.X == b.X {
			for _, latitude := range d.between(d.latitudes[a.X], a.Y, b.Y) {
				drawn = append(drawn, place(a.X, latitude))
			}
		}
		drawn = append(drawn, place(b.X, b.Y))
	}
	return slices.Compact(drawn)
}
