package planning

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/relaychain/relaychain/internal/sql/compat/functions"
	"github.com/relaychain/relaychain/internal/sql/compat/plantree"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/textorder"
)

// The engine turns LIKE into a comparison with the pattern's text, backslashes included, and so misses the rows that an
// escaped character matches. Under most collations it also finds no end to the range, and reads on through the index.
// So it is kept from most LIKEs, which are given a range here instead.

const likeEscape = `\`

// withEscapesSpeltOut is spellOutEscape for each LIKE in a condition.
func withEscapesSpeltOut(ctx *sql.Context, condition sql.Expression) (sql.Expression, error) {
	rewritten, _, err := transform.Expr(ctx, condition,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			if like, ok := e.(*expression.Like); ok {
				return spellOutEscape(ctx, like), transform.NewTree, nil
			}
			return e, transform.SameTree, nil
		})
	return rewritten, err
}

// spellOutEscape gives a LIKE an ESCAPE clause, since the engine then leaves it alone. It is right only about a text
// that is compared by code point with a pattern that escapes nothing. A cast prints as its value, whose index must not serve.
func spellOutEscape(ctx *sql.Context, like *expression.Like) sql.Expression {
	pattern, known := scalar.LiteralText(like.RightChild)
	collation, _ := scalar.Resolve(ctx, like.LeftChild, like.RightChild)
	if like.Escape != nil || known && !strings.Contains(pattern, likeEscape) && scalar.IsText(ctx, like.LeftChild) &&
		collation == sql.Collation_utf8mb4_0900_bin && !plantree.IsOfType[*scalar.Cast](like.LeftChild) {
		return like
	}
	return expression.NewLike(like.LeftChild, like.RightChild, expression.NewLiteral(likeEscape, types.LongText))
}

// maxJoinedRanges bounds the LIKEs that are searched for together. The engine compares each pair of ranges, and cannot
// be stopped in that.
const maxJoinedRanges = 1024

// withLikeRanges gives each LIKE its range. Those joined by OR get one condition of all their ranges, since the engine
// searches no index for an OR that has anything else in it. A match lies in its own range, so the value is the same.
func withLikeRanges(ctx *sql.Context, condition sql.Expression) (sql.Expression, error) {
	// counts has the conditions made here, with ranges on the left and so many LIKEs on the right.
	counts := make(map[*expression.And]int)
	ranged, _, err := transform.Expr(ctx, condition,
		func(ctx *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
			rewritten, count := sql.Expression(nil), 1
			switch e := e.(type) {
			case *expression.Like:
				rewritten = withinPrefix(ctx, e)
			case *expression.Or:
				left, _ := e.LeftChild.(*expression.And)
				right, _ := e.RightChild.(*expression.And)
				if count = counts[left] + counts[right]; counts[left] > 0 && counts[right] > 0 &&
					count <= maxJoinedRanges {
					rewritten = expression.NewAnd(expression.NewOr(left.LeftChild, right.LeftChild),
						expression.NewOr(left.RightChild, right.RightChild))
				}
			}
			and, ok := rewritten.(*expression.And)
			if !ok {
				return e, transform.SameTree, nil
			}
			counts[and] = count
			return and, transform.NewTree, nil
		})
	return ranged, err
}

// withinPrefix adds the range that holds all matches, for an index to be searched by.
func withinPrefix(ctx *sql.Context, like *expression.Like) sql.Expression {
	pattern, known := scalar.LiteralText(like.RightChild)
	escape := likeEscape
	if like.Escape != nil {
		escape, _ = scalar.LiteralText(like.Escape)
	}
	column, isText := like.LeftChild.Type(ctx).(sql.StringType)
	if !known || len(escape) != 1 || !utf8.ValidString(pattern) || !isText ||
		!plantree.IsOfType[*expression.GetField](like.LeftChild) ||
		column.CharacterSet() != sql.CharacterSet_utf8mb4 &&
			!(scalar.OrdersUnlikeKeys(column) && functions.IsASCII(pattern)) {
		return like
	}
	order := textorder.Of(column.Collation())
	written := likePrefix(pattern, rune(escape[0]))
	prefix := []rune(order.Expand(string(written)))
	if collation, _ := scalar.Resolve(
		ctx,
		like.LeftChild,
		like.RightChild,
	); len(prefix) == 0 ||
		collation != column.Collation() {
		return like
	}
	bound := func(text string) sql.Expression { return expression.NewLiteral(text, like.RightChild.Type(ctx)) }
	var conditions []sql.Expression
	if order.HasLetters() {
		around, found := order.Around(written[0])
		if !found {
			return like
		}
		return expression.JoinAnd(expression.NewGreaterThanOrEqual(like.LeftChild, bound(around.Low)),
			expression.NewLessThan(like.LeftChild, bound(around.High)), like)
	}
	start, found := string(prefix), true
	if order.Pads() { // the prefix itself comes after the matches that go on with a tab
		start, found = textBeside(prefix, column.Collation(), -1)
	}
	if found {
		conditions = append(conditions, expression.NewGreaterThanOrEqual(like.LeftChild, bound(start)))
	}
	if end, found := textBeside(prefix, column.Collation(), 1); found {
		conditions = append(conditions, expression.NewLessThan(like.LeftChild, bound(end)))
	}
	return expression.JoinAnd(append(conditions, like)...)
}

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
func textBeside(prefix []rune, collation sql.CollationID, direction int32) (text string, found bool) {
	const neighbours = 16
	sorter, order := collation.Sorter(), textorder.Of(collation)
	weight := func(r rune) int32 { return direction * sorter(r) }
	for i := len(prefix) - 1; i >= 0 && sorter != nil; i-- {
		var next rune
		for _, span := range [][2]rune{{'!', utf8.RuneSelf}, {prefix[i] - neighbours, prefix[i] + neighbours}} {
			for r := span[0]; r < span[1] && utf8.ValidRune(r); r++ {
				if weight(r) > weight(prefix[i]) && (next == 0 || weight(r) < weight(next)) &&
					order.Expand(string(r)) == string(r) {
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
