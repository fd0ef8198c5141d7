package geometry

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

func isPole(p types.Point) bool { return math.Abs(p.Y) == 90 }

// normalize removes the special cases from a geographic shape. Afterwards the date line is always at 180, and a path
// reaches and leaves a pole along meridians, with an edge of no length between them.
func (s *Shape) normalize() {
	special := false
	for path := range s.paths() {
		special = special || slices.ContainsFunc(path, func(p types.Point) bool { return p.X == -180 || isPole(p) })
		for a, b := range edges(path) {
			if math.Abs(a.X-b.X) == 180 && !isPole(a) && !isPole(b) {
				s.halves = append(s.halves, interval{min(a.X, b.X), max(a.X, b.X)})
			}
		}
	}
	if special || s.halves != nil {
		*s = *s.withPaths(normalizePath)
	}
}

func normalizePath(path []types.Point) []types.Point {
	onDateLine := func(p types.Point) types.Point {
		if p.X == -180 {
			p.X = 180
		}
		return p
	}
	if len(path) == 1 {
		return []types.Point{onDateLine(path[0])}
	}
	var normal []types.Point
	for a, b := range edges(path) {
		switch a, b = onDateLine(a), onDateLine(b); {
		case isPole(a):
			normal = append(normal, types.Point{X: b.X, Y: a.Y}, b)
		case isPole(b):
			normal = append(normal, a, types.Point{X: a.X, Y: b.Y})
		case math.Abs(a.X-b.X) == 180:
			pole := math.Copysign(90, a.Y+b.Y)
			normal = append(normal, a, types.Point{X: a.X, Y: pole}, types.Point{X: b.X, Y: pole}, b)
		default:
			normal = append(normal, a, b)
		}
	}
	if first, last := path[0], path[len(path)-1]; isPole(first) && first.Y == last.Y {
		normal = append(normal, normal[0])
	}
	return normal
}

// enclosedPole returns the latitude of the pole that a ring goes around, or 0 if there is none.
func enclosedPole(globe *srs.Globe, ring []types.Point) float64 {
	var turn float64
	for a, b := range edges(ring) {
		if isPole(a) {
			return 0
		}
		turn += eastward(a.X, b.X)
	}
	if math.Abs(turn) < 180 {
		return 0
	}
	return math.Copysign(90, areaToEquator(globe, ring)*turn)
}
