package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser lacks ALTER VIEW, which is CREATE OR REPLACE VIEW for a view that must exist.
func init() { register(Correction{Name: "alterview", Order: -2, Tokens: restateAlterView}) }

// alteredViewMark begins the restated text, since the syntax tree has no place for the difference.
const alteredViewMark = "/* relaychain: ALTER VIEW */"

func restateAlterView(tokens []Token) ([]Token, error) {
	view := indexOutsideParentheses(tokens, sqlparser.VIEW, sqlparser.EVENT)
	if !pattern("alter view|algorithm|definer|sql").begins(tokens) || view < 0 || tokens[view].Kind != sqlparser.VIEW {
		return tokens, nil
	}
	mark := []Token{{Kind: sqlparser.COMMENT, source: alteredViewMark}}
	return joined(mark, tokens[0].respelt("CREATE OR REPLACE"), tokens[1:]), nil
}

// AltersView tells whether the parsed text of a view's definition was an ALTER VIEW, and gives the text to store.
func AltersView(text string) (definition string, alters bool) {
	definition, alters = strings.CutPrefix(text, alteredViewMark)
	if !alters {
		return text, false
	}
	return strings.TrimSpace(definition), true
}
