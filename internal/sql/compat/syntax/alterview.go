package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks ALTER VIEW, which is CREATE OR REPLACE VIEW for a view that must exist.
func AlterView() hook.Correction {
	return hook.Correction{Name: "alterview", Tokens: restateAlterView}
}

// alteredViewMark begins the restated text, since the syntax tree has no place for the difference.
const alteredViewMark = "/* relaychain: ALTER VIEW */"

func restateAlterView(tokens []lex.Token) ([]lex.Token, error) {
	view := lex.IndexOutsideParentheses(tokens, sqlparser.VIEW, sqlparser.EVENT)
	if !lex.Pattern("alter view|algorithm|definer|sql").Begins(tokens) || view < 0 ||
		tokens[view].Kind != sqlparser.VIEW {
		return tokens, nil
	}
	mark := []lex.Token{{Kind: sqlparser.COMMENT, Source: alteredViewMark}}
	return lex.Joined(mark, tokens[0].Respelt("CREATE OR REPLACE"), tokens[1:]), nil
}

// AltersView tells whether the parsed text of a view's definition was an ALTER VIEW, and gives the text to store.
func AltersView(text string) (definition string, alters bool) {
	definition, alters = strings.CutPrefix(text, alteredViewMark)
	if !alters {
		return text, false
	}
	return strings.TrimSpace(definition), true
}
