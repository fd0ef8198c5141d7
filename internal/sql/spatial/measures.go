package spatial

import (
	"cmp"
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
	"github.com/relaychain/relaychain/internal/sql/spatial/srs"
)

// measures has the functions that compute something from a whole shape.
func measures() map[string]function {
	return map[string]function{
		"st_distance":        {least: 2, most: 3, result: types.Float64, evaluate: distance, ruler: distanceRuler, takesShapes: true},
		"st_distance_sphere": {least: 2, most: 3, result: types.Float64, evaluate: distanceOnSphere, ruler: sphereRuler},
		"st_simplify":        {least: 2, most: 2, result: anyGeometry, evaluate: simplify},
		"st_length":          length(lineKind, multiLineKind),
		"st_perimeter":       length(polygonKind, multiPolygonKind), // Dolt has it, and MySQL has not
		"st_area": ofShape(types.Float64, func(a *arguments, s *geometry.Shape) any {
			if kind := kindOf(a.unchecked(0)); kind != polygonKind && kind != multiPolygonKind {
				return a.fail(erUnexpectedType, "%s takes a POLYGON or MULTIPOLYGON, not a %s", kind)
			}
			return a.finite(s.Area())
		}),
		"st_isvalid": ofShape(types.Boolean, func(a *arguments, s *geometry.Shape) any { return a.isValid(s) }),
		"st_validate": ofShape(anyGeometry, func(a *arguments, s *geometry.Shape) any {
			if !a.isValid(s) {
				return nil
			}
			return a.unchecked(0)
		}),
		"st_issimple": ofShape(types.Boolean, func(a *arguments, _ *geometry.Shape) any {
			return a.isSimple(a.geometry(0))
		}),
		"st_envelope": ofPlanarShape(func(a *arguments, s *geometry.Shape) value {
			if s.IsEmpty() {
				return types.GeomColl{}
			}
			return envelope(s.Box())
		}),
		"st_centroid": ofPlanarShape(func(a *arguments, s *geometry.Shape) value {
			if s.IsEmpty() {
				return nil
			}
			centroid, err := s.Centroid()
			a.check(err)
			return centroid
		}),
		"st_convexhull": ofPlanarShape(func(_ *arguments, s *geometry.Shape) value {
			if s.IsEmpty() {
				return nil
			}
			return s.ConvexHull()
		}),
	}
}

func ofShape(result sql.Type, compute func(*arguments, *geometry.Shape) any) function {
	return function{least: 1, most: 1, result: result, evaluate: func(a *arguments) any {
		return compute(a, a.shape(0))
	}}
}

func ofPlanarShape(derive func(*arguments, *geometry.Shape) value) function {
	return ofShape(anyGeometry, func(a *arguments, s *geometry.Shape) any {
		a.requirePlane(s.SRID())
		if derived := derive(a, s); derived != nil {
			return derived.SetSRID(s.SRID())
		}
		return nil
	})
}

func (a *arguments) isValid(s *geometry.Shape) bool {
	valid, err := s.IsValid()
	a.check(err)
	return valid
}

// isSimple follows MySQL: a line must not repeat a vertex, and the members of a collection may only touch.
func (a *arguments) isSimple(g value) bool {
	if line, ok := g.(types.LineString); ok && len(slices.Compact(slices.Clone(line.Points))) < len(line.Points) {
		return false
	}
	if isCollection(g) && slices.ContainsFunc(partsOf(g), func(member value) bool { return !a.isSimple(member) }) {
		return false
	}
	if collection, ok := g.(types.GeomColl); ok {
		return a.onlyTouch(collection.Geoms)
	}
	simple, err := a.claiming(geometry.New(g)).IsSimple()
	a.check(err)
	return simple
}

func (a *arguments) onlyTouch(members []value) bool {
	var earlier []*geometry.Shape
	for _, member := range members {
		shape := a.claiming(geometry.New(member))
		for _, other := range earlier {
			meet, err := geometry.InteriorsMeet(a.ctx, shape, other)
			if a.check(cmp.Or(err, turns.SmallStep(a.ctx))); meet || a.err != nil {
				return false
			}
		}
		earlier = append(earlier, shape)
	}
	return true
}

func length(kinds ...string) function {
	return function{least: 1, most: 2, result: types.Float64, evaluate: func(a *arguments) any {
		s := a.shape(0)
		if !slices.Contains(kinds, kindOf(a.unchecked(0))) {
			return nil
		}
		return a.inUnit(s.Length(), s.SRID(), 1)
	}}
}

func distance(a *arguments) any {
	first, second, ok := a.shapes()
	if !ok || first.IsEmpty() || second.IsEmpty() {
		return nil
	}
	length, err := geometry.Distance(first, second)
	a.check(err)
	return a.inUnit(length, first.SRID(), 2)
}

func distanceRuler(a *arguments) (geometry.Box, float64) {
	shape, length := a.shape(0), 1.0
	if globe := shape.Box().Globe; globe != nil {
		length = geometry.LeastRadius(globe)
	}
	perUnit, _ := a.inUnit(length, shape.SRID(), 2).(float64)
	return shape.Box(), perUnit
}

// defaultRadius is the one that MySQL takes for SRID 0, in metres.
const defaultRadius = 6_370_986

// onSphere reads the arguments of ST_Distance_Sphere. The places are in degrees.
func (a *arguments) onSphere() (places [2][]types.Point, radius float64) {
	first, _, _ := a.shapes()
	globe, radius := srs.GlobeOf(srs.WGS84), float64(defaultRadius)
	if own := srs.GlobeOf(first.SRID()); own != nil {
		globe, radius = own, own.MeanRadius()
	} else if first.SRID() != 0 {
		a.fail(erNotForCartesian, "%s needs longitudes and latitudes, not a projection")
	}
	if a.has(2) {
		radius = a.number(2)
	}
	if radius <= 0 {
		a.fail(erNonPositiveRadius, "%s needs a radius above zero")
	}
	for i := range places {
		g := a.unchecked(i)
		if kind := kindOf(g); kind != pointKind && kind != multiPointKind {
			a.fail(erNotForCartesian, "%s takes points, not a %s", kind)
		}
		a.checkPlaces(g, globe.HalfTurn)
		eachVertex(g, func(p types.Point) { places[i] = append(places[i], globe.InDegrees(p)) })
	}
	return places, radius
}

func sphereRuler(a *arguments) (geometry.Box, float64) {
	_, radius := a.onSphere()
	if a.err == nil && a.shape(0).SRID() == 0 {
		return geometry.New(a.unchecked(0).SetSRID(srs.WGS84)).Box(), radius
	}
	return a.shape(0).Box(), radius
}

func distanceOnSphere(a *arguments) any {
	places, radius := a.onSphere()
	least := math.Inf(1)
	for _, p := range places[0] {
		for _, q := range places[1] {
			least = min(least, geometry.CentralAngle(p, q))
		}
		if a.check(turns.SmallStep(a.ctx)); a.err != nil {
			return nil
		}
	}
	return a.finite(least * radius)
}
