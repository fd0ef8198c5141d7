package compat

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/analyzer"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// The engine turns LIKE into a comparison with the pattern's text, backslashes included, and so misses the rows that an
// escaped character matches. Under most collations it also finds no end to the range, and reads on through the index.
func init() {
	register(Correction{
		Name:  "likeprefix",
		Rules: map[string]func(analyzer.RuleFunc) analyzer.RuleFunc{"simplifyFilters": withLikeRanges},
	})
}

const likeEscape = `\`

func withLikeRanges(simplify analyzer.RuleFunc) analyzer.RuleFunc {
	return func(
		ctx *sql.Context, a *analyzer.Analyzer, root sql.Node, scope *plan.Scope, selector analyzer.RuleSelector,
		flags *sql.QueryFlags,
	) (sql.Node, transform.TreeIdentity, error) {
		root, noLikes, err := rewriteLikes(ctx, root, spellOutEscape)
		if err != nil {
			return nil, noLikes, err
		}
		root, same, err := simplify(ctx, a, root, scope, selector, flags)
		if noLikes == transform.SameTree || err != nil {
			return root, same, err
		}
		root, _, err = rewriteLikes(ctx, root, withinPrefix)
		return root, transform.NewTree, err
	}
}

// rewriteLikes rewrites each LIKE in the conditions of a plan.
func rewriteLikes(
	ctx *sql.Context, root sql.Node, rewrite func(*sql.Context, *expression.Like) sql.Expression,
) (sql.Node, transform.TreeIdentity, error) {
	ofExpression := func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
		if like, ok := e.(*expression.Like); ok {
			return rewrite(ctx, like), transform.NewTree, nil
		}
		return e, transform.SameTree, nil
	}
	return transform.NodeWithOpaque(ctx, root,
		func(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
			switch node.(type) {
			case *plan.Filter, *plan.JoinNode:
				return transform.OneNodeExpressions(ctx, node, ofExpression)
			}
			return node, transform.SameTree, nil
		})
}

func literalText(e sql.Expression) (text string, ok bool) {
	if literal, isLiteral := e.(*expression.Literal); isLiteral {
		text, ok = literal.Value().(string)
	}
	return text, ok
}

// spellOutEscape gives an ESCAPE clause to a pattern that may need it, since the engine then leaves the LIKE alone.
// LIKE never pads, so it is also kept from becoming a comparison that does.
func spellOutEscape(ctx *sql.Context, like *expression.Like) sql.Expression {
	pattern, known := literalText(like.RightChild)
	pads := Pads(like.LeftChild.Type(ctx)) || Pads(like.RightChild.Type(ctx))
	if like.Escape != nil || known && !strings.Contains(pattern, likeEscape) && !pads {
		return like
	}
	return expression.NewLike(like.LeftChild, like.RightChild, expression.NewLiteral(likeEscape, types.LongText))
}

// withinPrefix adds the range that holds all matches, for an index to be searched by.
func withinPrefix(ctx *sql.Context, like *expression.Like) sql.Expression {
	pattern, known := literalText(like.RightChild)
	escape := likeEscape
	if like.Escape != nil {
		escape, _ = literalText(like.Escape)
	}
	column, isText := like.LeftChild.Type(ctx).(sql.StringType)
	if !known || len(escape) != 1 || !utf8.ValidString(pattern) || !isText ||
		!isOfType[*expression.GetField](like.LeftChild) ||
		column.CharacterSet() != sql.CharacterSet_utf8mb4 && !(Pads(column) && isASCII(pattern)) {
		return like
	}
	prefix := likePrefix(pattern, rune(escape[0]))
	if len(prefix) == 0 {
		return like
	}
	bound := func(text string) sql.Expression { return expression.NewLiteral(text, like.RightChild.Type(ctx)) }
	var conditions []sql.Expression
	start, found := string(prefix), true
	if Pads(column) { // the prefix itself comes after the matches that go on with a tab
		start, found = textBeside(prefix, column.Collation().Sorter(), -1)
	}
	if found {
		conditions = append(conditions, expression.NewGreaterThanOrEqual(like.LeftChild, bound(start)))
	}
	if end, found := textBeside(prefix, column.Collation().Sorter(), 1); found {
		conditions = append(conditions, expression.NewLessThan(like.LeftChild, bound(end)))
	}
	return expression.JoinAnd(append(conditions, like)...)
}

func isASCII(text string) bool { return len(text) == utf8.RuneCountInString(text) }

// likePrefix gives the characters that every match begins with.
func likePrefix(pattern string, escape rune) (prefix []rune) {
	escaped := false
	for _, r := range pattern {
		switch {
		case !escaped && r == escape:
			escaped = true
		case !escaped && (r == '%' || r == '_'):
			return prefix
		default:
			prefix, escaped = append(prefix, r), false
		}
	}
	return prefix
}

// textBeside finds a text that sorts closely after all that begin with prefix, or with the direction -1 before them.
// It changes the last character that has a heavier or lighter one among its neighbours or in ASCII.
func textBeside(prefix []rune, sorter sql.CollationSorter, direction int32) (text string, found bool) {
	const neighbours = 16
	weight := func(r rune) int32 { return direction * sorter(r) }
	for i := len(prefix) - 1; i >= 0 && sorter != nil; i-- {
		var next rune
		for _, span := range [][2]rune{{'!', utf8.RuneSelf}, {prefix[i] - neighbours, prefix[i] + neighbours}} {
			for r := span[0]; r < span[1] && utf8.ValidRune(r); r++ {
				if weight(r) > weight(prefix[i]) && (next == 0 || weight(r) < weight(next)) {
					next = r
				}
			}
		}
		if next != 0 {
			return string(prefix[:i]) + string(next), true
		}
	}
	return "", false
}
