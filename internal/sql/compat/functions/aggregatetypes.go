package functions

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

func AggregateTypes() hook.Correction {
	return hook.Correction{Name: "aggregatetypes", Functions: []sql.Function{
		typed("sum", aggregation.NewSum), typed("avg", aggregation.NewAvg),
		typed("min", aggregation.NewMin), typed("max", aggregation.NewMax),
	}}
}

func typed[T sql.Aggregation](name string, build func(sql.Expression) T) sql.Function {
	return sql.Function1{Name: name, Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return TypedAggregate{build(withPlacesOfChoice(ctx, e))}
	}}
}

// withPlacesOfChoice gives each value of an IF or a CASE the places of all its branches, which an aggregate's result has.
func withPlacesOfChoice(ctx *sql.Context, e sql.Expression) sql.Expression {
	switch e := e.(type) {
	case *expression.DistinctExpression:
		return expression.NewDistinctExpression(withPlacesOfChoice(ctx, e.Child))
	case plantree.Tagged:
		return plantree.Tagged{Expression: withPlacesOfChoice(ctx, e.Expression), Tag: e.Tag}
	}
	if e.Resolved() && e.Type(ctx).Equals(types.InternalDecimalType) {
		if places, known := placesOfChoice(ctx, e); known && places < types.DecimalTypeMaxScale {
			return scalar.CastTo(e, digitCount{types.DecimalTypeMaxPrecision, places}.decimalType())
		}
	}
	return e
}

// placesOfChoice follows the places that a type does not tell through nested choices, sums and products.
func placesOfChoice(ctx *sql.Context, e sql.Expression) (places int32, known bool) {
	typ := operandType(ctx, e)
	if !typ.Equals(types.InternalDecimalType) {
		places, known = coerce.Places(typ)
		return places, known && !types.IsFloat(typ)
	}
	var parts []sql.Expression
	multiplies := false
	switch e := e.(type) {
	case *expression.Case:
		parts = ResultsOfCase(e)
	case *function.If:
		parts = e.Children()[1:]
	case *scalar.Cast:
		parts = e.Children()
	case *FormulaCall:
		multiplies = e.Name == Operators[sqlparser.MultStr].Names
		if multiplies || e.Name == NegationFunction || e.Name == Operators[sqlparser.PlusStr].Names ||
			e.Name == Operators[sqlparser.MinusStr].Names {
			parts = e.args
		}
	}
	for _, part := range parts {
		own, known := placesOfChoice(ctx, part)
		if !known {
			return 0, false
		}
		if multiplies {
			own += places
		}
		places = max(places, own)
	}
	return places, len(parts) > 0
}

// TypedAggregate is one of the engine's SUM, AVG, MIN and MAX, with the type that MySQL gives it.
type TypedAggregate struct{ sql.Aggregation }

func (c TypedAggregate) argument() sql.Expression { return c.Children()[0] }

func (c TypedAggregate) Type(ctx *sql.Context) sql.Type {
	switch c.Aggregation.(type) {
	case *aggregation.Sum:
		return sumType(c.argument().Type(ctx), false)
	case *aggregation.Avg:
		return sumType(c.argument().Type(ctx), true)
	}
	return c.Aggregation.Type(ctx)
}

// IsNullable holds whatever the argument is, since there may be no row.
func (c TypedAggregate) IsNullable(*sql.Context) bool { return true }

func (c TypedAggregate) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, c.Aggregation)
}

func (c TypedAggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := c.Aggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return TypedAggregate{e.(sql.Aggregation)}, nil
}

func (c TypedAggregate) WithId(id sql.ColumnId) sql.IdExpression {
	return TypedAggregate{c.Aggregation.WithId(id).(sql.Aggregation)}
}

func (c TypedAggregate) WithWindow(ctx *sql.Context, definition *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return TypedAggregate{c.Aggregation.WithWindow(ctx, definition).(sql.Aggregation)}
}

func (c TypedAggregate) Starter(ctx *sql.Context) Starter {
	of, typ := c.argument(), c.Type(ctx)
	_, average := c.Aggregation.(*aggregation.Avg)
	switch argument, greatest := Extreme(c); {
	case greatest:
		return func() (Tally, error) { return &extreme{of: of, typ: typ, sign: 1}, nil }
	case argument != nil:
		return func() (Tally, error) { return &extreme{of: of, typ: typ, sign: -1}, nil }
	case types.IsDecimal(typ):
		return func() (Tally, error) { return &exactSum{of: of, average: average, allPlaces: wantsAllPlaces(of)}, nil }
	default:
		return func() (Tally, error) { return &floatSum{of: of, average: average}, nil }
	}
}

// Extreme returns the argument of a MIN or a MAX, and nil for any other expression.
func Extreme(e sql.Expression) (argument sql.Expression, greatest bool) {
	c, _ := e.(TypedAggregate)
	switch c.Aggregation.(type) {
	case *aggregation.Min:
		return c.argument(), false
	case *aggregation.Max:
		return c.argument(), true
	}
	return nil, false
}
