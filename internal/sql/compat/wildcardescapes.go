package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser drops the backslash of '\_' and '\%', which makes wildcards of them in a LIKE. MySQL keeps it.
func init() {
	Register(Correction{Name: "wildcardescapes", Text: keepWildcardEscapes})
}

var wildcardEscapes = strings.NewReplacer(`\\`, `\\`, `\_`, `\\_`, `\%`, `\\%`)

func hasWildcardEscape(text string) bool {
	return strings.Contains(text, `\_`) || strings.Contains(text, `\%`)
}

// keepWildcardEscapes doubles those backslashes in the first statement of text. Besides strings, only comments and
// quoted names can have one.
func keepWildcardEscapes(text string, options sqlparser.ParserOptions) (string, error) {
	if !hasWildcardEscape(text) {
		return text, nil
	}
	for scanner := newScanner(text, options); ; {
		switch kind, value := scanner.Scan(); {
		case kind == sqlparser.ID && hasWildcardEscape(string(value)):
			return "", Unsupported(`a name cannot have \_ or \%%`)
		case kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR:
			end := min(scanner.Position-1, len(text))
			return wildcardEscapes.Replace(text[:end]) + text[end:], nil
		}
	}
}
