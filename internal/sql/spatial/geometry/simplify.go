package geometry

import (
	"cmp"
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/turns"
)

// SimplifyLine returns nil for one that shrinks to a point.
func SimplifyLine(ctx context.Context, line []types.Point, tolerance float64) ([]types.Point, error) {
	kept, err := simplify(ctx, line, tolerance)
	if len(kept) == 2 && kept[0] == kept[1] {
		return nil, nil
	}
	return kept, err
}

// SimplifyRing returns nil for one that has no area left, or would turn the other way. Any vertex may go, so as in MySQL
// it starts at one that is far from the first, and if that fails it tries up to three others. A shell comes out
// counterclockwise, and a hole clockwise.
func SimplifyRing(ctx context.Context, ring []types.Point, isHole bool, tolerance float64) ([]types.Point, error) {
	const leastInRing = 4
	if turn := turnOf(ring); turn != 0 && isHole != (turn < 0) {
		ring = slices.Clone(ring)
		slices.Reverse(ring)
	}
	start, turn := 0, turnOf(ring)
	for attempt, onwards := range [...]int{0, len(ring) / 4, len(ring) / 8, len(ring) / 4} {
		start = farthestFrom(ring, (start+onwards)%len(ring))
		kept, err := simplify(ctx, slices.Concat(ring[start:len(ring)-1], ring[:start+1]), tolerance)
		switch {
		case err != nil:
			return nil, err
		case turnOf(kept) == turn && len(kept) >= leastInRing:
			return kept, nil
		case turnOf(kept) == turn, attempt == 0 && New(types.LineString{Points: ring}).Length() < 3*tolerance:
			return nil, nil
		}
	}
	return nil, nil
}

// turnOf is 1 for a ring that runs counterclockwise, and 0 for one without area.
func turnOf(ring []types.Point) int {
	var area float64
	for a, b := range edges(ring) {
		area += float64((a.X + b.X) * (b.Y - a.Y))
	}
	return cmp.Compare(area, 0)
}

func farthestFrom(ring []types.Point, from int) int {
	farthest, most := from, -1.0
	for i, p := range ring {
		if distance := squaredDistance(p, ring[from], ring[from]); distance > most {
			farthest, most = i, distance
		}
	}
	return farthest
}

// simplify is Douglas and Peucker's method, on a plane. It keeps the ends of a path, and then again and again the
// vertex that is farthest from the edge between two kept ones, while that is more than tolerance.
func simplify(ctx context.Context, path []types.Point, tolerance float64) ([]types.Point, error) {
	kept, ends := path[:1:1], []int{len(path) - 1}
	for from := 0; len(ends) > 0; {
		to, farthest, most := ends[len(ends)-1], 0, tolerance*tolerance
		for i := from + 1; i < to; i++ {
			if distance := squaredDistance(path[i], path[from], path[to]); distance > most {
				farthest, most = i, distance
			}
		}
		if farthest > 0 {
			ends = append(ends, farthest)
		} else {
			kept, from, ends = append(kept, path[to]), to, ends[:len(ends)-1]
		}
		if err := turns.SmallStep(ctx); err != nil {
			return nil, err
		}
	}
	return kept, nil
}

// squaredDistance is from a place to an edge. The conversions forbid fused multiplication.
func squaredDistance(p, a, b types.Point) float64 {
	x, y := b.X-a.X, b.Y-a.Y
	along, whole := float64((p.X-a.X)*x)+float64((p.Y-a.Y)*y), float64(x*x)+float64(y*y)
	switch {
	case along <= 0:
	case whole <= along:
		a = b
	default:
		a.X, a.Y = a.X+float64(x*(along/whole)), a.Y+float64(y*(along/whole))
	}
	return float64(square(p.X-a.X)) + float64(square(p.Y-a.Y))
}
