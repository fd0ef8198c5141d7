package syntax

import (
	"strings"
	"unicode/utf8"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser takes some of MySQL's names only in quotes: those with a dollar or a letter beyond ASCII, and in some places
// a keyword that MySQL does not reserve.

// quoteWideNames quotes each name of the first statement at which the scanner would fail. Such a name hides the false
// comments after it, and one of those the names in its line, so the two are mended in turn.
func quoteWideNames(text string, options sqlparser.ParserOptions) (_ string, found bool) {
	const mostTurns = 20
	for turn := 0; turn < mostTurns && len(text) <= hook.MaxRestatedBytes; turn++ {
		split, err := splitFalseComments(text, options)
		quoted := quoteUpToFalseComment(split, options)
		if err != nil || quoted == split {
			break
		}
		text, found = quoted, true
	}
	return text, found
}

func quoteUpToFalseComment(text string, options sqlparser.ParserOptions) string {
	var quoted strings.Builder
	scanner, copied := lex.NewScanner(text, options), 0
	for {
		kind, value := scanner.Scan()
		at := scanner.Position - 2 // the scanner is one character ahead
		isFalse := kind == sqlparser.COMMENT && isFalseComment(string(value))
		if kind != 0 && kind != ';' && !isFalse && (kind != sqlparser.LEX_ERROR || at < copied) {
			continue
		}
		if kind != sqlparser.LEX_ERROR || len(value) != 1 || at >= len(text) || text[at] != value[0] ||
			!isInName(value[0]) {
			return quoted.String() + text[copied:]
		}
		start, end := at, at
		for start > copied && isInName(text[start-1]) {
			start--
		}
		for end < len(text) && isInName(text[end]) {
			end++
		}
		before, name := text[:start], text[start:end]
		if !utf8.ValidString(name) || strings.HasSuffix(before, "@") {
			return quoted.String() + text[copied:]
		}
		quoted.WriteString(text[copied:start] + quoteBetween(before, name, text[end:]))
		copied = end
	}
}

// quoteBetween keeps a name apart from the quoted ones beside it.
func quoteBetween(before, name, after string) string {
	quoted := "`" + name + "`"
	if strings.HasSuffix(before, "`") {
		quoted = " " + quoted
	}
	if strings.HasPrefix(after, "`") {
		quoted += " "
	}
	return quoted
}

func isInName(c byte) bool {
	return c >= utf8.RuneSelf || c == '$' || c == '_' || '0' <= c && c <= '9' || 'a' <= c|0x20 && c|0x20 <= 'z'
}

// sometimesReserved are keywords that have a meaning in other places, so only the parser can tell where one is a name.
const sometimesReserved = "account|attribute|avg|comment|escape|event|execute|failed_login_attempts|file|first|format|" +
	"full|get_format|identified|next|none|off|password|password_lock_time|process|reload|returning|shutdown|super|" +
	"timestampadd|timestampdiff|vector|view"

// parseWithKeywordNames quotes the keyword at which the parser has failed, or the one before, for as long as that takes
// it further. The error is the last that it has come to.
func parseWithKeywordNames(
	text string, failure error, options sqlparser.ParserOptions, parse func(string) (sqlparser.Statement, error),
) (sqlparser.Statement, error) {
	const mostBytesParsed = 4 * hook.MaxRestatedBytes
	for parsed := 0; parsed < mostBytesParsed; parsed += len(text) {
		_, at, _ := locateSyntaxError(failure, options)
		if at < 1 {
			break
		}
		tokens, rest := lex.Tokenize(text, options)
		advanced := false
		for i := min(at, len(tokens)-1); i >= max(1, at-2) && !advanced; i-- {
			word := tokens[i]
			if !word.IsOneOf(sometimesReserved) || lex.Pattern("full join|outer").Begins(tokens[i:]) {
				continue
			}
			before, after := lex.TextOf(
				tokens[:i],
			)+strings.TrimSuffix(
				word.Source,
				word.Value,
			), lex.TextOf(
				tokens[i+1:],
			)+rest
			quoted := before + quoteBetween(before, word.Value, after) + after
			statement, err := parse(quoted)
			if err == nil {
				return statement, nil
			}
			if _, next, _ := locateSyntaxError(err, options); next > at {
				text, failure, advanced = quoted, err, true
			}
		}
		if !advanced {
			break
		}
	}
	return nil, failure
}
