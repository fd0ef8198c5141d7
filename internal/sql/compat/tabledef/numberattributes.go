package tabledef

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/coerce"
	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine ignores ZEROFILL, UNSIGNED on any type but an integer, and the places of a FLOAT or a DOUBLE.
func NumberAttributes() hook.Correction {
	return hook.Correction{Name: "numberattributes", Syntax: refuseZerofill, Node: declareBounds}
}

func refuseZerofill(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if column, ok := node.(*sqlparser.ColumnDefinition); ok && bool(column.Type.Zerofill) {
		return nil, hook.Unsupported("ZEROFILL is not supported; declare %s UNSIGNED, and pad it with LPAD",
			column.Name.String())
	}
	return node, nil
}

func declareBounds(ctx *sql.Context, node sql.Node) (sql.Node, transform.TreeIdentity, error) {
	eachDeclaredColumn(ctx, node, func(column *sql.Column, declared *sqlparser.ColumnType) {
		if !column.AutoIncrement && (types.IsFloat(column.Type) || types.IsDecimal(column.Type)) {
			column.Extra = string(DeclaredBounds(declared, column.Type))
		}
	})
	return node, transform.SameTree, nil
}

// DeclaredBounds are what a declaration says of a number beyond its type.
func DeclaredBounds(declared *sqlparser.ColumnType, typ sql.Type) coerce.Bounds {
	var digits, places string
	if types.IsFloat(typ) && declared.Scale != nil {
		digits, places = string(declared.Length.Val), string(declared.Scale.Val)
	}
	return coerce.NewBounds(digits, places, bool(declared.Unsigned) && (types.IsFloat(typ) || types.IsDecimal(typ)))
}

// eachDeclaredColumn goes back to the statement for the columns that a node defines, since the plan has lost some of
// what was declared.
func eachDeclaredColumn(ctx *sql.Context, node sql.Node, visit func(*sql.Column, *sqlparser.ColumnType)) {
	var columns sql.Schema
	switch n := node.(type) {
	case *plan.CreateTable:
		columns = n.PkSchema().Schema
	case *plan.AddColumn:
		columns = sql.Schema{n.Column()}
	case *plan.ModifyColumn:
		columns = sql.Schema{n.NewColumn()}
	}
	session, known := ctx.Session.(hook.Session)
	if columns == nil || !known {
		return
	}
	syntax.EachSyntaxNode(session.Statement(), func(declared *sqlparser.ColumnDefinition) {
		if i := columns.IndexOfColName(declared.Name.String()); i >= 0 {
			visit(columns[i], &declared.Type)
		}
	})
}
