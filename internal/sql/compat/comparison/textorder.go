package comparison

import (
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// The engine compares texts as their keys are stored: trailing spaces count, and each character has one weight. Under
// most collations MySQL's order is another, which package textorder has.

func seeksText(ctx *sql.Context, c test) bool {
	typ := c.sought.Type(ctx)
	return types.IsTextOnly(typ) || types.IsTuple(typ) || coerce.IsMember(typ)
}

// orderedTexts is byWeights for just those texts that are compared under a collation whose order differs.
func orderedTexts(ctx *sql.Context, left, right sql.Expression) pair {
	a, b := memberAsText(ctx, left), memberAsText(ctx, right)
	if !scalar.OrdersUnlikeKeys(a.Type(ctx)) && !scalar.OrdersUnlikeKeys(b.Type(ctx)) {
		return pair{}
	}
	if collation, _ := scalar.Resolve(ctx, a, b); !textorder.Differs(collation) || !scalar.IsText(ctx, a) ||
		!scalar.IsText(ctx, b) {
		return pair{}
	}
	return byWeights(ctx, a, b)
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

// leftToAnIndex holds for a comparison that the optimizer can only turn into a search, which heeds the order, or a hash join. It
// would fold one of constants, and join by ranges for an inequality of columns.
func leftToAnIndex(ctx *sql.Context, c test) bool {
	if !c.Resolved() {
		return true
	}
	var variables, ordered int
	for _, operand := range c.Children() {
		if plantree.IsOfType[expression.Tuple](operand) && c.form != list {
			return !scalar.IsConstant(ctx, c.Expression)
		}
		if !scalar.IsConstant(ctx, operand) {
			variables++
			if scalar.OrdersUnlikeKeys(operand.Type(ctx)) || plantree.IsOfType[expression.Tuple](operand) {
				ordered++
			}
		}
	}
	return ordered == variables && (variables == 1 || variables == 2 && c.form == equality)
}
