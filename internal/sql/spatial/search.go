package spatial

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Search is what a spatial index can do for a filter: the filter holds only where the column's box meets Box.
type Search struct {
	Column *expression.GetField
	Box    geometry.Box
}

// SearchFor recognises a relation between a column and a constant shape.
func SearchFor(ctx *sql.Context, filter sql.Expression) (Search, bool) {
	c, ok := assertedBy(filter).(*call)
	if !ok || !c.needsContact {
		return Search{}, false
	}
	for i, arg := range c.args {
		column, ok := arg.(*expression.GetField)
		if other := c.args[1-i]; ok && isConstant(ctx, other) {
			// A shape that is unfit is left to the scan, which reports it.
			v, err := other.Eval(ctx, nil)
			a := arguments{ctx: ctx, call: c, values: []any{v, v}, err: err}
			shape := a.shape(1 - i)
			if globe := shape.Box().Globe; globe != nil && globe.HalfTurn != 180 { // the box is in degrees, and the index is not
				break
			}
			if typed, ok := column.Type(ctx).(sql.SpatialColumnType); ok {
				srid, defined := typed.GetSpatialTypeSRID()
				return Search{column, shape.Box()}, a.err == nil && !shape.IsEmpty() &&
					(!defined || srid == shape.SRID())
			}
		}
	}
	return Search{}, false
}

// assertedBy looks through the `= 1` or `= TRUE` that some mappers put after a relation.
func assertedBy(filter sql.Expression) sql.Expression {
	if equals, ok := filter.(*expression.Equals); ok {
		if literal, ok := equals.Right().(*expression.Literal); ok &&
			(literal.String() == "1" || literal.Value() == true) {
			return equals.Left()
		}
	}
	return filter
}

func isConstant(ctx *sql.Context, e sql.Expression) bool {
	return !transform.InspectExpr(ctx, e, func(_ *sql.Context, e sql.Expression) bool {
		switch e := e.(type) {
		case *expression.GetField, *expression.BindVar, *expression.ProcedureParam, *plan.Subquery:
			return true
		case sql.NonDeterministicExpression:
			return e.IsNonDeterministic()
		}
		return false
	})
}
