package compat

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser lacks the priorities of a write, which change nothing in InnoDB, DELETE IGNORE, and the alias of the row in
// INSERT ... SET.
func init() {
	register(Correction{Name: "writesyntax", Order: -1, Tokens: func(tokens []Token) ([]Token, error) {
		return restateAliasedSet(dropWriteModifiers(tokens)), nil
	}})
}

// dropWriteModifiers also drops the IGNORE of a DELETE. One that meets an error then fails whole, where MySQL would pass
// over the row.
func dropWriteModifiers(tokens []Token) []Token {
	verb := indexOutsideParentheses(tokens, sqlparser.INSERT, sqlparser.REPLACE, sqlparser.UPDATE, sqlparser.DELETE)
	if verb < 0 || verb > 0 && tokens[0].Kind != sqlparser.WITH {
		return tokens
	}
	modifiers := []string{"low_priority", "high_priority", "delayed"}
	if tokens[verb].Kind == sqlparser.DELETE {
		modifiers = []string{"low_priority", "quick", "ignore"}
	}
	end := verb + 1
	for end < len(tokens) && slices.ContainsFunc(modifiers, tokens[end].Is) {
		end++
	}
	if end == verb+1 {
		return tokens
	}
	tokens[verb].source += " "
	return slices.Delete(tokens, verb+1, end)
}

// restateAliasedSet makes `(a, b) VALUES (1, 2) AS new` of `SET a = 1, b = 2 AS new`.
func restateAliasedSet(tokens []Token) []Token {
	set, alias := indexOutsideParentheses(tokens, sqlparser.SET), indexOutsideParentheses(tokens, sqlparser.AS)
	if set < 0 || alias < set || tokens[0].Kind != sqlparser.INSERT {
		return tokens
	}
	var columns, values []Token
	for rest := tokens[set+1 : alias]; len(rest) > 0; {
		end := indexOutsideParentheses(rest, ',') + 1
		if end == 0 {
			end = len(rest)
		}
		sign := indexOutsideParentheses(rest[:end], '=')
		if sign < 1 {
			return tokens
		}
		if columns != nil {
			columns = append(columns, Tokens(",")...)
		}
		columns, values, rest = append(columns, rest[sign-1]), append(values, rest[sign+1:end]...), rest[end:]
	}
	return slices.Concat(tokens[:set], Tokens("("), columns, Tokens(") VALUES ("), values, Tokens(")"), tokens[alias:])
}

// indexOutsideParentheses finds the first token of some kinds, or gives -1.
func indexOutsideParentheses(tokens []Token, kinds ...int) int {
	depth := 0
	return slices.IndexFunc(tokens, func(token Token) bool {
		switch token.Kind {
		case '(':
			depth++
		case ')':
			depth--
		}
		return depth == 0 && slices.Contains(kinds, token.Kind)
	})
}
