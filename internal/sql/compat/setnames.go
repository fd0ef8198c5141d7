package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser drops the COLLATE clause of SET NAMES, which decides how the connection's own texts compare.
func init() {
	Register(Correction{Name: "setnames", Text: keepConnectionCollation})
}

// keepConnectionCollation makes an assignment of the clause.
func keepConnectionCollation(text string, options sqlparser.ParserOptions) (string, error) {
	const longestSet = 4096
	if len(text) > longestSet || !strings.Contains(strings.ToLower(text), "names") {
		return text, nil
	}
	tokens, rest := tokenize(text, options)
	var restated strings.Builder
	for i, token := range tokens {
		if tokens[0].Kind == sqlparser.SET && token.Kind == sqlparser.COLLATE && i > 2 && tokens[i-2].Is("names") &&
			i+1 < len(tokens) && tokens[i+1].Kind != sqlparser.DEFAULT {
			token.source = ", @@SESSION.collation_connection = "
		}
		restated.WriteString(token.source)
	}
	return restated.String() + rest, nil
}
