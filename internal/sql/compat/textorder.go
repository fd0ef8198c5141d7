package compat

import (
	"context"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// The engine compares texts as their keys are stored: trailing spaces count, and each character has one weight. Under
// most collations MySQL's order is another, which package textorder has.
func init() {
	register(Correction{
		Name: "textorder", Order: orderOfTexts, Plan: OverPlan(planTextOrder), PlansSimpleWrites: true,
		Expression: compareInTextOrder, Node: sortInTextOrder,
	})
}

// OrdersUnlikeKeys reports whether the type is a text that SQL orders otherwise than the engine and stored keys do.
func OrdersUnlikeKeys(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && types.IsTextOnly(typ) && textorder.Differs(text.Collation())
}

// orderedText is a type of text whose Compare is MySQL's.
type orderedText struct{ types.StringType }

// comparing returns a type whose Compare is MySQL's.
func comparing(typ sql.Type) sql.Type {
	if text, ok := coerce.EngineText(typ); ok && OrdersUnlikeKeys(typ) {
		return orderedText{text}
	}
	return typ
}

func (t orderedText) Promote() sql.Type { return comparing(t.StringType.Promote()) }

// Convert takes a text of any length, since it may end a range without being a value of the column.
func (t orderedText) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	return types.LongText.Convert(ctx, value)
}

func (t orderedText) Compare(ctx context.Context, a, b any) (int, error) {
	if a == nil || b == nil {
		return t.StringType.Compare(ctx, a, b)
	}
	left, err := types.ConvertToString(ctx, a, types.LongText, nil)
	if err != nil {
		return 0, err
	}
	right, err := types.ConvertToString(ctx, b, types.LongText, nil)
	return textorder.Of(t.Collation()).Compare(left, right), err
}

// compareInTextOrder gives one comparison MySQL's order of texts. No index can serve the result.
func compareInTextOrder(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		comparison := e.(expression.Comparer)
		if left, right, same := orderedPairs(ctx, comparison.Left(), comparison.Right()); same == transform.NewTree {
			mended, err := e.WithChildren(ctx, left, right)
			return mended, same, err
		}
	case *expression.Between:
		return byParts(ctx, e, compareInTextOrder, allOf, boundsOf(e))
	case *expression.InTuple, *expression.HashInTuple:
		in := e.(expression.Comparer)
		list, _ := in.Right().(expression.Tuple)
		if mayHoldText(ctx, in.Left()) {
			return byParts(ctx, e, compareInTextOrder, anyOf, equalities(in.Left(), list))
		}
	case *expression.Case:
		if e.Expr != nil {
			return byBranches(ctx, e, compareInTextOrder)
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
	return eachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		a, b := memberAsText(ctx, left), memberAsText(ctx, right)
		if !OrdersUnlikeKeys(a.Type(ctx)) && !OrdersUnlikeKeys(b.Type(ctx)) {
			return left, right, transform.SameTree
		}
		if collation, _ := resolve(ctx, a, b); !textorder.Differs(collation) || !isText(ctx, a) || !isText(ctx, b) {
			return left, right, transform.SameTree
		}
		return byWeights(ctx, a, b)
	})
}

func memberAsText(ctx *sql.Context, e sql.Expression) sql.Expression {
	if typ := e.Type(ctx); coerce.IsMember(typ) {
		return converted{e, comparedAs(typ, types.LongText)}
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
		if typ := key.Type(ctx); OrdersUnlikeKeys(typ) {
			keys[i], same = &weights{key, textCollation(typ)}, transform.NewTree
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
	if conditionsOf(ctx, node) == nil {
		return node, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, node,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if !e.Resolved() || leftToAnIndex(ctx, e) {
				return e, transform.SameTree, nil
			}
			return compareInTextOrder(ctx, e)
		})
}

// leftToAnIndex holds for a comparison that the optimizer can only turn into a search, which heeds the order, or a hash join. It
// would fold one of constants, and join by ranges for an inequality of columns.
func leftToAnIndex(ctx *sql.Context, e sql.Expression) bool {
	var variables, ordered int
	for _, operand := range e.Children() {
		if isOfType[expression.Tuple](operand) && !isOfType[*expression.InTuple](e) {
			return !isConstant(ctx, e)
		}
		if !isConstant(ctx, operand) {
			variables++
			if OrdersUnlikeKeys(operand.Type(ctx)) || isOfType[expression.Tuple](operand) {
				ordered++
			}
		}
	}
	isEquality := isOfType[*expression.Equals](e) || isOfType[*expression.NullSafeEquals](e)
	return ordered == variables && (variables == 1 || variables == 2 && isEquality)
}
