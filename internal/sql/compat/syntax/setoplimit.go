package syntax

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
)

func SetOpLimit() hook.Correction {
	return hook.Correction{Name: "setoplimit", Syntax: keepInnerLimit}
}

func keepInnerLimit(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	if op, ok := node.(*sqlparser.SetOp); ok {
		op.Left = keepLimit(op.Left)
	}
	return node, nil
}

// keepLimit makes a derived table of (a UNION b LIMIT n). The planner would move its LIMIT to a set operation around
// it.
func keepLimit(query sqlparser.SelectStatement) sqlparser.SelectStatement {
	inner := WithoutSelectParentheses(query)
	op, ok := inner.(*sqlparser.SetOp)
	if !ok {
		return query
	} else if op.Limit == nil {
		op.OrderBy = nil // which has no effect, but would conflict with the outer one
		return query
	}
	return &sqlparser.Select{
		SelectExprs: sqlparser.SelectExprs{&sqlparser.StarExpr{}},
		From: sqlparser.TableExprs{
			&sqlparser.AliasedTableExpr{
				Expr: &sqlparser.Subquery{Select: inner}, As: sqlparser.NewTableIdent("limited"),
			},
		},
	}
}
