package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// In HAVING, the planner finds the columns of an aggregate by their names alone, and so misses b.x in SUM(b.x + 1) if
// an earlier table has an x too. It finds none for an aggregate that stands in a subquery, and forgets to compute a
// GROUP_CONCAT. In ORDER BY it does all this, so such a condition passes the planner as the order's first key.
func init() {
	register(Correction{
		Name:   "havingcolumns",
		Order:  -100, // other corrections should see the condition in its place
		Syntax: havingAsOrder,
		Functions: []sql.Function{sql.Function1{Name: havingFunction,
			Fn: func(_ *sql.Context, e sql.Expression) sql.Expression {
				return tagged{e, havingFunction}
			}}},
		Plan: OverPlan(orderAsHaving),
	})
}

const havingFunction = "relaychain_having"

func havingAsOrder(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	query, ok := node.(*sqlparser.Select)
	if !ok || query.Having == nil || len(query.From) == 0 {
		return node, nil
	}
	_, oneTable := query.From[0].(*sqlparser.AliasedTableExpr)
	var moved, kept sqlparser.Expr
	var sortOut func(condition sqlparser.Expr)
	sortOut = func(condition sqlparser.Expr) {
		switch both, ok := condition.(*sqlparser.AndExpr); {
		case ok:
			sortOut(both.Left)
			sortOut(both.Right)
		case mayMissColumns(condition, oneTable && len(query.From) == 1) && !hasBareName(condition):
			moved = bothConditions(moved, condition)
		default:
			kept = bothConditions(kept, condition)
		}
	}
	if sortOut(query.Having.Expr); moved != nil {
		key := &sqlparser.Order{Expr: apply(havingFunction, moved), Direction: sqlparser.AscScr}
		query.Having, query.OrderBy = sqlparser.NewWhere(sqlparser.HavingStr, kept),
			slices.Insert(query.OrderBy, 0, key)
	}
	return node, nil
}

func bothConditions(first, second sqlparser.Expr) sqlparser.Expr {
	if first == nil {
		return second
	}
	return &sqlparser.AndExpr{Left: first, Right: second}
}

func mayMissColumns(condition sqlparser.Expr, oneTable bool) bool {
	atRisk, aggregates := !oneTable, false
	eachSyntaxNode(condition, func(node sqlparser.Expr) {
		switch n := node.(type) {
		case *sqlparser.Subquery:
			atRisk = true
		case *sqlparser.GroupConcatExpr:
			atRisk, aggregates = true, true
		case *sqlparser.FuncExpr:
			aggregates = aggregates || isAggregateCall(n) && !isStar(n.Exprs)
		}
	})
	return atRisk && aggregates
}

// hasBareName looks for a name that may be an alias, which the two clauses resolve differently.
func hasBareName(condition sqlparser.Expr) (found bool) {
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		switch n := node.(type) {
		case *sqlparser.ColName:
			found = found || n.Qualifier.IsEmpty()
		case *sqlparser.FuncExpr:
			return !isAggregateCall(n), nil
		case *sqlparser.Subquery, *sqlparser.GroupConcatExpr:
			return false, nil
		}
		return true, nil
	}, condition) // it fails only if the visit does
	return found
}

func orderAsHaving(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root,
		func(_ *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			sort, ok := node.(*plan.Sort)
			if !ok {
				return node, transform.SameTree, nil
			}
			condition, ok := sort.SortConditions[0].Expr.(tagged)
			if !ok || condition.tag != havingFunction {
				return node, transform.SameTree, nil
			}
			node = plan.NewHaving(condition.Expression, sort.Child)
			if len(sort.SortConditions) > 1 {
				node = plan.NewSort(sort.SortConditions[1:], node)
			}
			return node, transform.NewTree, nil
		})
}
