package compat

import "slices"

// The parser lacks DO. A SET also evaluates its expressions in turn, and returns no rows.
func init() { register(Correction{Name: "dostatement", Order: -2, Tokens: restateDo}) }

func restateDo(tokens []Token) ([]Token, error) {
	if len(tokens) < 2 || !tokens[0].Is("do") {
		return tokens, nil
	}
	assignments, err := restateItems(tokens[1:], func(value []Token) ([]Token, error) {
		return slices.Concat(Tokens("@relaychain_done = ("), value, Tokens(")")), nil
	})
	return joined(tokens[0].respelt("SET"), assignments), err
}
