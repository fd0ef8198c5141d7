package compat

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A pattern has words and signs, with spaces between them. "a|b" is a choice, and "@" any user variable. It matches no
// string and no quoted name.
type pattern string

// length counts the tokens that a pattern matches.
func (p pattern) length() int { return len(strings.Fields(string(p))) }

// begins reports whether tokens begin with the pattern.
func (p pattern) begins(tokens []Token) bool {
	for choices := range strings.FieldsSeq(string(p)) {
		if len(tokens) == 0 || !tokens[0].isOneOf(choices) {
			return false
		}
		tokens = tokens[1:]
	}
	return true
}

// ends reports whether tokens end with the pattern.
func (p pattern) ends(tokens []Token) bool {
	start := len(tokens) - p.length()
	return start >= 0 && p.begins(tokens[start:])
}

func (t Token) isOneOf(choices string) bool {
	for choice := range strings.SplitSeq(choices, "|") {
		isVariable := choice == "@" && t.Kind == sqlparser.ID && strings.HasPrefix(t.Value, "@")
		if isVariable || len(choice) == 1 && t.Kind == int(choice[0]) || t.Is(choice) {
			return true
		}
	}
	return false
}

// respelt is some SQL, or none, to put in the place of a word or a sign of one character. The comments before that stay,
// since one that is run may open or close there.
func (t Token) respelt(text string) []Token {
	before := Token{Kind: sqlparser.COMMENT, source: t.source[:max(0, len(t.source)-max(1, len(t.Value)))]}
	return append([]Token{before}, Tokens(text)...)
}

// joined concatenates runs of tokens. Spaces and comments become part of the token that follows them, so that the next
// pattern does not meet them.
func joined(runs ...[]Token) (tokens []Token) {
	var space strings.Builder
	for _, token := range slices.Concat(runs...) {
		if token.Kind == sqlparser.COMMENT {
			space.WriteString(token.source)
			continue
		}
		token.source = space.String() + token.source
		tokens = append(tokens, token)
		space.Reset()
	}
	if strings.TrimSpace(space.String()) != "" {
		tokens = append(tokens, Token{Kind: sqlparser.COMMENT, source: space.String()})
	}
	return tokens
}

// splitAtCommas cuts a list into its items, and the commas between them.
func splitAtCommas(tokens []Token) (items [][]Token, commas []Token) {
	for {
		end := indexOutsideParentheses(tokens, ',')
		if end < 0 {
			return append(items, tokens), commas
		}
		items, commas, tokens = append(items, tokens[:end]), append(commas, tokens[end]), tokens[end+1:]
	}
}

// restateItems restates each item of a list.
func restateItems(list []Token, restateItem func([]Token) ([]Token, error)) (restated []Token, _ error) {
	items, commas := splitAtCommas(list)
	for i, item := range items {
		item, err := restateItem(item)
		if err != nil {
			return nil, err
		}
		if restated = append(restated, item...); i < len(commas) {
			restated = append(restated, commas[i])
		}
	}
	return restated, nil
}

// afterName is where the name that begins at start ends, with its database if it has one.
func afterName(tokens []Token, start int) int {
	if start+2 < len(tokens) && tokens[start+1].Kind == '.' {
		return start + 3
	}
	return min(start+1, len(tokens))
}

// quotedName makes a name of a token's value.
func quotedName(token Token) []Token {
	return Tokens("`" + strings.ReplaceAll(token.Value, "`", "``") + "`")
}
