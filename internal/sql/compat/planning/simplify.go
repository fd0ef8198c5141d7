package planning

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
)

// Where a condition is always false, the engine replaces whole tables by empty ones whose columns have no ids. So it
// simplifies each condition by itself, and a filter that is always false just reads nothing.
func Simplify() hook.Correction {
	return hook.Correction{
		Name: "simplify", Iterator: skipFalseFilter,
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"simplifyFilters": conditionByCondition},
	}
}

func conditionByCondition(simplify analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !root.Resolved() {
			return root, transform.SameTree, nil
		}
		return transform.NodeWithOpaque(ctx, root,
			func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
				if join, joins := node.(*plan.JoinNode); plantree.ConditionsOf(ctx, node) == nil ||
					joins && isPlanned(join) {
					return node, transform.SameTree, nil
				}
				condition, err := withEscapesSpeltOut(ctx, plantree.ExpressionsOf(node)[0])
				if err != nil {
					return nil, transform.SameTree, err
				}
				alone, _, err := simplify(ctx, a, plan.NewFilter(ctx, condition, plan.NewResolvedDualTable()), scope,
					selector, flags)
				switch alone := alone.(type) {
				case nil:
				case *plan.Filter:
					condition, err = withLikeRanges(ctx, alone.Expression)
				case *plan.EmptyTable:
					condition = expression.NewFalse()
				default:
					condition = expression.NewTrue()
				}
				if err == nil {
					node, err = node.(sql.Expressioner).WithExpressions(ctx, condition)
				}
				return node, transform.NewTree, err
			})
	}
}

func skipFalseFilter(_ *sql.Context, _ sql.NodeExecBuilder, node sql.Node, _ sql.Row) (sql.RowIter, error) {
	if filter, ok := node.(*plan.Filter); ok && isNeverTrue(filter.Expression) {
		return sql.RowsToRowIter(), nil
	}
	return nil, nil
}

func isNeverTrue(condition sql.Expression) bool {
	switch e := condition.(type) {
	case *expression.And:
		return isNeverTrue(e.LeftChild) || isNeverTrue(e.RightChild)
	case *expression.Literal:
		return e.Value() == nil || e.Value() == false
	}
	return false
}
