package layout

import (
	"slices"
	"strings"
	"unicode"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/lex"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// textOf gives an expression as it is to be stored. One that was never resolved stays exactly as it was.
func textOf(value *sql.ColumnDefaultValue) string {
	if value == nil {
		return ""
	}
	if stored, ok := value.Expr.(*sql.UnresolvedColumnDefault); ok {
		return stored.ExprString
	}
	if value.IsLiteral() {
		return value.String()
	}
	named := *value
	if e, _, err := transform.Expr(sql.NewEmptyContext(), value.Expr, nameForStorage); err == nil {
		named.Expr = e
	}
	return named.String()
}

// nameForStorage is for the statements in which the engine leaves a column its table's name, which may change, and
// without the quotes that it needs.
func nameForStorage(_ *sql.Context, e sql.Expression) (sql.Expression, transform.TreeIdentity, error) {
	column, ok := e.(*expression.GetField)
	if !ok {
		return e, transform.SameTree, nil
	}
	quoted := column.IsQuotedIdentifier() || sqlparser.String(sqlparser.NewColIdent(column.Name())) != column.Name()
	if column.Table() == "" && quoted == column.IsQuotedIdentifier() {
		return e, transform.SameTree, nil
	}
	return column.WithTable("").WithQuotedNames(sql.DefaultMySQLSchemaFormatter, quoted), transform.NewTree, nil
}

// removeQualifiers takes the table's name off the columns in a schema's expressions, and reports whether it had any. Some of Dolt's
// ALTERs put it there, and it is wrong after a rename, in a copy, and under an alias.
func removeQualifiers(message *serial.Schema) (had bool) {
	remove := func(text *string) {
		if bare := withoutQualifiers(*text); bare != *text {
			*text, had = bare, true
		}
	}
	for i := range message.Columns {
		remove(&message.Columns[i].Default)
	}
	for i := range message.Checks {
		remove(&message.Checks[i].Expression)
	}
	return had
}

func withoutQualifiers(text string) string {
	if !strings.Contains(text, ".") {
		return text
	}
	tokens, rest := lex.Tokenize(text, sqlparser.ParserOptions{})
	var kept []lex.Token
	for i := 0; i < len(tokens); i++ {
		spaces := tokens[i].Source[:len(tokens[i].Source)-len(strings.TrimLeft(tokens[i].Source, " "))]
		switch {
		case isName(tokens[i]) && i+2 < len(tokens) && tokens[i+1].Kind == '.':
			i++
			tokens[i+1].Source = spaces + tokens[i+1].Source
		case isName(tokens[i]) && i+1 == len(tokens) && strings.HasPrefix(rest, "."): // where a name's first digit stops the scanner
			rest = spaces + withoutQualifiers(rest[1:])
		default:
			kept = append(kept, tokens[i])
		}
	}
	return lex.TextOf(kept) + rest
}

// isName takes a keyword for one too, since Dolt puts no quotes around a table that is called events.
func isName(token lex.Token) bool {
	first, _ := utf8.DecodeRuneInString(token.Value)
	return token.Kind == sqlparser.ID || unicode.IsLetter(first) && token.Is(token.Value)
}

// Mentions reports whether a stored expression reads a column.
func Mentions(text, column string) bool {
	return slices.ContainsFunc(ColumnsIn(text), func(name string) bool { return reflog.SameName(name, column) })
}

// ColumnsIn names the columns that a stored expression reads.
func ColumnsIn(text string) (names []string) {
	if statement, err := limits.Parse("SELECT " + text); err == nil {
		syntax.Inspect(statement, func(node sqlparser.SQLNode) {
			if name, ok := node.(*sqlparser.ColName); ok {
				names = append(names, name.Name.String())
			}
		})
	}
	return names
}
