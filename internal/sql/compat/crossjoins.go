package compat

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
)

// The engine moves a condition of WHERE into any cross join whose two sides it mentions, even one on the optional side
// of an outer join, or one that lacks some of its columns. This rule takes the place of that one.
func init() {
	register(Correction{Name: "crossjoins", Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{
		"replaceCrossJoins": func(analyzer.RuleFunc) analyzer.RuleFunc { return OverPlan(conditionCrossJoins) },
	}})
}

func conditionCrossJoins(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.Node(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, ok := node.(*plan.Filter)
		if !ok || len(filter.Child.Children()) != 2 {
			return node, transform.SameTree, nil
		}
		joined, rest, err := moveIntoCrossJoins(ctx, filter.Child, conjuncts(ctx, filter.Expression))
		if err != nil {
			return nil, transform.SameTree, err
		}
		return filteredBy(ctx, joined, rest), transform.NewTree, nil
	})
}

// moveIntoCrossJoins returns the conditions for which it found no place.
func moveIntoCrossJoins(
	ctx *sql.Context, node sql.Node, conditions []sql.Expression,
) (_ sql.Node, rest []sql.Expression, err error) {
	join, _ := node.(*plan.JoinNode)
	_, loops := node.(*loopJoin)
	if !loops && (join == nil || join.Op.IsFullOuter()) {
		return node, conditions, nil
	}
	left, right := node.Children()[0], node.Children()[1]
	if left, rest, err = moveIntoCrossJoins(ctx, left, conditions); err != nil {
		return nil, nil, err
	}
	if !loops && isInnerJoin(join) {
		if right, rest, err = moveIntoCrossJoins(ctx, right, rest); err != nil {
			return nil, nil, err
		}
		lefts, rights := columnsGivenBy(left), columnsGivenBy(right)
		moved, others := partition(rest, func(e sql.Expression) bool {
			used := columnsUsedBy(ctx, e)
			return used.Intersects(lefts) && used.Intersects(rights) && used.SubsetOf(lefts.Union(rights))
		})
		if join.Op == plan.JoinTypeCross && len(moved) > 0 {
			return plan.NewInnerJoin(ctx, left, right, expression.JoinAnd(moved...)).WithComment(join.Comment()),
				others, nil
		}
	}
	node, err = node.WithChildren(ctx, left, right)
	return node, rest, err
}
