package spatial

import (
	"context"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/spatial/geometry"
)

// Target is a column with a spatial index, at the moment at which that could be searched.
type Target struct {
	IsColumn func(*expression.GetField) bool
	// IsKnown picks the expressions that have their values by then.
	IsKnown func(*sql.Context, sql.Expression) bool
}

// Search is an expression whose value is a geometry.Area. Its condition holds for no row outside that area.
type Search struct{ probes []probe }

// SearchFor returns the search for the first of the conditions that has one, or nil.
func (t Target) SearchFor(ctx *sql.Context, conditions ...sql.Expression) *Search {
	for _, condition := range conditions {
		if probes := t.probesFor(ctx, condition); probes != nil {
			return &Search{probes}
		}
	}
	return nil
}

func (t Target) probesFor(ctx *sql.Context, condition sql.Expression) []probe {
	switch e := condition.(type) {
	case *call:
		if e.needsContact {
			return t.probeBy(ctx, e, nil)
		}
	case *expression.Equals: // some mappers put `= 1` or `= TRUE` after a relation
		literal, _ := e.Right().(*expression.Literal)
		if literal != nil && (literal.Value() == int8(1) || literal.Value() == int64(1) || literal.Value() == true) {
			return t.probesFor(ctx, e.Left())
		}
	case *expression.LessThan, *expression.LessThanOrEqual:
		return t.probeWithin(ctx, e.Children()[0], e.Children()[1])
	case *expression.GreaterThan, *expression.GreaterThanOrEqual:
		return t.probeWithin(ctx, e.Children()[1], e.Children()[0])
	case *expression.And:
		if search := t.SearchFor(ctx, e.LeftChild, e.RightChild); search != nil {
			return search.probes
		}
	case *expression.Or:
		if right := t.probesFor(ctx, e.RightChild); right != nil {
			if left := t.probesFor(ctx, e.LeftChild); left != nil {
				return append(left, right...)
			}
		}
	}
	return nil
}

func (t Target) probeWithin(ctx *sql.Context, distance, radius sql.Expression) []probe {
	c, ok := distance.(*call)
	if !ok || c.ruler == nil || !t.IsKnown(ctx, radius) ||
		!types.IsNumber(radius.Type(ctx)) && !types.IsTextOnly(radius.Type(ctx)) {
		return nil
	}
	return t.probeBy(ctx, c, radius)
}

// probeBy gives one probe if the column is an argument of the call, and the others are known.
func (t Target) probeBy(ctx *sql.Context, c *call, radius sql.Expression) []probe {
	for i, arg := range c.args[:2] {
		column, ok := arg.(*expression.GetField)
		if !ok || !t.IsColumn(column) {
			continue
		}
		operands := slices.Delete(slices.Clone(c.args), i, i+1)
		if slices.ContainsFunc(operands, func(e sql.Expression) bool { return !t.IsKnown(ctx, e) }) {
			continue
		}
		if radius != nil {
			operands = append(operands, radius)
		}
		return []probe{{c.function, column, operands}}
	}
	return nil
}

// Area never fails. If something is unfit it gives everywhere, so that the condition meets a row and reports it.
func (s *Search) Area(ctx *sql.Context, row sql.Row) (area geometry.Area) {
	for _, p := range s.probes {
		area.Add(p.area(ctx, row))
	}
	return area
}

// Eval implements sql.Expression.
func (s *Search) Eval(ctx *sql.Context, row sql.Row) (any, error) { return s.Area(ctx, row), nil }

// Resolved implements sql.Expression.
func (s *Search) Resolved() bool { return true }

// Type implements sql.Expression.
func (s *Search) Type(*sql.Context) sql.Type { return AreaType }

// IsNullable implements sql.Expression.
func (s *Search) IsNullable(*sql.Context) bool { return false }

func (s *Search) String() string {
	places := make([]string, len(s.probes))
	for i, p := range s.probes {
		places[i] = "around" + expression.Tuple(p.operands).String()
	}
	return strings.Join(places, " or ")
}

// Children implements sql.Expression.
func (s *Search) Children() (operands []sql.Expression) {
	for _, p := range s.probes {
		operands = append(operands, p.operands...)
	}
	return operands
}

// WithChildren implements sql.Expression.
func (s *Search) WithChildren(_ *sql.Context, operands ...sql.Expression) (sql.Expression, error) {
	probes := slices.Clone(s.probes)
	for i, p := range probes {
		probes[i].operands, operands = operands[:len(p.operands)], operands[len(p.operands):]
	}
	return &Search{probes}, nil
}

// AreaType lets a geometry.Area pass through the engine, as the key of a lookup.
var AreaType sql.Type = areaType{types.GeometryType{}}

type areaType struct{ types.GeometryType }

func (areaType) Convert(_ context.Context, area any) (any, sql.ConvertInRange, error) {
	return area, sql.InRange, nil
}

func (areaType) Zero() any { return geometry.Area{} }

func (areaType) Equals(other sql.Type) bool {
	_, same := other.(areaType)
	return same
}

// isConstant is the Target.IsKnown of a search that is settled while its statement is planned.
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
