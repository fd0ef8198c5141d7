package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/naming"
)

// restate applies the corrections of a statement that need the catalog, until restore is called.
func (s executor) restate(ctx *sql.Context, statement Statement, bindings Bindings) (restore func(), _ error) {
	statement = s.prepared.meant(statement)
	unpin, err := s.pinRevisions(ctx, statement, bindings)
	if err != nil || statement.AST == nil {
		return unpin, err
	}
	var raise func()
	s.current.lowered, raise = naming.LowerAliases(statement.AST)
	unshare, err := naming.ResolveNames(statement.AST, s.columnNames(ctx, bindings))
	unresolve := naming.ResolveNewValues(statement.AST, func(name sqlparser.TableName) sql.Schema {
		if t, _ := s.tableNamed(ctx, name); t != nil { // the engine reports a table that it cannot find or read
			return t.Schema(ctx)
		}
		return nil
	})
	requalify := func() {}
	if naming.IsDotted(statement.Text) || naming.IsDotted(s.GetCurrentDatabase()) {
		requalify = naming.DropDottedDatabases(statement.AST, s.GetCurrentDatabase())
	}
	return func() { requalify(); unresolve(); unshare(); raise(); unpin() }, err
}

// columnNames plans each table once for a query, however many views name it.
func (s executor) columnNames(ctx *sql.Context, bindings Bindings) naming.ColumnNames {
	return func(table sqlparser.TableExpr) (names []string, _ error) {
		key := s.GetCurrentDatabase() + " " + sqlparser.String(table)
		if known, found := s.current.columnNames[key]; found {
			return known, nil
		}
		builder := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil)
		if len(bindings) > 0 {
			builder.SetBindings(bindings)
		}
		all := sqlparser.SelectExprs{&sqlparser.StarExpr{}}
		node, _, err := builder.BindOnly(
			&sqlparser.Select{SelectExprs: all, From: sqlparser.TableExprs{table}},
			"",
			nil,
		)
		if err != nil {
			return nil, err
		}
		for _, column := range node.Schema(ctx) {
			names = append(names, column.Name)
		}
		if s.current.columnNames == nil {
			s.current.columnNames = make(map[string][]string)
		}
		s.current.columnNames[key] = names
		return names, nil
	}
}
