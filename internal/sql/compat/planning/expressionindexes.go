package planning

import (
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/comparison"
	"github.com/relaychain/relaychain/internal/sql/compat/derive"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
)

// ExpressionIndexes keeps an index on a document's text, or on a digest, in use. Its keys have the default collation,
// while a query may compare that text under another. So a comparison is joined by the range of keys that holds its matches.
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
	case *expression.GreaterThan, *expression.GreaterThanOrEqual:
		return keysInOrder(ctx, e.Children()[1], e.Children()[0])
	case *expression.LessThan, *expression.LessThanOrEqual:
		return keysInOrder(ctx, e.Children()[0], e.Children()[1])
	case *expression.Between:
		if from, to := keysInOrder(ctx, e.Lower, e.Val), keysInOrder(ctx, e.Val, e.Upper); from != nil && to != nil {
			return expression.NewAnd(from, to)
		}
	case *expression.Like:
		return keysLike(ctx, e)
	case *expression.InTuple:
		if list := comparison.ColumnsOfRow(e.Right()); len(list) <= maxJoinedRanges && derive.AsIndexed(ctx, e.Left()) != nil {
			for _, item := range list {
				choices = append(choices, keysEqualTo(ctx, e.Left(), item))
			}
		}
	}
	if len(choices) == 0 || slices.Contains(choices, nil) {
		return nil
	}
	return comparison.AnyOf(choices...)
}

func keysEqualTo(ctx *sql.Context, e, constant sql.Expression) sql.Expression {
	key, text := keyAndText(ctx, e, constant)
	switch text = strings.TrimRight(text, " "); {
	case key == nil:
		return nil
	case derive.IsDigest(key) && strings.Trim(text, "0123456789abcdefABCDEF") == "":
		return expression.NewEquals(key, expression.NewLiteral(strings.ToLower(text), types.LongText))
	case isPaddedBinary(ctx, e):
		return keysBetween(key, text, text+afterSpace)
	}
	return nil
}

// keysInOrder is for lower <= higher, of which one may be a constant.
func keysInOrder(ctx *sql.Context, lower, higher sql.Expression) sql.Expression {
	if key, text := keyAndText(ctx, lower, higher); key != nil && isPaddedBinary(ctx, lower) {
		return expression.NewLessThan(key, expression.NewLiteral(strings.TrimRight(text, " ")+afterSpace, types.LongText))
	}
	key, text := keyAndText(ctx, higher, lower)
	if key == nil || !isPaddedBinary(ctx, higher) {
		return nil
	}
	if end := strings.IndexFunc(text, func(r rune) bool { return r <= ' ' }); end >= 0 {
		text = text[:end] // since 'a' comes after 'a\t' when it is padded
	}
	return expression.NewGreaterThanOrEqual(key, expression.NewLiteral(text, types.LongText))
}

func keysLike(ctx *sql.Context, like *expression.Like) sql.Expression {
	key, pattern := keyAndText(ctx, like.LeftChild, like.RightChild)
	if key == nil || like.Escape != nil || !isPaddedBinary(ctx, like.LeftChild) {
		return nil
	}
	prefix := likePrefix(pattern, rune(likeEscape[0]))
	if end, found := textBeside(prefix, sql.Collation_Default, 1); found {
		return keysBetween(key, string(prefix), end)
	}
	return nil
}

// afterSpace follows the space among the characters.
const afterSpace = "!"

// isPaddedBinary picks a text that is compared in the order of the keys, but for its trailing spaces.
func isPaddedBinary(ctx *sql.Context, e sql.Expression) bool {
	return scalar.TextCollation(e.Type(ctx)) == sql.Collation_utf8mb4_bin
}

func keysBetween(key sql.Expression, first, end string) sql.Expression {
	return expression.NewAnd(expression.NewGreaterThanOrEqual(key, expression.NewLiteral(first, types.LongText)),
		expression.NewLessThan(key, expression.NewLiteral(end, types.LongText)))
}

// keyAndText gives an expression as an index has it, and the constant text that it is compared with. Otherwise key is nil.
func keyAndText(ctx *sql.Context, e, constant sql.Expression) (key sql.Expression, text string) {
	if key = derive.AsIndexed(ctx, e); key == nil || !scalar.IsText(ctx, constant) || !scalar.IsConstant(ctx, constant) ||
		plantree.Draws(constant) {
		return nil, ""
	}
	value, _ := constant.Eval(ctx, nil) // an error is left to the condition itself
	text, known := value.(string)
	if !known || !utf8.ValidString(text) {
		return nil, ""
	}
	return key, text
}
