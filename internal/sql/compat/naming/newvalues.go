package naming

import (
	"cmp"
	"slices"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/compat/scalar"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// ResolveNewValues lets the values of an INSERT read the columns of their own row, which the engine does not know there.
// It changes the statement until restore is called. schemaOf gives nil for a table that it does not find.
func ResolveNewValues(statement sqlparser.Statement, schemaOf func(sqlparser.TableName) sql.Schema) (restore func()) {
	insert, inserts := statement.(*sqlparser.Insert)
	if !inserts {
		return func() {}
	}
	written, listed := insert.Rows.(*sqlparser.AliasedValues)
	if !listed || len(namesIn(written.Values)) == 0 {
		return func() {}
	}
	schema, restated := schemaOf(insert.Table), syntax.CopySyntax(written)
	names := namesIn(restated.Values)
	_ = syntax.RewriteSyntax(&restated, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		if name, ok := node.(*sqlparser.ColName); ok && names[name] {
			if i := slices.IndexFunc(schema, func(column *sql.Column) bool { return namesColumn(name, column) }); i >= 0 {
				return sqlparser.InjectedExpr{Expression: scalar.NewValue{Column: schema[i]}}, nil
			}
		}
		return node, nil
	}) // it fails where only a name may stand, and then the engine refuses that
	insert.Rows = restated
	return func() { insert.Rows = written }
}

// namesIn finds those of columns, outside subqueries.
func namesIn(rows sqlparser.Values) map[*sqlparser.ColName]bool {
	names := make(map[*sqlparser.ColName]bool)
	visit := func(node sqlparser.SQLNode) bool {
		switch n := node.(type) {
		case *sqlparser.SQLVal, *sqlparser.Subquery:
			return false
		case *sqlparser.ColName:
			if !syntax.IsVariable(n) && n.StoredProcVal == nil {
				names[n] = true
			}
		}
		return true
	}
	for _, row := range rows {
		for _, value := range row {
			syntax.WalkWhole(value, visit)
		}
	}
	return names
}

func namesColumn(name *sqlparser.ColName, column *sql.Column) bool {
	return reflog.SameName(name.Name.String(), column.Name) &&
		reflog.SameName(cmp.Or(name.Qualifier.Name.String(), column.Source), column.Source) &&
		reflog.SameName(cmp.Or(name.Qualifier.DbQualifier.String(), column.DatabaseSource), column.DatabaseSource)
}
