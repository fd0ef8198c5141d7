package compat

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
)

// The engine makes a TIME(6) of every TIME column, and refuses TIME(0).
func init() {
	register(Correction{Name: "wholetime", Syntax: dropZeroPrecision, Node: declareWholeTimes})
}

func dropZeroPrecision(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	column, ok := node.(*sqlparser.ColumnDefinition)
	if ok && strings.EqualFold(column.Type.Type, "time") && column.Type.Length != nil &&
		string(column.Type.Length.Val) == "0" {
		column.Type.Length = nil
	}
	return node, nil
}

// declareWholeTimes goes back to the statement, since the plan has lost what was declared.
func declareWholeTimes(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	var columns sql.Schema
	switch n := node.(type) {
	case *plan.CreateTable:
		columns = n.PkSchema().Schema
	case *plan.ShowCreateTable:
		for _, column := range n.TargetSchema() {
			column.Default = coerce.QuotedDefault(column.Default)
		}
	case *plan.AddColumn:
		columns = sql.Schema{n.Column()}
	case *plan.ModifyColumn:
		columns = sql.Schema{n.NewColumn()}
	}
	session, known := ctx.Session.(Session)
	if columns == nil || !known {
		return node, transform.SameTree, nil
	}
	eachSyntaxNode(session.Statement(), func(declared *sqlparser.ColumnDefinition) {
		i := columns.IndexOfColName(declared.Name.String())
		if i >= 0 && strings.EqualFold(declared.Type.Type, "time") && declared.Type.Length == nil {
			columns[i].Type = coerce.WholeTime
		}
	})
	return node, transform.SameTree, nil
}
