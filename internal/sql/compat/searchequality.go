package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

func init() {
	register(Correction{Name: "searchequality", Order: orderOfKeptEqualities, Plan: OverPlan(keepEqualities)})
}

// keepEqualities has an `=` tested again where a search of an index may find more than it allows. The engine takes it
// for `<=>` once it has passed one of those, so that NULL finds NULL; and it searches under the indexed column's
// collation.
func keepEqualities(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	nullSafe := false
	transform.Inspect(root, func(node sql.Node) bool {
		nullSafe = nullSafe || slices.ContainsFunc(conditionsOf(ctx, node), func(e sql.Expression) bool {
			_, ok := e.(*expression.NullSafeEquals)
			return ok
		})
		return !nullSafe
	})
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		conditions, same := conditionsOf(ctx, node), transform.SameTree
		for _, condition := range conditions {
			if equals, ok := condition.(*expression.Equals); ok && (nullSafe || mixesCollations(ctx, equals)) {
				conditions, same = append(conditions, expression.NewIsTrue(condition)), transform.NewTree
			}
		}
		if same == transform.SameTree {
			return node, same, nil
		}
		mended, err := node.(sql.Expressioner).WithExpressions(ctx, expression.JoinAnd(conditions...))
		return mended, same, err
	})
}

func mixesCollations(ctx *sql.Context, equals *expression.Equals) bool {
	_, leftIsColumn := equals.Left().(*expression.GetField)
	_, rightIsColumn := equals.Right().(*expression.GetField)
	a, b := equals.Left().Type(ctx), equals.Right().Type(ctx)
	return leftIsColumn && rightIsColumn && (weighsAlike(a) != weighsAlike(b) || Pads(a) != Pads(b))
}

// conditionsOf splits a WHERE or an ON.
func conditionsOf(ctx *sql.Context, node sql.Node) []sql.Expression {
	switch n := node.(type) {
	case *plan.Filter:
		return expression.SplitConjunction(ctx, n.Expression)
	case *plan.JoinNode:
		return expression.SplitConjunction(ctx, n.Filter)
	}
	return nil
}
