package lex

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// PipesAsCalls restates each || as a CONCAT, for a text that is read under PIPES_AS_CONCAT. As in MySQL, it binds more
// tightly than any other operator of two operands.
func PipesAsCalls(tokens []Token) []Token {
	for i := 1; i+1 < len(tokens); i++ {
		if !isPipes(tokens[i]) {
			continue
		}
		first, last := operandEnd(tokens, i-1, -1), operandEnd(tokens, i+1, 1)
		tokens[i], tokens[first].Source = Token{Kind: ',', Source: ","}, strings.TrimLeft(tokens[first].Source, " ")
		tokens = slices.Insert(tokens, last+1, Token{Kind: ')', Source: ")"})
		concat := Token{Kind: sqlparser.ID, Value: "CONCAT", Source: " CONCAT"}
		tokens = slices.Insert(tokens, first, concat, Token{Kind: '(', Source: "("})
	}
	return tokens
}

// HasPipesBesideCaret reports whether a || and a ^ share an operand, which the parser would give to the ^.
func HasPipesBesideCaret(tokens []Token) bool {
	isCaret := func(i int) bool { return i >= 0 && i < len(tokens) && tokens[i].Kind == '^' }
	for i := 1; i+1 < len(tokens); i++ {
		if isPipes(tokens[i]) && (isCaret(operandEnd(tokens, i-1, -1)-1) || isCaret(operandEnd(tokens, i+1, 1)+1)) {
			return true
		}
	}
	return false
}

func isPipes(token Token) bool {
	return token.Kind != sqlparser.STRING && strings.HasSuffix(token.Source, "||")
}

// operandEnd walks from one end of a name, literal, call, CASE or parenthesis to its other end. Going forwards, it first
// passes any signs.
func operandEnd(tokens []Token, at, step int) int {
	for step > 0 && at+1 < len(tokens) && slices.Contains([]int{'-', '+', '~', '!'}, tokens[at].Kind) {
		at++
	}
	for depth := 0; ; at += step {
		switch tokens[at].Kind {
		case '(', sqlparser.CASE:
			depth += step
		case ')', sqlparser.END:
			depth -= step
		}
		next := at + step
		if next < 0 || next == len(tokens) || depth <= 0 && !areJoined(tokens[min(at, next)], tokens[max(at, next)]) {
			return at
		}
	}
}

// areJoined reports whether two neighbours are parts of one name, a function and its parenthesis, or those of a COLLATE.
func areJoined(left, right Token) bool {
	return left.Kind == '.' || right.Kind == '.' || right.Source == "(" && isWord(left.Value) ||
		left.Kind == sqlparser.COLLATE || right.Kind == sqlparser.COLLATE
}

func isWord(text string) bool {
	return text != "" && strings.Trim(strings.ToLower(text), "abcdefghijklmnopqrstuvwxyz_0123456789") == ""
}
