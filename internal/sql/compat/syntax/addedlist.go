package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser takes only one definition in ALTER TABLE ... ADD (...).
func AddedList() hook.Correction {
	return hook.Correction{Name: "addedlist", Tokens: restateAddedLists}
}

// restateAddedLists makes `ADD a INT, ADD b INT` of `ADD COLUMN (a INT, b INT)`.
func restateAddedLists(tokens []lex.Token) ([]lex.Token, error) {
	if len(tokens) < 2 || tokens[0].Kind != sqlparser.ALTER || tokens[1].Kind != sqlparser.TABLE {
		return tokens, nil
	}
	var restated []lex.Token
	depth, inList := 0, false
	for i, token := range tokens {
		switch {
		case token.Kind == '(':
			if depth++; depth == 1 && endsWithAdd(tokens[:i]) {
				if inList = true; tokens[i-1].Kind == sqlparser.COLUMN { // the list may begin with a key
					restated = restated[:len(restated)-1]
				}
				token = lex.Token{Kind: sqlparser.COMMENT, Source: " "}
			}
		case token.Kind == ')':
			if depth--; depth == 0 && inList {
				if i+1 < len(tokens) && tokens[i+1].Kind != ',' {
					return tokens, nil
				}
				inList, token = false, lex.Token{Kind: sqlparser.COMMENT, Source: " "}
			}
		case token.Kind == ',' && depth == 1 && inList:
			restated = append(append(restated, token), lex.Tokens("ADD")...)
			continue
		}
		restated = append(restated, token)
	}
	if inList {
		return tokens, nil
	}
	return lex.Joined(restated), nil
}

func endsWithAdd(tokens []lex.Token) bool {
	last := len(tokens) - 1
	return tokens[last].Kind == sqlparser.ADD ||
		tokens[last].Kind == sqlparser.COLUMN && tokens[last-1].Kind == sqlparser.ADD
}
