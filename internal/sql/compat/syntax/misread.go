package syntax

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/calendar"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// restateMisread mends the first statement of text where the parser would take it without an error, but lose something
// that no later hook could restore:
//   - It runs a comment that is meant for a later version.
//   - It takes any two dashes or slashes for the start of a comment, so 5--3 is 5.
//   - It drops the backslash of '\_' and '\%', which makes wildcards of them in a LIKE.
//   - It drops the keyword of DATE '2024-04-03', and so leaves a text, which as a number is 2024.
//   - It takes N'text' for a column n with an alias.
//   - It takes the number 0b10 for a column.
//   - It drops the COLLATE clause of SET NAMES, which decides how the connection's own texts compare.
//   - It takes the variable @id for the column `@id`, and @'id' for a variable without a name.
func restateMisread(text string, options sqlparser.ParserOptions) (string, error) {
	text, failure := splitFalseComments(text, options)
	text = rankPipes(settleVersionComments(text, options), options)
	marksVariables := hasColumnLikeVariable(text, options)
	if failure != nil || !marksVariables && !mayBeMisread(text) {
		return text, failure
	}
	var restated strings.Builder
	// The last token is held back, until the next shows what it begins.
	var earlier, before, last lex.Token
	isSet := false
	rest := lex.EachToken(text, options, func(token lex.Token) {
		isSet = isSet || last.Kind == 0 && token.Kind == sqlparser.SET
		if token.Kind != sqlparser.ID {
			token.Source = wildcardEscapes.Replace(token.Source)
		}
		switch {
		case isQuotedAfter(last, token):
			source, err := inBackquotes(last, token.Value)
			last.Source, token.Source, failure = source, "", cmp.Or(failure, err)
		case isUserVariable(token) && token.Value != "@" && last.Kind != '.' &&
			(marksVariables || strings.HasPrefix(token.Value, "@`")):
			source, err := inBackquotes(token, token.Value[1:])
			token.Source, failure = source, cmp.Or(failure, err)
		case token.Kind == sqlparser.STRING && beginsDateLiteral(before, last):
			typ, err := typeOfDateLiteral(last, token.Value)
			failure = cmp.Or(failure, err)
			last.Source, token.Source = "", fmt.Sprintf(" CAST(%s AS %s)", strings.TrimSpace(token.Source), typ)
		case token.Kind == sqlparser.STRING && token.Source[0] == '\'' && last.Is("n") && before.Kind != '.':
			last.Source = strings.TrimSuffix(last.Source, last.Value) + " "
		case token.Kind == sqlparser.ID && token.Is(token.Value) && bitNumber.MatchString(token.Value) && last.Kind != '.':
			token.Source = strings.TrimSuffix(token.Source, token.Value) + " b'" + token.Value[2:] + "'"
		case isSet && earlier.Is("names") && last.Kind == sqlparser.COLLATE && token.Kind != sqlparser.DEFAULT:
			last.Source = ", @@SESSION.collation_connection = "
		}
		restated.WriteString(last.Source)
		earlier, before, last = before, last, token
	})
	return restated.String() + last.Source + rest, failure
}

// rankPipes lets || come before ^.
func rankPipes(text string, options sqlparser.ParserOptions) string {
	if !options.PipesAsConcat || len(text) > hook.MaxRestatedBytes || !strings.Contains(text, "^") || !strings.Contains(text, "||") {
		return text
	}
	if tokens, rest := lex.Tokenize(text, options); lex.HasPipesBesideCaret(tokens) {
		return lex.TextOf(lex.PipesAsCalls(tokens)) + rest
	}
	return text
}

// mayBeMisread spares most statements a second scan. Only their tokens decide what is changed.
func mayBeMisread(text string) bool {
	const longestSet = 4096
	return hasWildcardEscape(text) || mayHavePrefixedText(text) || mayHaveBitNumber(text) ||
		mayHaveQuotedVariable(text) ||
		len(text) <= longestSet && strings.Contains(strings.ToLower(text), "names")
}

var bitNumber = regexp.MustCompile(`^0b[01]+$`)

func mayHaveBitNumber(text string) bool {
	for {
		before, after, found := strings.Cut(text, "0b")
		if !found || before != "" && strings.ContainsRune(" \t\r\n(,=<>+-*/%&|^~!", rune(before[len(before)-1])) {
			return found
		}
		text = after
	}
}

var wildcardEscapes = strings.NewReplacer(`\\`, `\\`, `\_`, `\\_`, `\%`, `\\%`)

func hasWildcardEscape(text string) bool {
	return strings.Contains(text, `\_`) || strings.Contains(text, `\%`)
}

// beginsDateLiteral leaves out a column's name, which follows a dot, and a default, which gets its column's type.
func beginsDateLiteral(before, word lex.Token) bool {
	return slices.Contains([]int{sqlparser.DATE, sqlparser.TIME, sqlparser.TIMESTAMP}, word.Kind) &&
		!slices.Contains([]int{0, '.', sqlparser.DEFAULT}, before.Kind)
}

func mayHavePrefixedText(text string) bool {
	for {
		before, after, found := strings.Cut(text, "'")
		if !found {
			return false
		}
		if stem := strings.TrimRight(before, "nN"); len(stem) == len(before)-1 && stem != "" &&
			strings.ContainsRune(" \t\r\n(,=<>", rune(stem[len(stem)-1])) {
			return true
		}
		before, text = strings.TrimRight(before, " \t\r\n"), after
		for _, word := range [...]string{"date", "time", "timestamp"} {
			if len(before) >= len(word) && strings.EqualFold(before[len(before)-len(word):], word) {
				return true
			}
		}
	}
}

func typeOfDateLiteral(keyword lex.Token, value string) (string, error) {
	if keyword.Kind == sqlparser.TIME {
		_, fraction, _ := strings.Cut(value, ".")
		return fmt.Sprintf("TIME(%d)", min(len(fraction), 6)), nil
	}
	reading, ok := calendar.ParseDate(value)
	if !ok || reading.Truncated {
		const erWrongValue = 1525
		return "", ErrIncorrectValue(erWrongValue, strings.ToUpper(keyword.Value), value)
	}
	if keyword.Kind == sqlparser.DATE {
		return "DATE", nil
	}
	return fmt.Sprintf("DATETIME(%d)", reading.Digits), nil
}

// isFalseComment holds for two slashes, and for two dashes that no space or control character follows.
func isFalseComment(comment string) bool {
	return strings.HasPrefix(comment, "//") || strings.HasPrefix(comment, "--") && len(comment) > 2 && comment[2] > ' '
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
	return "", hook.Unsupported("write a space between the signs of -- and //, or after the -- that starts a comment")
}

func findFalseComment(text string, options sqlparser.ParserOptions) int {
	scanner := lex.NewScanner(text, options)
	for {
		kind, value := scanner.Scan()
		if kind == 0 || kind == ';' || kind == sqlparser.LEX_ERROR {
			return -1
		}
		if kind == sqlparser.COMMENT && isFalseComment(string(value)) {
			return strings.LastIndex(text[:min(scanner.Position-1, len(text))], string(value))
		}
	}
}

func ErrIncorrectValue(number int, kind, text string) error {
	return mysql.NewSQLError(number, "22007", "'%.128s' is not a valid %s", text, kind)
}
