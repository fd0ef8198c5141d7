package naming

import (
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// ReadAtHome makes a statement of a view or a procedure read home, the database or revision in which it was found,
// wherever it names no database, or its own without a revision.
func ReadAtHome(statement sqlparser.Statement, home string) {
	database, _, _ := strings.Cut(home, "/")
	move := func(name sqlparser.TableName, bare bool) sqlparser.TableName {
		if bare || reflog.SameName(name.DbQualifier.String(), database) {
			name.DbQualifier = sqlparser.NewTableIdent(home)
		}
		return name
	}
	_, stored := bindWiths(statement)
	for _, table := range stored {
		table.Expr = move(table.Expr.(sqlparser.TableName), isBareTable(table))
	}
	syntax.WalkSyntax(statement, func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.ColName:
			n.Qualifier = move(n.Qualifier, false)
		case *sqlparser.StarExpr:
			n.TableName = move(n.TableName, false)
		}
		return true
	})
}

// NamesBareTable reports whether a statement reads a table or a view of the current database without naming that.
func NamesBareTable(statement sqlparser.Statement) bool {
	_, stored := bindWiths(statement)
	return slices.ContainsFunc(stored, isBareTable)
}

// PresentTables names the tables and views that a statement reads without AS OF, with their databases.
func PresentTables(statement sqlparser.Statement, home string) (names []sqlparser.TableName) {
	statement = syntax.CopySyntax(statement)
	ReadAtHome(statement, home)
	_, stored := bindWiths(statement)
	for _, table := range stored {
		if name := table.Expr.(sqlparser.TableName); table.AsOf == nil && !name.DbQualifier.IsEmpty() {
			names = append(names, name)
		}
	}
	return names
}

func isBareTable(table *sqlparser.AliasedTableExpr) bool {
	name := table.Expr.(sqlparser.TableName)
	return name.DbQualifier.IsEmpty() && !strings.EqualFold(name.Name.String(), "dual")
}
