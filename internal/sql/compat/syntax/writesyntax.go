package syntax

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks the priorities of a write, which change nothing in InnoDB, DELETE IGNORE, and the alias of the row in
// INSERT ... SET.
func WriteSyntax() hook.Correction {
	return hook.Correction{Name: "writesyntax", Tokens: func(tokens []lex.Token) ([]lex.Token, error) {
		return restateAliasedSet(dropWriteModifiers(tokens)), nil
	}}
}

// dropWriteModifiers also drops the IGNORE of a DELETE. One that meets an error then fails whole, where MySQL would pass
// over the row.
func dropWriteModifiers(tokens []lex.Token) []lex.Token {
	verb := lex.IndexOutsideParentheses(tokens, sqlparser.INSERT, sqlparser.REPLACE, sqlparser.UPDATE, sqlparser.DELETE)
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
	tokens[verb].Source += " "
	return slices.Delete(tokens, verb+1, end)
}

// restateAliasedSet makes `(a, b) VALUES (1, 2) AS new` of `SET a = 1, b = 2 AS new`.
func restateAliasedSet(tokens []lex.Token) []lex.Token {
	set, alias := lex.IndexOutsideParentheses(tokens, sqlparser.SET), lex.IndexOutsideParentheses(tokens, sqlparser.AS)
	if set < 0 || alias < set || tokens[0].Kind != sqlparser.INSERT {
		return tokens
	}
	var columns, values []lex.Token
	for rest := tokens[set+1 : alias]; len(rest) > 0; {
		end := lex.IndexOutsideParentheses(rest, ',') + 1
		if end == 0 {
			end = len(rest)
		}
		sign := lex.IndexOutsideParentheses(rest[:end], '=')
		if sign < 1 {
			return tokens
		}
		if columns != nil {
			columns = append(columns, lex.Tokens(",")...)
		}
		columns, values, rest = append(columns, rest[sign-1]), append(values, rest[sign+1:end]...), rest[end:]
	}
	return slices.Concat(
		tokens[:set],
		lex.Tokens("("),
		columns,
		lex.Tokens(") VALUES ("),
		values,
		lex.Tokens(")"),
		tokens[alias:],
	)
}
