package compat

import (
	"slices"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// An average is rounded only where it is shown. In an expression, and on its way to a column, MySQL keeps its further
// places. So there AVG gets a marked argument, for which it gives all its places, and stands in a call that cuts them
// to as many as its user takes.
func init() {
	register(Correction{
		Name: "averagedigits", Order: orderOfGathering, Syntax: keepAveragesWhole,
		Functions: append(
			formulaFunctions(formula{
				names: averageFunction, fewest: 1, most: 1, compute: cutAverage, format: laidOut("%s"),
				result: func(ctx *sql.Context, args []sql.Expression) sql.Type { return args[0].Type(ctx) },
			}),
			sql.Function1{Name: allPlacesMark, Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return tagged{e, allPlacesMark}
			}},
			sql.Function1{Name: storedAverageFunction, Fn: withFurtherPlaces},
		),
	})
}

const (
	averageFunction       = "relaychain_average"
	storedAverageFunction = "relaychain_stored_average"
	allPlacesMark         = "relaychain_all_places"
)

func keepAveragesWhole(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	switch n := node.(type) {
	case *sqlparser.FuncExpr:
		if isPlainAverage(n) {
			return apply(averageFunction, markAverage(n)), nil
		}
		switch n.Name.Lowered() {
		case "all", "any", "some":
			eachResult(n.Exprs, wholeRows)
		case "json_array", "json_object":
			eachResult(n.Exprs, storedAverage)
		case anyFunction, averageFunction:
		default:
			eachResult(n.Exprs, wholeSubquery)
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
		eachResult(n.SelectExprs, shownAverage)
		for _, key := range n.OrderBy {
			key.Expr = shownAverage(key.Expr)
		}
		if n.Into != nil && len(n.Into.Variables) > 0 && !n.QueryOpts.Distinct {
			eachResult(n.SelectExprs, storedAverage)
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
				eachResult(rows.SelectExprs, storedAverage)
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

func eachResult(results sqlparser.SelectExprs, change func(sqlparser.Expr) sqlparser.Expr) {
	for _, result := range results {
		if aliased, ok := result.(*sqlparser.AliasedExpr); ok {
			aliased.Expr = change(aliased.Expr)
		}
	}
}

// onlyArgument is nil for anything but a call of that name with one argument.
func onlyArgument(e sqlparser.Expr, name string) *sqlparser.AliasedExpr {
	call, ok := withoutParentheses(e).(*sqlparser.FuncExpr)
	if !ok || len(call.Exprs) != 1 || call.Over != nil || !call.Name.EqualString(name) {
		return nil
	}
	argument, _ := call.Exprs[0].(*sqlparser.AliasedExpr)
	return argument
}

func isPlainAverage(e sqlparser.Expr) bool {
	argument := onlyArgument(e, "avg")
	return argument != nil && onlyArgument(argument.Expr, allPlacesMark) == nil
}

func markAverage(average sqlparser.Expr) sqlparser.Expr {
	argument := onlyArgument(average, "avg")
	argument.Expr = apply(allPlacesMark, argument.Expr)
	return average
}

// shownAverage makes a plain AVG again of one that turns out to be a whole result.
func shownAverage(e sqlparser.Expr) sqlparser.Expr {
	average := onlyArgument(e, averageFunction)
	if average == nil {
		return e
	}
	argument := onlyArgument(average.Expr, "avg")
	if argument == nil {
		return e
	}
	if marked := onlyArgument(argument.Expr, allPlacesMark); marked != nil {
		argument.Expr = marked.Expr
	}
	return average.Expr
}

// wholeSubquery takes an operand. A subquery that has one average for its value keeps the further places too.
func wholeSubquery(e sqlparser.Expr) sqlparser.Expr {
	query := subqueryIn(e)
	if query == nil {
		return e
	}
	body, ok := query.Select.(*sqlparser.Select)
	if !ok || len(body.SelectExprs) != 1 || body.QueryOpts.Distinct {
		return e
	}
	if result, ok := body.SelectExprs[0].(*sqlparser.AliasedExpr); ok && isPlainAverage(result.Expr) {
		markAverage(result.Expr)
		return apply(averageFunction, e)
	}
	return e
}

// wholeRows takes a subquery with each of whose rows a value is compared.
func wholeRows(e sqlparser.Expr) sqlparser.Expr {
	if query := subqueryIn(e); query != nil {
		if body, ok := query.Select.(*sqlparser.Select); ok && !body.QueryOpts.Distinct {
			eachResult(body.SelectExprs, storedAverage)
		}
	}
	return e
}

func storedAverage(e sqlparser.Expr) sqlparser.Expr {
	if isPlainAverage(e) {
		e = apply(averageFunction, markAverage(e))
	}
	if e = wholeSubquery(e); onlyArgument(e, averageFunction) != nil {
		return apply(storedAverageFunction, e)
	}
	return e
}

// wantsAllPlaces finds the mark in the argument of an AVG.
func wantsAllPlaces(argument sql.Expression) bool {
	switch e := argument.(type) {
	case tagged:
		return e.tag == allPlacesMark || wantsAllPlaces(e.Expression)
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

// averageIn returns the AVG with all its places, if that is what the expression stands for.
func averageIn(e sql.Expression) sql.Expression {
	if call, ok := e.(*formulaCall); ok && call.name == averageFunction {
		return call.args[0]
	}
	return nil
}

// withFurtherPlaces lets an average keep them, also as the result of an IF or a CASE.
func withFurtherPlaces(ctx *sql.Context, e sql.Expression) sql.Expression {
	if !e.Resolved() || !types.IsDecimal(e.Type(ctx)) {
		return e
	}
	switch e := e.(type) {
	case *formulaCall:
		if averageIn(e) != nil {
			return unroundedCall{e}
		}
	case *expression.Case, *function.If, *cast:
		parts := slices.Clone(e.Children())
		for i := range parts {
			parts[i] = withFurtherPlaces(ctx, parts[i])
		}
		if slices.ContainsFunc(parts, func(part sql.Expression) bool { return hasPart(ctx, part, isOfType[unroundedCall]) }) {
			if changed, err := e.WithChildren(ctx, parts...); err == nil {
				return changed
			}
		}
	}
	return e
}
