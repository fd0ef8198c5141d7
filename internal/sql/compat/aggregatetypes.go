package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

func init() {
	register(Correction{Name: "aggregatetypes", Functions: []sql.Function{
		typed("sum", aggregation.NewSum), typed("avg", aggregation.NewAvg),
		typed("min", aggregation.NewMin), typed("max", aggregation.NewMax),
	}})
}

func typed[T sql.Aggregation](name string, build func(sql.Expression) T) sql.Function {
	return sql.Function1{Name: name, Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return typedAggregate{build(withPlacesOfChoice(ctx, e))}
	}}
}

// withPlacesOfChoice gives each value of an IF or a CASE the places of all its branches, which an aggregate's result has.
func withPlacesOfChoice(ctx *sql.Context, e sql.Expression) sql.Expression {
	switch e := e.(type) {
	case *expression.DistinctExpression:
		return expression.NewDistinctExpression(withPlacesOfChoice(ctx, e.Child))
	case tagged:
		return tagged{withPlacesOfChoice(ctx, e.Expression), e.tag}
	}
	if e.Resolved() && e.Type(ctx).Equals(types.InternalDecimalType) {
		if places, known := placesOfChoice(ctx, e); known && places < types.DecimalTypeMaxScale {
			return castTo(e, digitCount{types.DecimalTypeMaxPrecision, places}.decimalType())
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
		parts = resultsOfCase(e)
	case *function.If:
		parts = e.Children()[1:]
	case *cast:
		parts = e.Children()
	case *formulaCall:
		multiplies = e.name == operators[sqlparser.MultStr].names
		if multiplies || e.name == negationFunction || e.name == operators[sqlparser.PlusStr].names ||
			e.name == operators[sqlparser.MinusStr].names {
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

// typedAggregate is one of the engine's SUM, AVG, MIN and MAX, with the type that MySQL gives it.
type typedAggregate struct{ sql.Aggregation }

func (c typedAggregate) argument() sql.Expression { return c.Children()[0] }

func (c typedAggregate) Type(ctx *sql.Context) sql.Type {
	switch c.Aggregation.(type) {
	case *aggregation.Sum:
		return sumType(c.argument().Type(ctx), false)
	case *aggregation.Avg:
		return sumType(c.argument().Type(ctx), true)
	}
	return c.Aggregation.Type(ctx)
}

// IsNullable holds whatever the argument is, since there may be no row.
func (c typedAggregate) IsNullable(*sql.Context) bool { return true }

func (c typedAggregate) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, c.Aggregation)
}

func (c typedAggregate) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := c.Aggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return typedAggregate{e.(sql.Aggregation)}, nil
}

func (c typedAggregate) WithId(id sql.ColumnId) sql.IdExpression {
	return typedAggregate{c.Aggregation.WithId(id).(sql.Aggregation)}
}

func (c typedAggregate) WithWindow(ctx *sql.Context, definition *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return typedAggregate{c.Aggregation.WithWindow(ctx, definition).(sql.Aggregation)}
}

func (c typedAggregate) starter(ctx *sql.Context) starter {
	of, typ := c.argument(), c.Type(ctx)
	_, average := c.Aggregation.(*aggregation.Avg)
	switch argument, greatest := Extreme(c); {
	case greatest:
		return func() (tally, error) { return &extreme{of: of, typ: typ, sign: 1}, nil }
	case argument != nil:
		return func() (tally, error) { return &extreme{of: of, typ: typ, sign: -1}, nil }
	case types.IsDecimal(typ):
		return func() (tally, error) { return &exactSum{of: of, average: average, allPlaces: wantsAllPlaces(of)}, nil }
	default:
		return func() (tally, error) { return &floatSum{of: of, average: average}, nil }
	}
}

// Extreme returns the argument of a MIN or a MAX, and nil for any other expression.
func Extreme(e sql.Expression) (argument sql.Expression, greatest bool) {
	c, _ := e.(typedAggregate)
	switch c.Aggregation.(type) {
	case *aggregation.Min:
		return c.argument(), false
	case *aggregation.Max:
		return c.argument(), true
	}
	return nil, false
}
