package typing

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// ExpressionIndexes keeps an index on a document's text, or on a digest, in use. Its keys have the default collation,
// while a query may compare that text under another. So an equality is joined by the range of keys that holds its matches.
func ExpressionIndexes() hook.Correction {
	return hook.Correction{Name: "expressionindexes", Plan: hook.OverPlan(addKeyRanges), PlansSimpleWrites: true}
}

func addKeyRanges(ctx *sql.Context, root sql.Node) (sql.Node, transform.TreeIdentity, error) {
	return transform.NodeWithOpaque(ctx, root, func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
		filter, ok := node.(*plan.Filter)
		if !ok {
			return node, transform.SameTree, nil
		}
		conditions := plantree.Conjuncts(ctx, filter.Expression)
		var ranges []sql.Expression
		for _, condition := range conditions {
			if keys := keysMatching(ctx, condition); keys != nil {
				ranges = append(ranges, plantree.Conjuncts(ctx, keys)...)
			}
		}
		if ranges == nil || !plantree.HasNode(filter, func(n sql.Node) bool { return indexesExpression(ctx, n) }) {
			return node, transform.SameTree, nil
		}
		return plan.NewFilter(ctx, expression.JoinAnd(append(ranges, conditions...)...), filter.Child), transform.NewTree, nil
	})
}

func indexesExpression(ctx *sql.Context, node sql.Node) bool {
	return plantree.IsOfNodeType[*plan.ResolvedTable](node) &&
		slices.ContainsFunc(node.Schema(ctx), func(column *sql.Column) bool { return column.HiddenSystem })
}

// keysMatching gives a condition on keys that the given one implies, or nil.
func keysMatching(ctx *sql.Context, condition sql.Expression) sql.Expression {
	var choices []sql.Expression
	switch e := condition.(type) {
	case *expression.Or:
		choices = []sql.Expression{keysMatching(ctx, e.LeftChild), keysMatching(ctx, e.RightChild)}
	case *expression.Equals:
		if scalar.IsConstant(ctx, e.Left()) {
			return keysEqualTo(ctx, e.Right(), e.Left())
		}
		return keysEqualTo(ctx, e.Left(), e.Right())
	case *expression.InTuple:
		if list := ColumnsOfRow(e.Right()); len(list) <= maxJoinedRanges && derive.AsIndexed(ctx, e.Left()) != nil {
			for _, item := range list {
				choices = append(choices, keysEqualTo(ctx, e.Left(), item))
			}
		}
	}
	if len(choices) == 0 || slices.Contains(choices, nil) {
		return nil
	}
	return anyOf(choices...)
}

func keysEqualTo(ctx *sql.Context, e, constant sql.Expression) sql.Expression {
	key := derive.AsIndexed(ctx, e)
	if key == nil || !scalar.IsText(ctx, constant) || !scalar.IsConstant(ctx, constant) || plantree.Draws(constant) {
		return nil
	}
	value, _ := constant.Eval(ctx, nil) // an error is left to the condition itself
	text, known := value.(string)
	text = strings.TrimRight(text, " ")
	switch {
	case !known:
		return nil
	case derive.IsDigest(key) && strings.Trim(text, "0123456789abcdefABCDEF") == "":
		return expression.NewEquals(key, expression.NewLiteral(strings.ToLower(text), types.LongText))
	case scalar.TextCollation(e.Type(ctx)) == sql.Collation_utf8mb4_bin: // which ignores trailing spaces
		return expression.NewAnd(expression.NewGreaterThanOrEqual(key, expression.NewLiteral(text, types.LongText)),
			expression.NewLessThan(key, expression.NewLiteral(text+"!", types.LongText)))
	}
	return nil
}
