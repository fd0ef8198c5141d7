package syntax

import (
	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine accepts an aggregate or a window function in a column's definition, and can then read no row of the table.
func DefinedAggregates() hook.Correction {
	return hook.Correction{Name: "definedaggregates", Syntax: refuseDefinedAggregates}
}

func refuseDefinedAggregates(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	column, ok := node.(*sqlparser.ColumnDefinition)
	if !ok {
		return node, nil
	}
	return node, sqlparser.Walk(func(part sqlparser.SQLNode) (bool, error) {
		_, concatenates := part.(*sqlparser.GroupConcatExpr)
		if call, ok := part.(*sqlparser.FuncExpr); concatenates || ok && (IsAggregateCall(call) || call.Over != nil) {
			return false, mysql.NewSQLError(mysql.ERInvalidGroupFuncUse, mysql.SSUnknownSQLState,
				"column %s cannot be computed by an aggregate or a window function", column.Name.String())
		}
		return true, nil
	}, column.Type.Default, column.Type.GeneratedExpr)
}
