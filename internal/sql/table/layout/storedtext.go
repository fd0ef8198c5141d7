package layout

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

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

// Mentions reports whether a stored expression reads a column.
func Mentions(text, column string) (found bool) {
	statement, _ := limits.Parse("SELECT " + text)
	_ = sqlparser.Walk(func(node sqlparser.SQLNode) (bool, error) {
		name, ok := node.(*sqlparser.ColName)
		found = found || ok && name.Name.EqualString(column)
		return true, nil
	}, statement) // it fails only if the visit does
	return found
}
