package lex

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// A Pattern has words and signs, with spaces between them. "a|b" is a choice, and "@" any user variable. It matches no
// string and no quoted name.
type Pattern string

// Length counts the tokens that a pattern matches.
func (p Pattern) Length() int { return len(strings.Fields(string(p))) }

// Begins reports whether tokens begin with the pattern.
func (p Pattern) Begins(tokens []Token) bool {
	for choices := range strings.FieldsSeq(string(p)) {
		if len(tokens) == 0 || !tokens[0].IsOneOf(choices) {
			return false
		}
		tokens = tokens[1:]
	}
	return true
}

// Ends reports whether tokens end with the pattern.
func (p Pattern) Ends(tokens []Token) bool {
	start := len(tokens) - p.Length()
	return start >= 0 && p.Begins(tokens[start:])
}

func (t Token) IsOneOf(choices string) bool {
	for choice := range strings.SplitSeq(choices, "|") {
		isVariable := choice == "@" && t.Kind == sqlparser.ID && strings.HasPrefix(t.Value, "@")
		if isVariable || len(choice) == 1 && t.Kind == int(choice[0]) || t.Is(choice) {
			return true
		}
	}
	return false
}

// Respelt is some SQL, or none, to put in the place of a word or a sign of one character. The comments before that stay,
// since one that is run may open or close there.
func (t Token) Respelt(text string) []Token {
	before := Token{Kind: sqlparser.COMMENT, Source: t.Source[:max(0, len(t.Source)-max(1, len(t.Value)))]}
	return append([]Token{before}, Tokens(text)...)
}

// Joined concatenates runs of tokens. Spaces and comments become part of the token that follows them, so that the next
// pattern does not meet them.
func Joined(runs ...[]Token) (tokens []Token) {
	var space strings.Builder
	for _, token := range slices.Concat(runs...) {
		if token.Kind == sqlparser.COMMENT {
			space.WriteString(token.Source)
			continue
		}
		token.Source = space.String() + token.Source
		tokens = append(tokens, token)
		space.Reset()
	}
	if strings.TrimSpace(space.String()) != "" {
		tokens = append(tokens, Token{Kind: sqlparser.COMMENT, Source: space.String()})
	}
	return tokens
}

// SplitAtCommas cuts a list into its items, and the commas between them.
func SplitAtCommas(tokens []Token) (items [][]Token, commas []Token) {
	for {
		end := IndexOutsideParentheses(tokens, ',')
		if end < 0 {
			return append(items, tokens), commas
		}
		items, commas, tokens = append(items, tokens[:end]), append(commas, tokens[end]), tokens[end+1:]
	}
}

// RestateItems restates each item of a list.
func RestateItems(list []Token, restateItem func([]Token) ([]Token, error)) (restated []Token, _ error) {
	items, commas := SplitAtCommas(list)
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

// AfterName is where the name that begins at start ends, with its database if it has one.
func AfterName(tokens []Token, start int) int {
	if start+2 < len(tokens) && tokens[start+1].Kind == '.' {
		return start + 3
	}
	return min(start+1, len(tokens))
}

// QuotedName makes a name of a token's value.
func QuotedName(token Token) []Token {
	return Tokens("`" + strings.ReplaceAll(token.Value, "`", "``") + "`")
}

// ClosingParentheses maps the position of each opening parenthesis to that of its partner.
func ClosingParentheses(tokens []Token) map[int]int {
	closing := make(map[int]int)
	var open []int
	for i, token := range tokens {
		if token.Kind == '(' {
			open = append(open, i)
		} else if token.Kind == ')' && len(open) > 0 {
			closing[open[len(open)-1]], open = i, open[:len(open)-1]
		}
	}
	return closing
}

func IsComparisonSign(token Token) bool {
	return slices.Contains([]int{'=', '<', '>', sqlparser.LE, sqlparser.GE, sqlparser.NE}, token.Kind)
}

// IndexOutsideParentheses finds the first token of some kinds, or gives -1.
func IndexOutsideParentheses(tokens []Token, kinds ...int) int {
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
