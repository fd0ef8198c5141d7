package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine makes a TIME(6) of every TIME column, and refuses any other precision.
func WholeTime() hook.Correction {
	return hook.Correction{Name: "wholetime", Syntax: hidePrecision, Node: declareWholeTimes}
}

// hidePrecision moves a lower precision to the type's scale, at which the engine does not look.
func hidePrecision(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && column.Type.Length != nil {
		if coerce.IsRoundedTime(coerce.DeclaredTime(&column.Type)) && column.Type.Scale == nil {
			column.Type.Length, column.Type.Scale = nil, column.Type.Length
		}
	}
	return node, nil
}

func declareWholeTimes(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	if show, ok := node.(*plan.ShowCreateTable); ok {
		for _, column := range show.TargetSchema() {
			column.Default = coerce.QuotedDefault(column.Default)
		}
	}
	eachDeclaredColumn(ctx, node, func(column *sql.Column, declared *sqlparser.ColumnType) {
		if typ := coerce.DeclaredTime(declared); typ != nil {
			column.Type = typ
		}
	})
	return node, transform.SameTree, nil
}
