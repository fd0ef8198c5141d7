package syntax

import (
	"slices"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The engine heeds no index hint, and its parser lacks most of their forms.
func IndexHints() hook.Correction {
	return hook.Correction{Name: "indexhints", Tokens: dropIndexHints}
}

func dropIndexHints(tokens []lex.Token) ([]lex.Token, error) {
	var kept []lex.Token
	for i := 0; i < len(tokens); i++ {
		if length := lengthOfIndexHint(tokens[i:]); length > 0 && i > 0 && tokens[i-1].Kind != '.' {
			kept = append(kept, tokens[i].Respelt("")...)
			i += length - 1
		} else {
			kept = append(kept, tokens[i])
		}
	}
	return lex.Joined(kept), nil
}

// lengthOfIndexHint is 0 unless tokens begin with one.
func lengthOfIndexHint(tokens []lex.Token) int {
	for _, opening := range [...]lex.Pattern{
		"use|force|ignore index|key (",
		"use|force|ignore index|key for join (",
		"use|force|ignore index|key for order|group by (",
	} {
		if !opening.Begins(tokens) {
			continue
		}
		names := tokens[opening.Length():]
		end := slices.IndexFunc(names, func(token lex.Token) bool { return token.Value == "" && token.Kind != ',' })
		if end >= 0 && names[end].Kind == ')' && (end > 0 || tokens[0].Is("use")) {
			return opening.Length() + end + 1
		}
	}
	return 0
}
