package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

func init() {
	Register(Correction{Name: "injoin", Order: orderOfKeptSubqueries, Plan: keepSubqueries})
}

// keepSubqueries stops the engine from turning `x IN (subquery)` into a join that answers differently. Wrapped in
// IS TRUE, the condition stays a hashed subquery.
func keepSubqueries(ctx *sql.Context, _ *analyzer.Analyzer, root sql.Node, _ *plan.Scope, _ analyzer.RuleSelector, flags *sql.QueryFlags) (sql.Node, transform.TreeIdentity, error) {
	if !flags.SubqueryIsSet() {
		return root, transform.SameTree, nil
	}
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, ok := node.(*plan.Filter)
		if !ok {
			return node, transform.SameTree, nil
		}
		conditions, same := expression.SplitConjunction(ctx, filter.Expression), transform.SameTree
		for i, condition := range conditions {
			if joinsWrongly(ctx, condition) {
				conditions[i], same = expression.NewIsTrue(condition), transform.NewTree
			}
		}
		return plan.NewFilter(ctx, expression.JoinAnd(conditions...), filter.Child), same, nil
	})
}

// joinsWrongly knows three cases. The join drops repeats of the subquery's texts without their collation, and of its
// decimals by their digits; it does not bring values of different kinds to one; and for NOT IN,
// merge and lookup joins forget that a NULL makes the condition unknown.
func joinsWrongly(ctx *sql.Context, e sql.Expression) bool {
	not, negated := e.(*expression.Not)
	if negated {
		e = not.Child
	}
	in, ok := e.(*plan.InSubquery)
	if !ok {
		return false
	}
	subquery, ok := in.RightChild.(*plan.Subquery)
	if !ok || subquery.Type(ctx) == types.Null { // the hashed subquery gets a bare NULL wrong, and the join does not
		return false
	}
	if _, _, same, err := sidesOfIn(ctx, in.LeftChild, subquery); same == transform.NewTree || err != nil {
		return true
	}
	return negated && in.LeftChild.IsNullable(ctx) || slices.ContainsFunc(subquery.Query.Schema(ctx), func(c *sql.Column) bool {
		return negated && c.Nullable || IsLenient(c.Type) || types.IsDecimal(c.Type)
	})
}
