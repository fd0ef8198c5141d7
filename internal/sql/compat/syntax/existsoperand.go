package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser takes EXISTS (...) for an operand only in parentheses.
func ExistsOperand() hook.Correction {
	return hook.Correction{Name: "existsoperand", Tokens: encloseExists}
}

func encloseExists(tokens []lex.Token) (restated []lex.Token, _ error) {
	isOperator := func(i int) bool {
		return i >= 0 && i < len(tokens) && (lex.IsComparisonSign(tokens[i]) || tokens[i].IsOneOf("+|-|*|!"))
	}
	closing, enclosed := lex.ClosingParentheses(tokens), make(map[int]bool)
	for i, token := range tokens {
		if end, opens := closing[i+1]; opens && token.Kind == sqlparser.EXISTS &&
			(isOperator(i-1) || isOperator(end+1)) {
			restated, enclosed[end] = append(restated, lex.Tokens("(")...), true
		}
		if restated = append(restated, token); enclosed[i] {
			restated = append(restated, lex.Tokens(")")...)
		}
	}
	return lex.Joined(restated), nil
}
