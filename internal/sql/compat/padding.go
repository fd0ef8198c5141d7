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
	"github.com/relaychain/relaychain/internal/sql/compat/padspace"
)

// Under a PAD SPACE collation, such as utf8mb4_general_ci, MySQL compares texts as if spaces followed the shorter one.
// The engine lets trailing spaces count under every collation.
func init() {
	register(Correction{
		Name: "padding", Order: orderOfPadding, Plan: OverPlan(planPadding), PlansSimpleWrites: true,
		Expression: comparePadded, Node: sortPadded,
	})
}

// Pads reports whether the type is a text whose trailing spaces do not count.
func Pads(typ sql.Type) bool {
	text, ok := typ.(sql.StringType)
	return ok && types.IsTextOnly(typ) && padspace.Applies(text.Collation())
}

// paddedType is a type of text whose Compare pads.
type paddedType struct{ types.StringType }

// comparing returns a type whose Compare is MySQL's.
func comparing(typ sql.Type) sql.Type {
	if text, ok := coerce.EngineText(typ); ok && Pads(typ) {
		return paddedType{text}
	}
	return typ
}

func (t paddedType) Promote() sql.Type { return comparing(t.StringType.Promote()) }

// Convert takes a text of any length, since it may end a range without being a value of the column.
func (t paddedType) Convert(ctx context.Context, value any) (any, sql.ConvertInRange, error) {
	return types.LongText.Convert(ctx, value)
}

func (t paddedType) Compare(ctx context.Context, a, b any) (int, error) {
	if a == nil || b == nil {
		return t.StringType.Compare(ctx, a, b)
	}
	left, err := types.ConvertToString(ctx, a, types.LongText, nil)
	if err != nil {
		return 0, err
	}
	right, err := types.ConvertToString(ctx, b, types.LongText, nil)
	return padspace.Of(t.Collation()).Compare(left, right), err
}

// comparePadded makes one comparison pad its texts. No index can serve the result.
func comparePadded(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	switch e := e.(type) {
	case *expression.Equals, *expression.NullSafeEquals, *expression.LessThan, *expression.LessThanOrEqual,
		*expression.GreaterThan, *expression.GreaterThanOrEqual:
		comparison := e.(expression.Comparer)
		if left, right, same := paddedPairs(ctx, comparison.Left(), comparison.Right()); same == transform.NewTree {
			padded, err := e.WithChildren(ctx, left, right)
			return padded, same, err
		}
	case *expression.Between:
		return byParts(ctx, e, comparePadded, allOf, boundsOf(e))
	case *expression.InTuple, *expression.HashInTuple:
		in := e.(expression.Comparer)
		list, _ := in.Right().(expression.Tuple)
		if mayHoldText(ctx, in.Left()) {
			return byParts(ctx, e, comparePadded, anyOf, equalities(in.Left(), list))
		}
	case *expression.Case:
		if e.Expr != nil {
			return byBranches(ctx, e, comparePadded)
		}
	}
	return e, transform.SameTree, nil
}

func mayHoldText(ctx *sql.Context, e sql.Expression) bool {
	typ := e.Type(ctx)
	return types.IsTextOnly(typ) || types.IsTuple(typ) || coerce.IsMember(typ)
}

// paddedPairs is byWeights for just those texts that are compared under a collation that pads.
func paddedPairs(ctx *sql.Context, left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
	return eachPair(left, right, func(left, right sql.Expression) (_, _ sql.Expression, same transform.TreeIdentity) {
		a, b := memberAsText(ctx, left), memberAsText(ctx, right)
		if !Pads(a.Type(ctx)) && !Pads(b.Type(ctx)) {
			return left, right, transform.SameTree
		}
		if collation, _ := resolve(ctx, a, b); !padspace.Applies(collation) || !isText(ctx, a) || !isText(ctx, b) {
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

func sortPadded(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	switch node.(type) {
	case *plan.Sort, *plan.TopN:
	default:
		return node, transform.SameTree, nil
	}
	keys, same := slices.Clone(node.(sql.Expressioner).Expressions()), transform.SameTree
	for i, key := range keys {
		if typ := key.Type(ctx); Pads(typ) {
			keys[i], same = &weights{key, textCollation(typ)}, transform.NewTree
		}
	}
	if same == transform.SameTree {
		return node, same, nil
	}
	node, err := node.(sql.Expressioner).WithExpressions(ctx, keys...)
	return node, same, err
}

// planPadding mends the comparisons that the optimizer would otherwise decide by itself.
func planPadding(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, planPaddingOfNode)
}

func planPaddingOfNode(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if conditionsOf(ctx, node) == nil {
		return node, transform.SameTree, nil
	}
	return transform.OneNodeExpressions(ctx, node,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if !e.Resolved() || leftToAnIndex(ctx, e) {
				return e, transform.SameTree, nil
			}
			return comparePadded(ctx, e)
		})
}

// leftToAnIndex holds for a comparison that the optimizer can only turn into a search, which pads, or a hash join. It
// would fold one of constants, and join by ranges for an inequality of columns.
func leftToAnIndex(ctx *sql.Context, e sql.Expression) bool {
	var variables, padded int
	for _, operand := range e.Children() {
		if isOfType[expression.Tuple](operand) && !isOfType[*expression.InTuple](e) {
			return !isConstant(ctx, e)
		}
		if !isConstant(ctx, operand) {
			variables++
			if Pads(operand.Type(ctx)) || isOfType[expression.Tuple](operand) {
				padded++
			}
		}
	}
	isEquality := isOfType[*expression.Equals](e) || isOfType[*expression.NullSafeEquals](e)
	return padded == variables && (variables == 1 || variables == 2 && isEquality)
}
