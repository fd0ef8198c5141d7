package typing

import (
	"math"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/expression/function"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// MySQL reads a constant beside a YEAR column as a year, so 1 is 2001, and bytes beside a BIT column as a number.
// The engine does neither, and fails where an index on the column cannot hold the constant.
func FittedConstants() hook.Correction {
	return hook.Correction{
		Name: "fittedconstants", Plan: overConditions(FitConstants), PlansSimpleWrites: true,
	}
}

// overConditions makes a Plan hook that rewrites the expressions of the nodes in which values may be compared.
func overConditions(rewrite transform.ExprFunc) analyzer.RuleFunc {
	return hook.OverPlan(func(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
		return transform.NodeWithOpaque(ctx, root,
			func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
				switch node.(type) {
				case *plan.Project, *plan.Filter, *plan.JoinNode, *plan.Having, *plan.GroupBy, *plan.Window, *plan.Sort,
					*plan.UpdateSource:
					return keepingIDs(ctx, node, rewrite)
				}
				return node, transform.SameTree, nil
			})
	})
}

func FitConstants(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Between:
		if numeric := betweenAsNumbers(ctx, e); numeric != e {
			return numeric, transform.NewTree, nil
		}
		return byParts(ctx, e, FitConstants, AllOf, boundsOf(e))
	case *expression.Case:
		if e.Expr != nil && e.Resolved() && types.IsJSON(e.Expr.Type(ctx)) { // which MySQL compares as a text
			return expression.NewCase(scalar.CastTo(e.Expr, types.LongText), e.Branches, e.Else), transform.NewTree, nil
		} else if e.Expr != nil {
			return byBranches(ctx, e, FitConstants)
		}
	case *expression.InTuple:
		list, _ := e.Right().(expression.Tuple)
		if row, _ := e.Left().(expression.Tuple); fitsConstants(ctx, e.Left()) ||
			slices.ContainsFunc(row, func(e sql.Expression) bool { return fitsConstants(ctx, e) }) {
			parts := Equalities(e.Left(), list)
			if len(list) > 1 && types.IsYear(e.Left().Type(ctx)) &&
				slices.ContainsFunc(list, func(item sql.Expression) bool { return types.IsNumber(item.Type(ctx)) }) {
				// With a number among several items, MySQL takes each as it stands.
				parts = Equalities(Converted{e.Left(), types.Float64}, list)
				if slices.ContainsFunc(list, func(item sql.Expression) bool { return scalar.IsText(ctx, item) }) {
					return anyOf(parts...), transform.NewTree, nil
				}
			}
			return byParts(ctx, e, FitConstants, anyRowOf, parts)
		}
		return fitListedNumbers(ctx, e)
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		sides := e.Children()
		if left, right, same := EachPair(sides[0], sides[1], fitPair(ctx)); same == transform.NewTree {
			fitted, err := e.WithChildren(ctx, left, right)
			return fitted, same, err
		}
	}
	return e, transform.SameTree, nil
}

func fitsConstants(ctx *sql.Context, e sql.Expression) bool {
	return plantree.IsOfType[*expression.GetField](e) && (types.IsYear(e.Type(ctx)) || types.IsBit(e.Type(ctx)))
}

func fitPair(ctx *sql.Context) pairChange {
	return func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		if fitsConstants(ctx, left) {
			return fitConstant(ctx, left, right)
		} else if fitsConstants(ctx, right) {
			right, left, same = fitConstant(ctx, right, left)
			return left, right, same
		}
		return fitNumberPair(ctx, left, right)
	}
}

func fitConstant(ctx *sql.Context, column, constant sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	if !constant.Resolved() || !scalar.IsConstant(ctx, constant) {
		return column, constant, transform.SameTree
	}
	typ := constant.Type(ctx)
	if types.IsYear(column.Type(ctx)) && types.IsTime(typ) && !hook.IsDefining(ctx) {
		return fitConstant(ctx, column, function.NewYear(ctx, constant))
	}
	if typ.Equals(column.Type(ctx)) || !types.IsNumber(typ) && !types.IsText(typ) {
		return column, constant, transform.SameTree
	}
	value, err := constant.Eval(ctx, nil)
	if value == nil || err != nil {
		return column, constant, transform.SameTree
	}
	if types.IsBit(column.Type(ctx)) {
		return fitBits(ctx, column, constant, value)
	}
	number, err := coerce.NumberOf(ctx, value, typ)
	if err != nil {
		return column, constant, transform.SameTree
	}
	text, isText := value.(string)
	exact := number.Float(ctx)
	year := math.Round(exact)
	switch {
	case year > 0 && year < 70, year == 0 && isText && len(text) != len("0000") && strings.HasPrefix(text, "0"):
		year += 2000
	case year >= 70 && year < 100:
		year += 1900
	case year != 0 && (year < 1901 || year > 2155):
		return Converted{column, types.Float64}, expression.NewLiteral(exact, types.Float64), transform.NewTree
	}
	return column, expression.NewLiteral(int16(year), types.Year), transform.NewTree
}

func fitBits(
	ctx *sql.Context, column, constant sql.Expression, value any,
) (_, _ sql.Expression, same transform.TreeIdentity) {
	if types.IsFloat(constant.Type(ctx)) && !hook.IsDefining(ctx) {
		return Converted{column, types.Float64}, constant, transform.NewTree
	}
	typ := column.Type(ctx)
	_, inRange, err := typ.Convert(ctx, value)
	bytes, isBytes := value.([]byte)
	if isBytes && len(bytes) <= 8 {
		var number uint64
		for _, b := range bytes {
			number = number<<8 | uint64(b)
		}
		constant = expression.NewLiteral(number, types.Uint64)
	} else if types.IsInteger(constant.Type(ctx)) && err == nil && inRange == sql.InRange || isBytes ||
		types.IsText(constant.Type(ctx)) {
		return column, constant, transform.SameTree
	}
	return scalar.CastTo(column, types.InternalDecimalType), constant, transform.NewTree
}

// keepingIDs rewrites a node's expressions. The engine drops the ids of some results when their arguments change.
func keepingIDs(ctx *sql.Context, node sql.Node, rewrite transform.ExprFunc) (sql.Node, transform.TreeIdentity, error) {
	before := node.(sql.Expressioner).Expressions()
	after, same, err := transform.Exprs(ctx, before, rewrite)
	if same == transform.SameTree || err != nil {
		return node, same, err
	}
	for i, e := range before {
		named, hadID := e.(sql.IdExpression)
		if renamed, ok := after[i].(sql.IdExpression); ok && hadID {
			after[i] = renamed.WithId(named.Id())
		}
		if alias, ok := e.(*expression.Alias); ok && alias.Unreferencable() {
			after[i] = after[i].(*expression.Alias).AsUnreferencable()
		}
	}
	node, err = node.(sql.Expressioner).WithExpressions(ctx, after...)
	return node, same, err
}
