package spatial

import (
	"math"
	"sync"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// arguments converts the values of one call. It keeps the first failure, and gives a harmless value in place of a bad
// one, so that a function can go on without checking each step.
type arguments struct {
	ctx    *sql.Context
	call   *call
	values []any
	err    error
	// scratch holds the shapes of the first two arguments, and keeps their memory from one row to the next.
	scratch [2]geometry.Shape
	// scratchOf has their values. One side of a join, or one row under an OR, comes many times in succession.
	scratchOf [2]any
	// large has the latest large shapes, for as long as smaller ones come and go, and for all functions.
	large [2]knownShape
}

type knownShape struct {
	of    any
	shape *geometry.Shape
}

var argumentPool = sync.Pool{New: func() any { return new(arguments) }}

func newArguments(ctx *sql.Context, c *call) *arguments {
	a := argumentPool.Get().(*arguments)
	a.ctx, a.call, a.values, a.err = ctx, c, a.values[:0], nil
	return a
}

func (a *arguments) has(i int) bool { return i < len(a.values) }

// check keeps an error, if it is the first.
func (a *arguments) check(err error) {
	if a.err == nil {
		a.err = err
	}
}

// fail takes a message whose first verb is for the function's name. Its result is for a function to return.
func (a *arguments) fail(number int, format string, args ...any) any {
	a.check(newError(number, format, append([]any{a.call.name}, args...)...))
	return nil
}

func (a *arguments) invalid() any {
	return a.fail(erInvalidData, "%s was given something that is not a valid geometry")
}

func (a *arguments) number(i int) float64 {
	given := a.values[i]
	if digits, isBytes := given.([]byte); isBytes && isReadOrComputed(a.call.args[i]) { // and so no literal such as 0x41
		given = string(digits)
	}
	v, _, err := types.Float64.Convert(a.ctx, given)
	if sql.ErrTruncatedIncorrect.Is(err) {
		a.ctx.Warn(1292, "%v", err)
	} else {
		a.check(err)
	}
	number, _ := v.(float64)
	return number
}

func isReadOrComputed(e sql.Expression) bool {
	switch e := e.(type) {
	case *expression.GetField:
		return e.Name() != "" // or it stands for a literal, in package literals
	case *expression.UserVar, *plan.Subquery:
		return true
	}
	return len(e.Children()) > 0
}

// integer rounds as MySQL does: text is cut off, a float goes to the even neighbour, and a decimal away from zero.
func (a *arguments) integer(i int) int64 {
	number := max(-1<<53, min(a.number(i), 1<<53))
	switch a.values[i].(type) {
	case string, []byte:
		return int64(number)
	case float32, float64:
		return int64(math.RoundToEven(number))
	}
	return int64(math.Round(number))
}

func (a *arguments) integerBetween(i int, low, high int64) int64 {
	n := a.integer(i)
	if n < low || n > high {
		a.fail(erWrongValue, "%s was given %d, which is not between %d and %d", n, low, high)
		return low
	}
	return n
}

func (a *arguments) text(i int) string {
	switch v := a.values[i].(type) {
	case string:
		return v
	case []byte:
		return string(v)
	}
	v, _, err := types.LongText.Convert(a.ctx, a.values[i])
	a.check(err)
	text, _ := v.(string)
	return text
}

// unchecked gives a geometry in any reference system. Like MySQL, it also takes the bytes of a stored one.
func (a *arguments) unchecked(i int) value {
	switch v := a.values[i].(type) {
	case value:
		return v
	case string, []byte:
		if g, ok := decode([]byte(a.text(i))); ok {
			return g
		}
	}
	a.invalid()
	return types.Point{}
}

// geometry gives a geometry whose coordinates make sense in its reference system.
func (a *arguments) geometry(i int) value { return a.inRange(a.unchecked(i)) }

func (a *arguments) inRange(g value) value {
	if !isWellFormed(g) {
		a.invalid()
	} else if globe := a.system(g.GetSRID()).Globe; globe != nil {
		a.checkPlaces(g, globe.HalfTurn)
	}
	if a.err != nil {
		return types.Point{}
	}
	return g
}

func (a *arguments) checkPlaces(g value, halfTurn float64) {
	eachVertex(g, func(p types.Point) {
		if math.Abs(p.X) > halfTurn {
			a.fail(erLongitudeRange, "%s was given the longitude %v, which is not between -%v and %[3]v", p.X, halfTurn)
		} else if math.Abs(p.Y) > halfTurn/2 {
			a.fail(erLatitudeRange, "%s was given the latitude %v, which is not between -%v and %[3]v", p.Y, halfTurn/2)
		}
	})
}

// shape gives one of the first two arguments, ready for computing.
func (a *arguments) shape(i int) *geometry.Shape { return a.claiming(a.sharedShape(i)) }

// claiming has the statement claim the memory for a large shape's topology, if that is ever built.
func (a *arguments) claiming(s *geometry.Shape) *geometry.Shape {
	if !s.NeedsClaim() {
		return s
	}
	ctx := a.ctx
	return s.ClaimingBy(func(bytes int64) error { return limits.Claim(ctx, bytes) })
}

func (a *arguments) sharedShape(i int) *geometry.Shape {
	if prepared := a.call.prepared[i].Load(); prepared != nil {
		return prepared
	}
	if given, isShape := a.values[i].(*geometry.Shape); isShape {
		return given
	}
	if isSameValue(a.values[i], a.scratchOf[i]) {
		return &a.scratch[i]
	}
	for at, known := range a.large {
		if isSameValue(a.values[i], known.of) {
			a.large[at], a.large[0] = a.large[0], known
			return known.shape
		}
	}
	g := a.geometry(i)
	if _, constant := a.call.args[i].(*expression.Literal); constant && a.err == nil {
		shape := geometry.New(g)
		a.call.prepared[i].Store(shape)
		return shape
	}
	if a.scratch[i].Reset(g); a.scratch[i].IsLarge() {
		a.large[1] = knownShape{g, new(a.scratch[i])}
		a.scratch[i], a.scratchOf[i] = geometry.Shape{}, nil
		a.large[0], a.large[1] = a.large[1], a.large[0]
		return a.large[0].shape
	}
	a.scratchOf[i] = g
	return &a.scratch[i]
}

// isSameValue knows the commonest large shapes by their memory, which never changes.
func isSameValue(a, b any) bool {
	switch a := a.(type) {
	case types.LineString:
		b, _ := b.(types.LineString)
		return a.SRID == b.SRID && isSameSlice(a.Points, b.Points)
	case types.Polygon:
		b, _ := b.(types.Polygon)
		return a.SRID == b.SRID && isSameSlice(a.Lines, b.Lines)
	case types.MultiLineString:
		b, _ := b.(types.MultiLineString)
		return a.SRID == b.SRID && isSameSlice(a.Lines, b.Lines)
	case types.MultiPolygon:
		b, _ := b.(types.MultiPolygon)
		return a.SRID == b.SRID && isSameSlice(a.Polygons, b.Polygons)
	}
	return false
}

func isSameSlice[Part any](a, b []Part) bool { return len(a) == len(b) && len(a) > 0 && &a[0] == &b[0] }

// shapes gives the first two arguments, which must be in one reference system, or false if they are unfit.
func (a *arguments) shapes() (first, second *geometry.Shape, ok bool) {
	first, second = a.shape(0), a.shape(1)
	if first.SRID() != second.SRID() {
		a.fail(erDifferentSRIDs, "%s needs both shapes in one reference system, but their SRIDs are %d and %d",
			first.SRID(), second.SRID())
	}
	return first, second, a.err == nil
}
