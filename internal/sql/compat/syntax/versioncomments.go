package syntax

import (
	"strconv"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// imitatedVersion is MySQL 9.6.0, as a comment spells it.
const imitatedVersion = 90600

// settleVersionComments restates the comments of the first statement that may hold SQL. The parser runs them whatever
// their versions, those for MariaDB too.
func settleVersionComments(text string, options sqlparser.ParserOptions) string {
	if !strings.Contains(text, "/*!") && !strings.Contains(text, "/*M!") {
		return text
	}
	var settled strings.Builder
	scanner, copied := lex.NewScanner(text, options), 0
	scanner.SkipSpecialComments = true
	for {
		kind, value := scanner.Scan()
		if kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR {
			return settled.String() + text[copied:]
		}
		if kind != sqlparser.COMMENT || !strings.HasPrefix(string(value), "/*") {
			continue
		}
		body, end := strings.TrimLeft(string(value[1:]), "*"), min(scanner.Position-1, len(text))
		if at := strings.LastIndex(text[copied:end], "/*"+body); at >= 0 {
			settled.WriteString(text[copied:copied+at] + "/*" + settleComment(body))
			copied += at + len("/*") + len(body)
		}
	}
}

// settleComment takes what follows the opening of a comment.
func settleComment(body string) string {
	if rest, found := strings.CutPrefix(body, "M!"); found {
		return "M " + rest
	}
	code, found := strings.CutPrefix(body, "!")
	if !found {
		return body
	}
	digits := len(code) - len(strings.TrimLeft(code, "0123456789"))
	switch {
	case digits == 0:
		return body
	case digits < 5: // which are no version, but a number
		return "! " + code
	case digits != 6 || code[digits] > ' ':
		digits = 5
	}
	if version, _ := strconv.Atoi(code[:digits]); version > imitatedVersion {
		return " " + code
	}
	return "!" + strings.Repeat(" ", digits) + code[digits:]
}
