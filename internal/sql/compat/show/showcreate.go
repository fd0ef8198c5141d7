package show

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A dump is what SHOW CREATE TABLE prints. The engine prints the default of an ENUM or a SET as a number, the year 0
// as a text that means 2000, empty bytes as no literal at all, and an index's comment without escapes. It puts the NOT
// NULL of a generated column where MySQL refuses it. And it reads '0000', as MySQL prints that year, as 2000.
func Create() hook.Correction {
	return hook.Correction{Name: "showcreate", Syntax: readZeroYear}
}

type TableFormatter struct{ sql.SchemaFormatter }

func (f TableFormatter) GenerateCreateTableColumnDefinition(
	column *sql.Column, value, onUpdate string, collation sql.CollationID,
) string {
	start := f.QuoteIdentifier(column.Name) + " " + column.Type.String()
	return strings.Replace(f.columnDefinition(column, value, onUpdate, collation), start,
		start+string(coerce.BoundsOf(column)), 1)
}

func (f TableFormatter) columnDefinition(column *sql.Column, value, onUpdate string, collation sql.CollationID) string {
	switch {
	case column.Generated != nil && !column.Nullable:
		bare := *column
		bare.Nullable, bare.Comment = true, ""
		text := f.SchemaFormatter.GenerateCreateTableColumnDefinition(&bare, value, onUpdate, collation) + " NOT NULL"
		if column.Comment != "" {
			text += " COMMENT " + quoted(column.Comment)
		}
		return text
	case value == "0x":
		value = "''"
	case value == "'0'" && types.IsYear(column.Type):
		value = "0"
	case strings.HasPrefix(value, "'") && coerce.IsMember(column.Type):
		// The engine has evaluated it once already, and a member always has a text.
		ctx := sql.NewEmptyContext()
		member, _ := column.Default.Eval(ctx, nil)
		text, _ := coerce.Text(ctx, member, column.Type)
		value = quoted(text)
	}
	return f.SchemaFormatter.GenerateCreateTableColumnDefinition(column, value, onUpdate, collation)
}

func (f TableFormatter) GenerateCreateTableIndexDefinition(
	unique, spatial, fullText, vector bool, name string, columns []string, comment string,
) (string, bool) {
	return f.SchemaFormatter.GenerateCreateTableIndexDefinition(unique, spatial, fullText, vector, name, columns,
		sql.EscapeSpecialCharactersInComment(comment))
}

func quoted(text string) string { return "'" + sql.EscapeSpecialCharactersInComment(text) + "'" }

func readZeroYear(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && strings.EqualFold(column.Type.Type, "year") {
		if value, ok := column.Type.Default.(*sqlparser.SQLVal); ok && string(value.Val) == "0000" {
			column.Type.Default = syntax.Integer(0)
		}
	}
	return node, nil
}
