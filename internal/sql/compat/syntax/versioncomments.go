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
	for range maxRescans {
		var rescan bool
		if text, rescan = settleUntilMisread(&settled, text, options); !rescan {
			break
		}
	}
	return settled.String() + text
}

// maxRescans bounds the comments of one statement that the scanner would end too early.
const maxRescans = 64

// settleUntilMisread writes the beginning of text to settled, and returns the rest. It stops after a comment that the
// scanner ends too early, at a */ in a string or at the end of an inner comment. That one loses its delimiters.
// It also stops after a comment that begins with /*/, which the scanner takes for all of it.
func settleUntilMisread(
	settled *strings.Builder, text string, options sqlparser.ParserOptions,
) (rest string, misread bool) {
	scanner, copied := lex.NewScanner(text, options), 0
	scanner.SkipSpecialComments = true
	for {
		kind, value := scanner.Scan()
		if kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR {
			return text[copied:], false
		}
		if kind != sqlparser.COMMENT || !strings.HasPrefix(string(value), "/*") {
			continue
		}
		body, end := strings.TrimLeft(string(value[1:]), "*"), min(scanner.Position-1, len(text))
		if string(value) == "/**/" && strings.HasSuffix(text[:end], "/*/") { // which only begins a comment
			_, after, _ := strings.Cut(text[end:], "*/")
			settled.WriteString(text[copied : len(text)-len(after)])
			return after, true
		}
		at := strings.LastIndex(text[copied:end], "/*"+body)
		if at < 0 {
			continue
		}
		settled.WriteString(text[copied : copied+at])
		start := copied + at + len("/*")
		copied = start + len(body)
		body = settleComment(body)
		code, runs := strings.CutPrefix(body, "!")
		if runs && strings.ContainsAny(strings.TrimSuffix(code, "*/"), "'\"`*") {
			if more := lengthOfCode(text[start:]) - (copied - start); more > 0 {
				code += text[copied : copied+more]
				settled.WriteString("   " + strings.TrimSuffix(code, "*/") + "  ")
				return text[copied+more:], true
			} else if more < 0 { // a quote that never ends, which the parser will refuse
				return "/*" + body + text[copied:], false
			}
		}
		settled.WriteString("/*" + body)
	}
}

// lengthOfCode finds where a comment that holds SQL ends, with its */. It is 0 if it does not.
func lengthOfCode(text string) int {
	for at := 0; ; {
		found := QuotedOrComment.FindStringIndex(text[at:])
		if found == nil {
			return 0
		}
		if strings.HasPrefix(text[at+found[0]:], "*/") {
			return at + found[0] + len("*/")
		}
		at += found[1]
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
