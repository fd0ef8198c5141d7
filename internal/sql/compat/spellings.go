package compat

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser lacks a query that stands in parentheses as a whole, N'text', and DESCRIBE with a column.
func init() {
	Register(Correction{Name: "spellings", Tokens: func(tokens []Token) ([]Token, error) {
		return restateDescribe(dropNationalPrefixes(dropOuterParentheses(tokens))), nil
	}})
}

func dropOuterParentheses(tokens []Token) []Token {
	for len(tokens) > 2 && tokens[0].Kind == '(' {
		depth := 0
		closing := slices.IndexFunc(tokens, func(token Token) bool {
			switch token.Kind {
			case '(':
				depth++
			case ')':
				depth--
			}
			return depth == 0
		})
		if closing != len(tokens)-1 {
			break
		}
		tokens = tokens[1:closing]
	}
	return tokens
}

func dropNationalPrefixes(tokens []Token) []Token {
	for i := len(tokens) - 1; i > 0; i-- {
		if tokens[i].Kind == sqlparser.STRING && tokens[i].source[0] == '\'' && tokens[i-1].Is("n") {
			tokens = slices.Replace(tokens, i-1, i, Tokens("")...)
		}
	}
	return tokens
}

func restateDescribe(tokens []Token) []Token {
	named := len(tokens) == 3 || len(tokens) == 5 && tokens[2].Kind == '.'
	if !named || !tokens[0].Is("describe") && !tokens[0].Is("desc") {
		return tokens
	}
	last := len(tokens) - 1
	pattern := sqlparser.String(sqlparser.NewStrVal([]byte(tokens[last].Value)))
	return slices.Concat(Tokens("SHOW COLUMNS FROM"), tokens[1:last], Tokens("LIKE "+pattern))
}
