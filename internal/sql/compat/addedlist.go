package compat

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser takes only one definition in ALTER TABLE ... ADD (...).
func init() { register(Correction{Name: "addedlist", Order: -1, Tokens: restateAddedLists}) }

// restateAddedLists makes `ADD a INT, ADD b INT` of `ADD COLUMN (a INT, b INT)`.
func restateAddedLists(tokens []Token) ([]Token, error) {
	if len(tokens) < 2 || tokens[0].Kind != sqlparser.ALTER || tokens[1].Kind != sqlparser.TABLE {
		return tokens, nil
	}
	var restated []Token
	depth, inList := 0, false
	for i, token := range tokens {
		switch {
		case token.Kind == '(':
			if depth++; depth == 1 && endsWithAdd(tokens[:i]) {
				if inList = true; tokens[i-1].Kind == sqlparser.COLUMN { // the list may begin with a key
					restated = restated[:len(restated)-1]
				}
				token = Token{Kind: sqlparser.COMMENT, source: " "}
			}
		case token.Kind == ')':
			if depth--; depth == 0 && inList {
				if i+1 < len(tokens) && tokens[i+1].Kind != ',' {
					return tokens, nil
				}
				inList, token = false, Token{Kind: sqlparser.COMMENT, source: " "}
			}
		case token.Kind == ',' && depth == 1 && inList:
			restated = append(append(restated, token), Tokens("ADD")...)
			continue
		}
		restated = append(restated, token)
	}
	if inList {
		return tokens, nil
	}
	return joined(restated), nil
}

func endsWithAdd(tokens []Token) bool {
	last := len(tokens) - 1
	return tokens[last].Kind == sqlparser.ADD || tokens[last].Kind == sqlparser.COLUMN && tokens[last-1].Kind == sqlparser.ADD
}
