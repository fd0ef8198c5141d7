package naming

import (
	"cmp"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// IsDotted picks a name that the engine can miss. It lowers İ to i, and then does not pair the two.
func IsDotted(name string) bool { return strings.Contains(name, "İ") }

// DropDottedDatabases takes such a database off the names of columns until restore is called, wherever the statement has
// no other table of the same name.
func DropDottedDatabases(statement sqlparser.Statement, current string) (restore func()) {
	r := &columnResolver{}
	syntax.EachSyntaxNode(statement, func(column *sqlparser.ColName) {
		if IsDotted(column.Qualifier.DbQualifier.String()) && !hasNamesakeElsewhere(statement, column.Qualifier, current) {
			change(r, &column.Qualifier.DbQualifier, sqlparser.TableIdent{})
		}
	})
	return r.restore
}

func hasNamesakeElsewhere(statement sqlparser.Statement, wanted sqlparser.TableName, current string) (found bool) {
	note := func(alias sqlparser.TableIdent, table sqlparser.TableName) {
		found = found || reflog.SameName(cmp.Or(alias.String(), table.Name.String()), wanted.Name.String()) &&
			(table.IsEmpty() || cmp.Or(table.DbQualifier.String(), current) != wanted.DbQualifier.String())
	}
	if insert, ok := statement.(*sqlparser.Insert); ok {
		note(sqlparser.TableIdent{}, insert.Table)
	}
	syntax.EachSyntaxNode(statement, func(source *sqlparser.AliasedTableExpr) {
		table, _ := source.Expr.(sqlparser.TableName)
		note(source.As, table)
	})
	return found
}

// ExplainDotted replaces the engine's error for a column that exists, but that it has missed for an İ.
func ExplainDotted(statement sqlparser.Statement, err error) error {
	missed := false
	switch {
	case statement == nil:
	case sql.ErrColumnNotFound.Is(err), sql.ErrTableColumnNotFound.Is(err):
		names := func(name sqlparser.ColIdent) bool {
			return strings.Contains(strings.ToLower(err.Error()), `column "`+name.Lowered()+`"`)
		}
		syntax.EachSyntaxNode(statement, func(result *sqlparser.AliasedExpr) {
			missed = missed || IsDotted(result.As.String()) && names(result.As)
		})
		syntax.EachSyntaxNode(statement, func(column *sqlparser.ColName) {
			database := column.Qualifier.DbQualifier.String()
			missed = missed || IsDotted(database) && names(column.Name) && hasNamesakeElsewhere(statement, column.Qualifier, database)
		})
	}
	if missed {
		return hook.Unsupported("this statement cannot refer to a column by an alias or a database whose name has an İ; " +
			"give the column or its table another alias")
	}
	return err
}
