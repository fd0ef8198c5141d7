package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The parser takes any two dashes or slashes for the start of a comment, so 5--3 is 5. In MySQL only two dashes before a
// space or a control character start one.
func init() {
	Register(Correction{Name: "comments", Text: splitFalseComments})
}

func isTrueComment(comment string) bool {
	return comment[:2] == "--" && (len(comment) == 2 || comment[2] <= ' ')
}

// splitFalseComments puts a space between the two signs of each comment that is none in MySQL.
func splitFalseComments(text string, options sqlparser.ParserOptions) (string, error) {
	const mostSplits = 100 // each of which scans the rest of its line again
	if !strings.Contains(text, "--") && !strings.Contains(text, "//") {
		return text, nil
	}
	var split strings.Builder
	for range mostSplits {
		at := findFalseComment(text, options)
		if at < 0 {
			return split.String() + text, nil
		}
		split.WriteString(text[:at+1] + " ")
		text = text[at+1:]
	}
	return "", Unsupported("write a space between the signs of -- and //, or after the -- that starts a comment")
}

func findFalseComment(text string, options sqlparser.ParserOptions) int {
	scanner := newScanner(text, options)
	for {
		kind, value := scanner.Scan()
		if kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR {
			return -1
		}
		if kind != sqlparser.COMMENT || len(value) < 2 || value[0] != value[1] || value[0] == '#' {
			continue
		}
		comment, end := string(value), min(scanner.Position-1, len(text))
		if !isTrueComment(comment) {
			return strings.LastIndex(text[:end], comment)
		}
	}
}
