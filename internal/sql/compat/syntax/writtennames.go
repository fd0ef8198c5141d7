package syntax

import (
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// nameAsWritten is for a statement that was parsed from a restated text. A result without an alias is named by its text,
// which must be the client's. Restating adds no result but a star, so those of the two texts pair off in their order.
func nameAsWritten(statement sqlparser.Statement, written, restated string, options sqlparser.ParserOptions) {
	if written == restated || len(written) > hook.MaxRestatedBytes || strings.Contains(written, "/*!") {
		return
	}
	before, after := textsOfResults(written, options), textsOfResults(restated, options)
	if len(before) != len(after) {
		return
	}
	names := make(map[string]string)
	for i, text := range after {
		if text != before[i] {
			names[text] = before[i]
		}
	}
	WalkWhole(statement, func(node sqlparser.SQLNode) bool {
		if query, ok := node.(*sqlparser.Select); ok {
			for _, result := range PlainResults(query) {
				_, isLiteral := result.Expr.(*sqlparser.SQLVal) // which is named by its value
				if name, differs := names[WithoutLeadingComma(result)]; differs && !isLiteral {
					result.InputExpression = name
				}
			}
		}
		return true
	})
}

// NameResultsInWith gives their texts to the results in the WITH of a UNION, which the parser passes over. It reports
// whether there were any.
func NameResultsInWith(statement sqlparser.Statement, text string) (found bool) {
	if len(text) > hook.MaxRestatedBytes || !strings.Contains(strings.ToLower(text), "with") ||
		strings.Contains(text, "/*!") {
		return false
	}
	EachSyntaxNode(statement, func(result *sqlparser.AliasedExpr) {
		_, isColumn := result.Expr.(*sqlparser.ColName)
		_, isLiteral := result.Expr.(*sqlparser.SQLVal)
		if start, end := result.StartParsePos, result.EndParsePos; !isColumn && !isLiteral && result.As.IsEmpty() &&
			result.InputExpression == "" && start < end && end <= len(text) {
			result.InputExpression, found = strings.TrimSpace(text[start:end]), true
		}
	})
	return found
}

const endsResults = "from|into|where|group|having|window|order|limit|union|except|intersect|for|lock"

// textsOfResults lists the results of all queries in the first statement of a text, other than stars.
func textsOfResults(text string, options sqlparser.ParserOptions) (results []string) {
	// starts has an item for each open parenthesis: where the result that is being read there begins, or -1.
	starts, at := []int{-1}, 0
	end := func(start int) {
		if start >= 0 {
			results = append(results, strings.TrimSpace(text[start:at]))
		}
	}
	var last lex.Token
	lex.EachToken(scannable(text), options, func(token lex.Token) {
		start, next := &starts[len(starts)-1], at+len(token.Source)
		switch {
		case last.Kind == '.':
		case token.Kind == '(':
			starts = append(starts, -1)
		case token.Kind == ')' && len(starts) > 1:
			end(*start)
			starts = starts[:len(starts)-1]
		case token.Kind == sqlparser.SELECT,
			*start == at && (token.IsOneOf(string(selectModifier)) || token.Is("distinctrow")):
			*start = next
		case token.Kind == ',' && *start >= 0:
			end(*start)
			*start = next
		case token.IsOneOf(endsResults):
			end(*start)
			*start = -1
		}
		last, at = token, next
	})
	end(starts[0])
	return slices.DeleteFunc(results, func(result string) bool { return result == "*" })
}

var falseCommentStart = regexp.MustCompile(`--[!-~]|//`)

// scannable keeps the length of a text, and masks what the scanner would stop at or take for a comment.
func scannable(text string) string {
	masked := []byte(text)
	for i, c := range masked {
		if c >= 0x80 || c == '$' {
			masked[i] = 'x'
		}
	}
	for _, found := range falseCommentStart.FindAllIndex(masked, -1) {
		masked[found[0]+1] = '+'
	}
	return string(masked)
}
