package syntax

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
)

// The parser lacks a query that stands in parentheses as a whole, CONVERT TO CHARSET, and DESCRIBE with a
// column. In some places it refuses a name that is a keyword, although not a reserved one.
func Spellings() hook.Correction {
	return hook.Correction{Name: "spellings", Tokens: func(tokens []lex.Token) ([]lex.Token, error) {
		tokens = quoteColumnNames(dropOuterParentheses(tokens))
		return restateDescribe(quoteKeywordNames(restateConvertTo(dropCurrentDefiner(tokens)))), nil
	}}
}

func dropOuterParentheses(tokens []lex.Token) []lex.Token {
	for len(tokens) > 2 && tokens[0].Kind == '(' {
		depth := 0
		closing := slices.IndexFunc(tokens, func(token lex.Token) bool {
			switch token.Kind {
			case '(':
				depth++
			case ')':
				depth--
			}
			return depth == 0
		})
		if closing != len(tokens)-1 {
			break
		}
		tokens = tokens[1:closing]
	}
	return tokens
}

// needlesslyReserved are words that MySQL takes for names, and the parser never does.
var needlesslyReserved = strings.Fields(`copy encrypted exclusive inplace now plan shared std stddev substr substring
	system_time transactional variance yes`)

func quoteColumnNames(tokens []lex.Token) []lex.Token {
	for i := 2; i <= len(tokens); i++ {
		token, isCall := tokens[i-1], i < len(tokens) && tokens[i].Kind == '('
		hasMeaning := slices.ContainsFunc(tokens[max(0, i-3):i-1], func(before lex.Token) bool {
			return slices.ContainsFunc([]string{"algorithm", "lock", "explain", "for"}, before.Is)
		})
		if !isCall && !hasMeaning && slices.ContainsFunc(needlesslyReserved, token.Is) {
			tokens[i-1] = lex.Token{Kind: sqlparser.ID, Value: token.Value, Source: " `" + token.Value + "`"}
		}
	}
	return tokens
}

// dropCurrentDefiner leaves out DEFINER = CURRENT_USER, which is the default.
func dropCurrentDefiner(tokens []lex.Token) []lex.Token {
	i := slices.IndexFunc(tokens, func(token lex.Token) bool { return token.Kind == sqlparser.DEFINER })
	if i < 0 || i+4 >= len(tokens) || tokens[i+1].Kind != '=' || !tokens[i+2].Is("current_user") {
		return tokens
	}
	end := i + 3
	if tokens[end].Kind == '(' && tokens[end+1].Kind == ')' {
		end += 2
	}
	for dropped := i; dropped < end; dropped++ { // whose spaces may open or close a comment that is run
		token := &tokens[dropped]
		token.Source = token.Source[:len(token.Source)-max(1, len(token.Value))]
	}
	return tokens
}

func restateConvertTo(tokens []lex.Token) []lex.Token {
	for i := len(tokens) - 1; i > 1; i-- {
		if tokens[i-2].Kind == sqlparser.CONVERT && tokens[i-1].Kind == sqlparser.TO &&
			tokens[i].Kind == sqlparser.CHARSET {
			tokens = slices.Replace(tokens, i, i+1, lex.Tokens("CHARACTER SET")...)
		}
	}
	return tokens
}

func restateDescribe(tokens []lex.Token) []lex.Token {
	named := len(tokens) == 3 || len(tokens) == 5 && tokens[2].Kind == '.'
	if !named || !tokens[0].Is("describe") && !tokens[0].Is("desc") {
		return tokens
	}
	last := len(tokens) - 1
	pattern := sqlparser.String(sqlparser.NewStrVal([]byte(tokens[last].Value)))
	return slices.Concat(lex.Tokens("SHOW COLUMNS FROM"), tokens[1:last], lex.Tokens("LIKE "+pattern))
}

// beforeNames are the words that a name follows, in the statements that are no queries.
var beforeNames = []int{
	sqlparser.AFTER, sqlparser.CHANGE, sqlparser.COLUMN, sqlparser.CONSTRAINT, sqlparser.DATABASE, sqlparser.SCHEMA,
	sqlparser.EXISTS, sqlparser.SAVEPOINT, sqlparser.TO, sqlparser.PREPARE, sqlparser.EXECUTE,
}

func quoteKeywordNames(tokens []lex.Token) []lex.Token {
	for i := 1; i < len(tokens); i++ {
		token := tokens[i]
		namesSavepoint := token.Kind == sqlparser.SAVEPOINT && tokens[i-1].Kind == sqlparser.TO && i+1 < len(tokens)
		if slices.Contains(beforeNames, tokens[i-1].Kind) && isUnreservedKeyword(token) && !namesSavepoint {
			tokens[i] = lex.Token{Kind: sqlparser.ID, Value: token.Value, Source: " `" + token.Value + "`"}
		}
	}
	return tokens
}

func isUnreservedKeyword(token lex.Token) bool {
	if sqlparser.KeywordString(token.Kind) == "" {
		return false
	}
	_, err := sqlparser.Parse("ALTER TABLE t RENAME COLUMN a TO " + token.Value)
	return err == nil
}
