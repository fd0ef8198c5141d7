package syntax

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/dolthub/vitess/go/vt/vterrors"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// lackedConstruct is one of MySQL's that the parser lacks, and that no hook restates.
type lackedConstruct struct {
	// statement is how the statement begins.
	statement, words lex.Pattern
	refusal          string
}

var lackedConstructs = []lackedConstruct{
	{words: "@ :=", refusal: "a variable cannot be assigned inside an expression; " +
		"use SET or SELECT ... INTO, and a window function such as ROW_NUMBER() to number or add up rows"},
	{words: "with rollup", refusal: "WITH ROLLUP is not supported; add the totals with UNION ALL"},
	{words: "sounds like", refusal: "SOUNDS LIKE is not supported; compare the results of SOUNDEX"},
	{words: "is unknown", refusal: "IS UNKNOWN is not supported; write IS NULL"},
	{words: "is not unknown", refusal: "IS NOT UNKNOWN is not supported; write IS NOT NULL"},
	{words: "row (", refusal: "ROW is not supported in an expression; write the parentheses alone"},
	{words: "respect nulls", refusal: "RESPECT NULLS is not supported; leave it out, since it is the default"},
	{words: "into @ for|lock", refusal: "a locking clause cannot follow INTO; put INTO last, or before FROM"},
	{
		words:   "( sql_tsi_second|sql_tsi_minute|sql_tsi_hour|sql_tsi_day|sql_tsi_week|sql_tsi_month|sql_tsi_quarter|sql_tsi_year",
		refusal: "a unit cannot begin with SQL_TSI_; leave that out",
	},
	{
		statement: tableStatement,
		words:     "match simple|full|partial",
		refusal:   "a foreign key cannot have MATCH; leave it out",
	},
	{statement: tableStatement, words: "visible|invisible", refusal: "every column is visible; " +
		"leave out VISIBLE and INVISIBLE"},
	{statement: "alter table", words: "order by", refusal: "ALTER TABLE ... ORDER BY is not supported; " +
		"rows are kept in the order of their primary key"},
	{
		statement: "optimize|repair|check|checksum table|tables|local|no_write_to_binlog",
		words:     "optimize|repair|check|checksum",
		refusal:   "OPTIMIZE, REPAIR, CHECK and CHECKSUM TABLE are not supported",
	},
	{
		statement: "explain|describe|desc",
		words:     "format = json",
		refusal:   "FORMAT=JSON is not supported; use EXPLAIN PLAN",
	},
	{statement: "show engine", words: "show engine", refusal: "SHOW ENGINE is not supported"},
	{statement: "show open tables", words: "show open", refusal: "SHOW OPEN TABLES is not supported"},
	{statement: "create|alter|drop", words: "function", refusal: "stored functions are not supported"},
	{statement: "xa", words: "xa", refusal: "XA transactions are not supported"},
	{statement: "handler", words: "handler", refusal: "HANDLER is not supported; use SELECT"},
}

// locateSyntaxError finds the token at which the parser has stopped. That is len(tokens) if it came to their end, and -1
// for another kind of error.
func locateSyntaxError(err error, options sqlparser.ParserOptions) (tokens []lex.Token, at int, rest string) {
	failure, isSyntax := vterrors.AsSyntaxError(err)
	if !isSyntax || len(failure.Statement) > hook.MaxRestatedBytes {
		return nil, -1, ""
	}
	tokens, rest = lex.Tokenize(failure.Statement, options)
	for end := 0; at < len(tokens); at++ {
		if end += len(tokens[at].Source); end >= failure.Position-1 { // the scanner is one character ahead
			break
		}
	}
	return tokens, at, rest
}

// explainSyntaxError names the construct at which the parser has stopped, if MySQL has that. Any other error stays.
func explainSyntaxError(err error, options sqlparser.ParserOptions) error {
	tokens, at, rest := locateSyntaxError(err, options)
	if at < 0 || at == len(tokens) {
		if escape, opens := strings.CutPrefix(strings.TrimSpace(rest), "{"); opens && isEscape(escape) {
			return hook.Unsupported("ODBC's escapes in braces are not supported; write plain SQL")
		}
		return err
	}
	if at > 0 && (tokens[at-1].Kind == sqlparser.FOR || tokens[at-1].Kind == sqlparser.NOT) {
		if refusal := refuseLacked(tokens, at-1); refusal != nil { // after these it is one token ahead
			return refusal
		}
	}
	if refusal := refuseLacked(tokens, at); refusal != nil {
		return refusal
	}
	return err
}

func isEscape(text string) bool {
	return lex.Pattern("d|t|ts|fn|oj").Begins(lex.Tokens(text))
}

func refuseLacked(tokens []lex.Token, at int) error {
	for _, c := range lackedConstructs {
		for start := max(0, at+1-c.words.Length()); start <= at; start++ {
			if c.statement.Begins(tokens) && c.words.Begins(tokens[start:]) {
				return hook.Unsupported("%s", c.refusal)
			}
		}
	}
	before := tokens[:at]
	if tokens[at].IsOneOf("returning|default|null|error") && lex.Pattern("json_value (").Ends(upToOpening(before)) {
		return hook.Unsupported("JSON_VALUE cannot have RETURNING, ON EMPTY or ON ERROR; use CAST and COALESCE")
	}
	if (lex.IsComparisonSign(tokens[at]) || tokens[at].Kind == sqlparser.NULL_SAFE_EQUAL) && endsInCondition(before) {
		return hook.Unsupported("a condition can be compared only in parentheses, as in (a IS NULL) = b")
	}
	return nil
}

// upToOpening cuts tokens after the last parenthesis that is still open.
func upToOpening(tokens []lex.Token) []lex.Token {
	for depth := 0; len(tokens) > 0; tokens = tokens[:len(tokens)-1] {
		switch tokens[len(tokens)-1].Kind {
		case ')':
			depth++
		case '(':
			if depth--; depth < 0 {
				return tokens
			}
		}
	}
	return nil
}

// endsInCondition is for the tokens before a comparison that the parser does not take. It sees only the short ones.
func endsInCondition(tokens []lex.Token) bool {
	last := len(tokens) - 1
	return lex.Pattern("is null|true|false").Ends(tokens) || lex.Pattern("is not null|true|false").Ends(tokens) ||
		last > 0 && tokens[last].Value != "" && (lex.IsComparisonSign(tokens[last-1]) || tokens[last-1].Is("like"))
}
