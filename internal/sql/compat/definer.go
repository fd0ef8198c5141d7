package compat

import (
	"slices"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser lacks DEFINER = CURRENT_USER, which is what no DEFINER means.
func init() { register(Correction{Name: "definer", Tokens: dropCurrentDefiner}) }

func dropCurrentDefiner(tokens []Token) ([]Token, error) {
	at := slices.IndexFunc(tokens, func(token Token) bool { return token.Kind == sqlparser.DEFINER })
	if at < 1 || len(tokens) < at+5 || tokens[0].Kind != sqlparser.CREATE && tokens[0].Kind != sqlparser.ALTER ||
		tokens[at+1].Kind != '=' || tokens[at+2].Kind != sqlparser.CURRENT_USER {
		return tokens, nil
	}
	end := at + 3
	if tokens[end].Kind == '(' && tokens[end+1].Kind == ')' {
		end += 2
	}
	return slices.Replace(tokens, at, end, Tokens("")...), nil
}
