package compat

import "slices"

// The engine heeds no index hint, and its parser lacks most of their forms.
func init() { register(Correction{Name: "indexhints", Order: -2, Tokens: dropIndexHints}) }

func dropIndexHints(tokens []Token) ([]Token, error) {
	var kept []Token
	for i := 0; i < len(tokens); i++ {
		if length := lengthOfIndexHint(tokens[i:]); length > 0 && i > 0 && tokens[i-1].Kind != '.' {
			kept = append(kept, tokens[i].respelt("")...)
			i += length - 1
		} else {
			kept = append(kept, tokens[i])
		}
	}
	return joined(kept), nil
}

// lengthOfIndexHint is 0 unless tokens begin with one.
func lengthOfIndexHint(tokens []Token) int {
	for _, opening := range [...]pattern{
		"use|force|ignore index|key (",
		"use|force|ignore index|key for join (",
		"use|force|ignore index|key for order|group by (",
	} {
		if !opening.begins(tokens) {
			continue
		}
		names := tokens[opening.length():]
		end := slices.IndexFunc(names, func(token Token) bool { return token.Value == "" && token.Kind != ',' })
		if end >= 0 && names[end].Kind == ')' && (end > 0 || tokens[0].Is("use")) {
			return opening.length() + end + 1
		}
	}
	return 0
}
