package gather

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation"
	"github.com/dolthub/go-mysql-server/sql/expression/function/aggregation/window"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sqldb/collate"
)

// ReplaceFunctions changes go-mysql-server's list of functions, for the ones that it would plan wrongly.
// It must be called once, before any engine is made.
func ReplaceFunctions() {
	set := func(f sql.Function) {
		i := slices.IndexFunc(function.BuiltIns, func(old sql.Function) bool { return old.FunctionName() == f.FunctionName() })
		function.BuiltIns[i] = f
	}
	set(sql.FunctionN{Name: "coalesce", Fn: func(ctx *sql.Context, args ...sql.Expression) (sql.Expression, error) {
		return function.NewCoalesce(ctx, collate.Widen(ctx, args)...)
	}})
	set(sql.Function2{Name: "nullif", Fn: newNullIf})
	set(sql.FunctionN{Name: "greatest", Fn: collate.NewGreatest})
	set(sql.FunctionN{Name: "least", Fn: collate.NewLeast})
	replace := func(name string, build sql.CreateFunc1Args) { set(sql.Function1{Name: name, Fn: build}) }
	replace("sum", func(_ *sql.Context, e sql.Expression) sql.Expression { return call{aggregation.NewSum(e)} })
	replace("avg", func(_ *sql.Context, e sql.Expression) sql.Expression { return call{aggregation.NewAvg(e)} })
	replace("min", func(_ *sql.Context, e sql.Expression) sql.Expression { return call{aggregation.NewMin(e)} })
	replace("max", func(_ *sql.Context, e sql.Expression) sql.Expression { return call{aggregation.NewMax(e)} })
	replace("ntile", func(ctx *sql.Context, e sql.Expression) sql.Expression {
		return ntile{window.NewNTile(ctx, e).(sql.WindowAdaptableExpression), e.String()}
	})
	replace("count", func(_ *sql.Context, e sql.Expression) sql.Expression {
		if literal, ok := e.(*expression.Literal); ok && literal.Value() == nil {
			e = tagged{e, "0"} // the planner takes the COUNT of any literal for that of the table's rows
		}
		return aggregation.NewCount(e)
	})
	function.BuiltIns = append(function.BuiltIns, sql.Function2{Name: tagFunction, Fn: func(_ *sql.Context, e, tag sql.Expression) sql.Expression {
		return tagged{e, tag.String()}
	}}, sql.Function1{Name: constantFunction, Fn: func(ctx *sql.Context, e sql.Expression) sql.Expression {
		if types.IsDecimal(e.Type(ctx)) {
			return tagged{e, "0"}
		}
		return e
	}}, sql.Function1{Name: operandFunction, Fn: collate.WithAllDigits})
}

// nullIf is the engine's, but does not round one argument to the scale of the other.
type nullIf struct{ *function.NullIf }

func newNullIf(ctx *sql.Context, value, unwanted sql.Expression) sql.Expression {
	return nullIf{function.NewNullIf(ctx, value, unwanted).(*function.NullIf)}
}

func (n nullIf) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return newNullIf(ctx, children[0], children[1]), nil
}

func (n nullIf) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	return function.NewNullIf(ctx, collate.WithAllDigits(ctx, n.LeftChild), collate.WithAllDigits(ctx, n.RightChild)).Eval(ctx, row)
}

// call is one of the engine's SUM, AVG, MIN and MAX, with the type that MySQL gives it.
type call struct{ sql.Aggregation }

func (c call) argument() sql.Expression { return c.Children()[0] }

func (c call) Type(ctx *sql.Context) sql.Type {
	switch c.Aggregation.(type) {
	case *aggregation.Sum:
		return sumType(c.argument().Type(ctx), false)
	case *aggregation.Avg:
		return sumType(c.argument().Type(ctx), true)
	}
	return c.Aggregation.Type(ctx)
}

// IsNullable holds whatever the argument is, since there may be no row.
func (c call) IsNullable(*sql.Context) bool { return true }

func (c call) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return sql.GetCoercibility(ctx, c.Aggregation)
}

func (c call) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := c.Aggregation.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return call{e.(sql.Aggregation)}, nil
}

func (c call) WithId(id sql.ColumnId) sql.IdExpression {
	return call{c.Aggregation.WithId(id).(sql.Aggregation)}
}

func (c call) WithWindow(ctx *sql.Context, definition *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return call{c.Aggregation.WithWindow(ctx, definition).(sql.Aggregation)}
}

func (c call) starter(ctx *sql.Context) starter {
	of, typ := c.argument(), c.Type(ctx)
	_, average := c.Aggregation.(*aggregation.Avg)
	switch argument, greatest := Extreme(c); {
	case greatest:
		return func() (tally, error) { return &extreme{of: of, typ: typ, sign: 1}, nil }
	case argument != nil:
		return func() (tally, error) { return &extreme{of: of, typ: typ, sign: -1}, nil }
	case types.IsDecimal(typ):
		return func() (tally, error) { return &exactSum{of: of, average: average}, nil }
	default:
		return func() (tally, error) { return &floatSum{of: of, average: average}, nil }
	}
}

// Extreme returns the argument of a MIN or a MAX, and nil for any other expression.
func Extreme(e sql.Expression) (argument sql.Expression, greatest bool) {
	c, _ := e.(call)
	switch c.Aggregation.(type) {
	case *aggregation.Min:
		return c.argument(), false
	case *aggregation.Max:
		return c.argument(), true
	}
	return nil, false
}

// ntile is the engine's, but prints its argument: see NewParser.
type ntile struct {
	sql.WindowAdaptableExpression
	buckets string
}

func (n ntile) String() string { return n.WindowAdaptableExpression.String() + " into " + n.buckets }

func (n ntile) around(e sql.Expression) ntile {
	return ntile{e.(sql.WindowAdaptableExpression), n.buckets}
}

func (n ntile) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	e, err := n.WindowAdaptableExpression.WithChildren(ctx, children...)
	if err != nil {
		return nil, err
	}
	return n.around(e), nil
}

func (n ntile) WithId(id sql.ColumnId) sql.IdExpression {
	return n.around(n.WindowAdaptableExpression.WithId(id))
}

func (n ntile) WithWindow(ctx *sql.Context, definition *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return n.around(n.WindowAdaptableExpression.WithWindow(ctx, definition))
}
