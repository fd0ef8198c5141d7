package typing

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// The engine compares texts as their keys are stored: trailing spaces count, and each character has one weight. Under
// most collations MySQL's order is another, which package textorder has.
func TextOrder() hook.Correction {
	return hook.Correction{
		Name: "textorder", Plan: hook.OverPlan(planTextOrder), PlansSimpleWrites: true,
		Expression: CompareInTextOrder, Node: sortInTextOrder,
	}
}

// CompareInTextOrder gives one comparison MySQL's order of texts. No index can serve the result.
func CompareInTextOrder(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		comparison := e.(expression.Comparer)
		if left, right, same := orderedPairs(ctx, comparison.Left(), comparison.Right()); same == transform.NewTree {
			mended, err := e.WithChildren(ctx, left, right)
			return mended, same, err
		}
	case *expression.Between:
		return byParts(ctx, e, CompareInTextOrder, AllOf, boundsOf(e))
	case *expression.InTuple, *expression.HashInTuple:
		in := e.(expression.Comparer)
		list, _ := in.Right().(expression.Tuple)
		if mayHoldText(ctx, in.Left()) {
			return byParts(ctx, e, CompareInTextOrder, anyOf, Equalities(in.Left(), list))
		}
	case *expression.Case:
		if e.Expr != nil {
			return byBranches(ctx, e, CompareInTextOrder)
		}
	}
	return e, transform.SameTree, nil
}

func mayHoldText(ctx *sql.Context, e sql.Expression) bool {
	typ := e.Type(ctx)
	return types.IsTextOnly(typ) || types.IsTuple(typ) || coerce.IsMember(typ)
}

// orderedPairs is byWeights for just those texts that are compared under a collation whose order differs.
func orderedPairs(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return EachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		a, b := memberAsText(ctx, left), memberAsText(ctx, right)
		if !scalar.OrdersUnlikeKeys(a.Type(ctx)) && !scalar.OrdersUnlikeKeys(b.Type(ctx)) {
			return left, right, transform.SameTree
		}
		if collation, _ := scalar.Resolve(
			ctx,
			a,
			b,
		); !textorder.Differs(collation) || !scalar.IsText(ctx, a) ||
			!scalar.IsText(ctx, b) {
			return left, right, transform.SameTree
		}
		return byWeights(ctx, a, b)
	})
}

func memberAsText(ctx *sql.Context, e sql.Expression) sql.Expression {
	if typ := e.Type(ctx); coerce.IsMember(typ) {
		return Converted{e, comparedAs(typ, types.LongText)}
	}
	return e
}

func sortInTextOrder(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node.(type) {
	case *plan.Sort, *plan.TopN:
	default:
		return node, transform.SameTree, nil
	}
	keys, same := slices.Clone(node.(sql.Expressioner).Expressions()), transform.SameTree
	for i, key := range keys {
		if typ := key.Type(ctx); scalar.OrdersUnlikeKeys(typ) {
			keys[i], same = &Weights{key, scalar.TextCollation(typ)}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return node, same, nil
	}
	node, err := node.(sql.Expressioner).WithExpressions(ctx, keys...)
	return node, same, err
}

// planTextOrder mends the comparisons that the optimizer would otherwise decide by itself.
func planTextOrder(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, planTextOrderOfNode)
}

func planTextOrderOfNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if plantree.ConditionsOf(ctx, node) == nil {
		return node, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, node,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if !e.Resolved() || leftToAnIndex(ctx, e) {
				return e, transform.SameTree, nil
			}
			return CompareInTextOrder(ctx, e)
		})
}

// leftToAnIndex holds for a comparison that the optimizer can only turn into a search, which heeds the order, or a hash join. It
// would fold one of constants, and join by ranges for an inequality of columns.
func leftToAnIndex(ctx *sql.Context, e sql.Expression) bool {
	var variables, ordered int
	for _, operand := range e.Children() {
		if plantree.IsOfType[expression.Tuple](operand) && !plantree.IsOfType[*expression.InTuple](e) {
			return !scalar.IsConstant(ctx, e)
		}
		if !scalar.IsConstant(ctx, operand) {
			variables++
			if scalar.OrdersUnlikeKeys(operand.Type(ctx)) || plantree.IsOfType[expression.Tuple](operand) {
				ordered++
			}
		}
	}
	isEquality := plantree.IsOfType[*expression.Equals](e) || plantree.IsOfType[*expression.NullSafeEquals](e)
	return ordered == variables && (variables == 1 || variables == 2 && isEquality)
}
