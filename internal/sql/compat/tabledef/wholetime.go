package tabledef

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

// The engine makes a TIME(6) of every TIME column, and refuses TIME(0).
func WholeTime() hook.Correction {
	return hook.Correction{Name: "wholetime", Syntax: dropZeroPrecision, Node: declareWholeTimes}
}

func dropZeroPrecision(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	column, ok := node.(*sqlparser.ColumnDefinition)
	if ok && strings.EqualFold(column.Type.Type, "time") && column.Type.Length != nil &&
		string(column.Type.Length.Val) == "0" {
		column.Type.Length = nil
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
		if strings.EqualFold(declared.Type, "time") && declared.Length == nil {
			column.Type = coerce.WholeTime
		}
	})
	return node, transform.SameTree, nil
}
