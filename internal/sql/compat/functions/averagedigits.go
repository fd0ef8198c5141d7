package functions

import (
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// An average is rounded only where it is shown. In an expression, and on its way to a column, MySQL keeps its further
// places. So there AVG gets a marked argument, for which it gives all its places, and stands in a call that cuts them
// to as many as its user takes.
func AverageDigits() hook.Correction {
	return hook.Correction{
		Name: "averagedigits", Syntax: keepAveragesWhole,
		Functions: append(
			formulaFunctions(Formula{
				Names: AverageFunction, Fewest: 1, Most: 1, compute: cutAverage, format: laidOut("%s"),
				Result: func(ctx *sql.Context, args []sql.Expression) sql.Type { return args[0].Type(ctx) },
			}),
			sql.Function1{Name: allPlacesMark, Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return plantree.Tagged{Expression: e, Tag: allPlacesMark}
			}},
			sql.Function1{Name: storedAverageFunction, Fn: WithFurtherPlaces},
		),
	}
}

const (
	AverageFunction       = "relaychain_average"
	storedAverageFunction = "relaychain_stored_average"
	allPlacesMark         = "relaychain_all_places"
)

func keepAveragesWhole(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.FuncExpr:
		if isPlainAverage(n) {
			return syntax.Apply(AverageFunction, markAverage(n)), nil
		}
		switch n.Name.Lowered() {
		case "all", "any", "some":
			syntax.EachResult(n.Exprs, wholeRows)
		case "json_array", "json_object":
			syntax.EachResult(n.Exprs, storedAverage)
		case plantree.AnyFunction, AverageFunction:
		default:
			syntax.EachResult(n.Exprs, wholeSubquery)
		}
	case *sqlparser.ComparisonExpr:
		if n.Left = wholeSubquery(n.Left); n.Operator != sqlparser.InStr && n.Operator != sqlparser.NotInStr {
			n.Right = wholeSubquery(n.Right)
		} else {
			wholeRows(n.Right)
		}
	case *sqlparser.RangeCond:
		n.Left, n.From, n.To = wholeSubquery(n.Left), wholeSubquery(n.From), wholeSubquery(n.To)
	case *sqlparser.Select:
		syntax.EachResult(n.SelectExprs, shownAverage)
		for _, key := range n.OrderBy {
			key.Expr = shownAverage(key.Expr)
		}
		if n.Into != nil && len(n.Into.Variables) > 0 && !n.QueryOpts.Distinct {
			syntax.EachResult(n.SelectExprs, storedAverage)
		}
	case *sqlparser.SetVarExpr:
		n.Expr = storedAverage(n.Expr)
	case *sqlparser.Update:
		for _, assignment := range n.Exprs {
			assignment.Expr = storedAverage(assignment.Expr)
		}
	case *sqlparser.Insert:
		switch rows := n.Rows.(type) {
		case *sqlparser.Select:
			if !rows.QueryOpts.Distinct {
				syntax.EachResult(rows.SelectExprs, storedAverage)
			}
		case *sqlparser.AliasedValues:
			for _, row := range rows.Values {
				for i := range row {
					row[i] = storedAverage(row[i])
				}
			}
		}
	}
	return node, nil
}

func isPlainAverage(e sqlparser.Expr) bool {
	argument := syntax.OnlyArgument(e, "avg")
	return argument != nil && syntax.OnlyArgument(argument.Expr, allPlacesMark) == nil
}

func markAverage(average sqlparser.Expr) sqlparser.Expr {
	argument := syntax.OnlyArgument(average, "avg")
	argument.Expr = syntax.Apply(allPlacesMark, argument.Expr)
	return average
}

// shownAverage makes a plain AVG again of one that turns out to be a whole result.
func shownAverage(e sqlparser.Expr) sqlparser.Expr {
	average := syntax.OnlyArgument(e, AverageFunction)
	if average == nil {
		return e
	}
	argument := syntax.OnlyArgument(average.Expr, "avg")
	if argument == nil {
		return e
	}
	if marked := syntax.OnlyArgument(argument.Expr, allPlacesMark); marked != nil {
		argument.Expr = marked.Expr
	}
	return average.Expr
}

// wholeSubquery takes an operand. A subquery that has one average for its value keeps the further places too.
func wholeSubquery(e sqlparser.Expr) sqlparser.Expr {
	query := syntax.SubqueryIn(e)
	if query == nil {
		return e
	}
	body, ok := query.Select.(*sqlparser.Select)
	if !ok || len(body.SelectExprs) != 1 || body.QueryOpts.Distinct {
		return e
	}
	if result, ok := body.SelectExprs[0].(*sqlparser.AliasedExpr); ok && isPlainAverage(result.Expr) {
		markAverage(result.Expr)
		return syntax.Apply(AverageFunction, e)
	}
	return e
}

// wholeRows takes a subquery with each of whose rows a value is compared.
func wholeRows(e sqlparser.Expr) sqlparser.Expr {
	if query := syntax.SubqueryIn(e); query != nil {
		if body, ok := query.Select.(*sqlparser.Select); ok && !body.QueryOpts.Distinct {
			syntax.EachResult(body.SelectExprs, storedAverage)
		}
	}
	return e
}

func storedAverage(e sqlparser.Expr) sqlparser.Expr {
	if isPlainAverage(e) {
		e = syntax.Apply(AverageFunction, markAverage(e))
	}
	if e = wholeSubquery(e); syntax.OnlyArgument(e, AverageFunction) != nil {
		return syntax.Apply(storedAverageFunction, e)
	}
	return e
}

// wantsAllPlaces finds the mark in the argument of an AVG.
func wantsAllPlaces(argument sql.Expression) bool {
	switch e := argument.(type) {
	case plantree.Tagged:
		return e.Tag == allPlacesMark || wantsAllPlaces(e.Expression)
	case *expression.DistinctExpression:
		return wantsAllPlaces(e.Child)
	}
	return false
}

// cutAverage leaves the places of a quotient.
func cutAverage(a *formulaArgs) any {
	average, exact := a.values[0].(*apd.Decimal)
	places, known := coerce.Places(a.call.typ)
	if !exact || !known {
		return a.values[0]
	}
	return coerce.Round(average, min(inGroups(places), types.DecimalTypeMaxScale), apd.RoundDown)
}

// AverageIn returns the AVG with all its places, if that is what the expression stands for.
func AverageIn(e sql.Expression) sql.Expression {
	if call, ok := e.(*FormulaCall); ok && call.Name == AverageFunction {
		return call.args[0]
	}
	return nil
}

// WithFurtherPlaces lets an average keep them, also as the result of an IF or a CASE.
func WithFurtherPlaces(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !e.Resolved() || !types.IsDecimal(e.Type(ctx)) {
		return e
	}
	switch e := e.(type) {
	case *FormulaCall:
		if AverageIn(e) != nil {
			return UnroundedCall{e}
		}
	case *expression.Case, *function.If, *scalar.Cast:
		parts := slices.Clone(e.Children())
		for i := range parts {
			parts[i] = WithFurtherPlaces(ctx, parts[i])
		}
		if slices.ContainsFunc(
			parts,
			func(part sql.Expression) bool { return plantree.HasPart(ctx, part, plantree.IsOfType[UnroundedCall]) },
		) {
			if changed, err := e.WithChildren(ctx, parts...); err == nil {
				return changed
			}
		}
	}
	return e
}
