package syntax

import (
	"slices"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks DO. A SET also evaluates its expressions in turn, and returns no rows.
func DoStatement() hook.Correction {
	return hook.Correction{Name: "dostatement", Tokens: restateDo}
}

func restateDo(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) < 2 || !tokens[0].Is("do") {
		return tokens, nil
	}
	assignments, err := lex.RestateItems(tokens[1:], func(value []lex.Token) ([]lex.Token, error) {
		return slices.Concat(lex.Tokens("@relaychain_done = ("), value, lex.Tokens(")")), nil
	})
	return lex.Joined(tokens[0].Respelt("SET"), assignments), err
}
