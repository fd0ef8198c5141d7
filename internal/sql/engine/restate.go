package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/planbuilder"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat"
)

// restate applies the corrections of a statement that need the catalog, until restore is called.
func (s executor) restate(ctx *sql.Context, statement Statement, bindings Bindings) (restore func(), _ error) {
	unpin, err := s.pinRevisions(ctx, statement, bindings)
	if _, executes := statement.AST.(*sqlparser.Execute); executes {
		statement = s.current.meant
	}
	if err != nil || statement.AST == nil {
		return unpin, err
	}
	unshare, err := compat.ResolveNames(statement.AST, func(table sqlparser.TableExpr) ([]string, error) {
		return s.columnNames(ctx, table, bindings)
	})
	return func() { unshare(); unpin() }, err
}

func (s executor) columnNames(ctx *sql.Context, table sqlparser.TableExpr, bindings Bindings) ([]string, error) {
	builder := planbuilder.New(ctx, s.engine.gms.Analyzer.Catalog, nil)
	if len(bindings) > 0 {
		builder.SetBindings(bindings)
	}
	all := &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}}, From: sqlparser.TableExprs{table}}
	node, _, err := builder.BindOnly(all, "", nil)
	if err != nil {
		return nil, err
	}
	var names []string
	for _, column := range node.Schema(ctx) {
		names = append(names, column.Name)
	}
	return names, nil
}
