package naming

import (
	"maps"
	"slices"
	"strconv"
	"strings"
	"sync"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A result without an alias is named by its text. A view is stored as a text, which may have been restated and is
// restated again for a dump, so such a name lasts only as an alias.

// UnnamedResult is a result that has no alias and is no column.
type UnnamedResult struct {
	Name string
	// End is where it ends in the text.
	End int
	// place counts the results of its query, from 1.
	place int
}

// UnnamedResults lists those of all queries in an uncorrected statement, as far as the parser tells their ends.
func UnnamedResults(statement sqlparser.Statement, text string) (results []UnnamedResult) {
	eachUnnamedResult(statement, text, func(result *sqlparser.AliasedExpr, place, end int) {
		name := syntax.WithoutLeadingComma(result)
		if literal, ok := result.Expr.(*sqlparser.SQLVal); ok && literal.Type == sqlparser.StrVal {
			if strings.ContainsAny(text[end-1:end], `'"`) {
				results = append(results, UnnamedResult{string(literal.Val), end, place})
			}
		} else if name != "" && strings.HasSuffix(text[:end], name) {
			results = append(results, UnnamedResult{name, end, place})
		}
	})
	return results
}

func eachUnnamedResult(root sqlparser.SQLNode, text string, visit func(_ *sqlparser.AliasedExpr, place, end int)) {
	syntax.WalkSyntax(root, func(node sqlparser.SQLNode) bool {
		query, _ := node.(*sqlparser.Select)
		for i := 0; query != nil && i < len(query.SelectExprs); i++ {
			result, ok := query.SelectExprs[i].(*sqlparser.AliasedExpr)
			if !ok || !result.As.IsEmpty() || result.EndParsePos <= 0 || result.EndParsePos > len(text) {
				continue
			}
			if _, isColumn := syntax.WithoutParentheses(result.Expr).(*sqlparser.ColName); !isColumn {
				visit(result, i+1, len(strings.TrimRight(text[:result.EndParsePos], " \t\r\n")))
			}
		}
		return true
	})
}

// FitsColumn reports whether a column can have the result's name.
func (r UnnamedResult) FitsColumn() bool {
	return r.Name != "" && !strings.HasSuffix(r.Name, " ") && utf8.RuneCountInString(r.Name) <= sql.MaxIdentifierLength
}

// WithAliases gives each of the results its name as an alias.
func WithAliases(text string, results []UnnamedResult) string {
	names := make(map[int]string)
	for _, result := range results {
		names[result.End] = result.Name
	}
	var aliased strings.Builder
	copied := 0
	for _, end := range slices.Sorted(maps.Keys(names)) {
		aliased.WriteString(text[copied:end] + " AS " + QuoteName(names[end]) + " ")
		copied = end
	}
	return aliased.String() + text[copied:]
}

// NameResultsOfView takes the text of a new view as it was parsed, and the syntax that has its results' written names.
// If any result would lose its name, all get aliases, since one may be part of another's text. As in MySQL, a name that
// no column can have becomes Name_exp_N.
func NameResultsOfView(
	ctx *sql.Context, text string, options sqlparser.ParserOptions, view *sqlparser.DDL,
	spellOutStars func(string) (string, error),
) string {
	stored, err := sqlparser.ParseWithOptions(ctx, text, options)
	if err != nil {
		return text
	}
	written := make(map[int]string)
	eachUnnamedResult(view, text, func(result *sqlparser.AliasedExpr, _, end int) {
		if _, isLiteral := result.Expr.(*sqlparser.SQLVal); !isLiteral {
			written[end] = syntax.WithoutLeadingComma(result)
		}
	})
	renamed := syntax.NameResultsInWith(stored, text)
	results := UnnamedResults(stored, text)
	placed := sync.OnceValue(func() []UnnamedResult { // N counts each column of a star
		spelt, _ := spellOutStars(text)
		if statement, err := sqlparser.ParseWithOptions(ctx, spelt, options); err == nil {
			if found := UnnamedResults(statement, spelt); len(found) == len(results) {
				return found
			}
		}
		return results
	})
	for i := range results {
		result, unaliased := &results[i], results[i].Name
		if name := written[result.End]; name != "" {
			result.Name = name
		}
		if !result.FitsColumn() {
			result.Name = "Name_exp_" + strconv.Itoa(placed()[i].place)
		}
		renamed = renamed || result.Name != unaliased
	}
	if !renamed {
		return text
	}
	return WithAliases(text, results)
}
