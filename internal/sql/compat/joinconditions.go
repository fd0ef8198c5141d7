package compat

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// When the optimizer moves an inner join below an outer one, it may drop conditions of the inner join. So those are
// also tested where no new order can lose them. If one needs the outer join's optional side, the optimizer may drop
// that join's conditions too, and the joins are run as loops instead.
func init() {
	register(Correction{
		Name:  "joinconditions",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"optimizeJoins": withRepeatedConditions},
	})
}

func withRepeatedConditions(optimize analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		if !hasNode(root, isLeftJoin) {
			return optimize(ctx, a, root, scope, selector, flags)
		}
		root, err := repeatConditions(ctx, root)
		if err == nil {
			root, _, err = optimize(ctx, a, root, scope, selector, flags)
		}
		return root, transform.NewTree, err
	}
}

func isLeftJoin(node sql.Node) bool {
	join, ok := node.(*plan.JoinNode)
	return ok && join.Op.IsLeftOuter()
}

// hasUnsafeJoins does not enter derived tables, which are optimized by themselves.
func hasUnsafeJoins(ctx *sql.Context, node sql.Node) bool {
	if _, joins := node.(*plan.JoinNode); joins && hasNode(node, isLeftJoin) {
		if tree, _ := examineJoins(ctx, node); tree.needsLoops {
			return true
		}
	}
	return !sql.IsOpaque(node) &&
		slices.ContainsFunc(node.Children(), func(child sql.Node) bool { return hasUnsafeJoins(ctx, child) })
}

func repeatConditions(ctx *sql.Context, node sql.Node) (sql.Node, error) {
	if _, joins := node.(*plan.JoinNode); joins {
		tree, err := examineJoins(ctx, node)
		return filteredBy(ctx, tree.node, tree.fragile), err
	}
	if sql.IsOpaque(node) {
		return node, nil
	}
	return mapChildren(ctx, node, repeatConditions)
}

// examinedJoins is a tree of joins.
type examinedJoins struct {
	node sql.Node
	// optional has the columns that an outer join may fill with NULL.
	optional sql.ColSet
	// fragile has the conditions that may be lost. They hold for every row of the tree.
	fragile []sql.Expression
	// needsLoops is set if an inner join has a condition on an optional column.
	needsLoops bool
}

func examineJoins(ctx *sql.Context, node sql.Node) (tree examinedJoins, err error) {
	join, ok := node.(*plan.JoinNode)
	if !ok {
		return examinedJoins{node: node}, nil
	}
	left, err := examineJoins(ctx, join.Left())
	if err != nil {
		return tree, err
	}
	right, err := examineJoins(ctx, join.Right())
	if err != nil {
		return tree, err
	}
	tree.optional, tree.needsLoops = left.optional.Union(right.optional), left.needsLoops || right.needsLoops
	switch {
	case isLeftJoin(join):
		tree.optional, tree.fragile = tree.optional.Union(columnsGivenBy(right.node)), left.fragile
		if len(right.fragile) > 0 {
			join = join.WithFilter(expression.JoinAnd(slices.Concat(conjuncts(ctx, join.Filter), right.fragile)...))
		}
	case isInnerJoin(join):
		own, _ := partition(conjuncts(ctx, join.Filter), func(e sql.Expression) bool {
			return !tree.optional.Empty() && !hasPart(ctx, e, isVolatileExpression)
		})
		tree.needsLoops = tree.needsLoops || columnsUsedBy(ctx, join.Filter).Intersects(tree.optional)
		tree.fragile = slices.Concat(left.fragile, right.fragile, own)
	}
	tree.node, err = join.WithChildren(ctx, left.node, right.node)
	return tree, err
}
