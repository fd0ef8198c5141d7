package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// The parser takes EXISTS (...) for an operand only in parentheses.
func init() { register(Correction{Name: "existsoperand", Order: -2, Tokens: encloseExists}) }

func encloseExists(tokens []Token) (restated []Token, _ error) {
	isOperator := func(i int) bool {
		return i >= 0 && i < len(tokens) && (isComparisonSign(tokens[i]) || tokens[i].isOneOf("+|-|*|!"))
	}
	closing, enclosed := closingParentheses(tokens), make(map[int]bool)
	for i, token := range tokens {
		if end, opens := closing[i+1]; opens && token.Kind == sqlparser.EXISTS && (isOperator(i-1) || isOperator(end+1)) {
			restated, enclosed[end] = append(restated, Tokens("(")...), true
		}
		if restated = append(restated, token); enclosed[i] {
			restated = append(restated, Tokens(")")...)
		}
	}
	return joined(restated), nil
}
