package spatial

import (
	"math"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// probe is a relation between a column and a known shape, or a bound on their distance.
type probe struct {
	*function
	column *expression.GetField
	// operands are the function's arguments without the column, and then the bound if there is one.
	operands []sql.Expression
}

// ruler gives the box of a distance's first argument, and the least distance for each unit by which that is Grown.
type ruler func(*arguments) (box geometry.Box, perUnit float64)

var everywhere = geometry.Area{Everywhere: true}

func (p probe) area(ctx *sql.Context, row sql.Row) geometry.Area {
	a, radius := p.arguments(ctx, row), p.radius(ctx, row)
	defer argumentPool.Put(a)
	switch {
	case !isFinite(radius):
		return everywhere
	case a.err == nil && slices.Contains(a.values, nil):
		return geometry.Area{}
	case !p.fits(a):
		return everywhere
	}
	box := a.shape(0).Box()
	if p.ruler != nil {
		around, perUnit := p.ruler(a)
		reach := radius / perUnit
		if !isFinite(reach) {
			return everywhere
		}
		box = around.Grown(reach)
	}
	if a.shape(0).IsEmpty() { // which only equals other empty shapes, and every search finds those
		box = geometry.Box{Globe: box.Globe}
	}
	return geometry.Area{Boxes: []geometry.Box{box}, SRID: a.shape(0).SRID()}
}

// arguments has the known shape in the column's place too.
func (p probe) arguments(ctx *sql.Context, row sql.Row) *arguments {
	known := p.operands
	if p.ruler != nil {
		known = known[:len(known)-1]
	}
	a := newArguments(ctx, &call{function: p.function, args: append(known[:1:1], known...)})
	for _, operand := range known {
		v, err := evaluate(ctx, operand, row)
		a.check(err)
		a.values = append(a.values, v)
	}
	a.values = slices.Insert(a.values, 0, a.values[0])
	return a
}

// fits is false if the known arguments make the function fail, whatever the row.
func (p probe) fits(a *arguments) bool {
	if a.err != nil || slices.Contains(a.values, nil) {
		return false
	}
	shape := a.shape(0)
	if typed, ok := p.column.Type(a.ctx).(sql.SpatialColumnType); ok {
		if srid, defined := typed.GetSpatialTypeSRID(); defined && srid != shape.SRID() {
			return false
		}
	}
	if p.ruler != nil {
		p.ruler(a)
	}
	return a.err == nil
}

// radius is infinite for anything that is not plainly a number.
func (p probe) radius(ctx *sql.Context, row sql.Row) float64 {
	if p.ruler == nil {
		return 0
	}
	v, err := evaluate(ctx, p.operands[len(p.operands)-1], row)
	if err == nil {
		v, _, err = types.Float64.Convert(ctx, v)
	}
	if err != nil {
		return math.Inf(1)
	}
	radius, _ := v.(float64)
	return max(0, radius)
}

// FirstRadius is where a search within a distance may begin if it is to widen: about 100 m on the Earth, also in the
// usual projections. It is infinite if no row has a distance.
func (s *Search) FirstRadius(ctx *sql.Context, row sql.Row) float64 {
	const share = 1.0 / (1 << 16)
	p := s.probes[0]
	a := p.arguments(ctx, row)
	defer argumentPool.Put(a)
	if !p.fits(a) || a.shape(0).IsEmpty() {
		return math.Inf(1)
	}
	box, perUnit := p.ruler(a)
	return share * box.Magnitude() * perUnit
}

// MaxWidenings bounds the calls of Widened in one search.
const MaxWidenings = 24

// Widened follows a radius that had too few rows. If they are spread evenly, it finds half as many again as are wanted.
func Widened(radius float64, found, wanted int) float64 {
	const least, most = 1.5, 4
	return radius * max(least, min(most, math.Sqrt(1.5*float64(wanted)/float64(found))))
}

var extentCall = &call{args: make([]sql.Expression, 1)}

// ExtentOf is geometry.Anywhere for a shape that is empty, or that the functions refuse.
func ExtentOf(ctx *sql.Context, stored any) geometry.Extent {
	a := newArguments(ctx, extentCall)
	defer argumentPool.Put(a)
	a.values = append(a.values, stored)
	shape := a.shape(0)
	if a.err != nil || shape.IsEmpty() {
		return geometry.Anywhere
	}
	return geometry.NewExtent(shape.SRID(), shape.Box())
}
