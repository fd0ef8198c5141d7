package syntax

import "github.com/dolthub/vitess/go/vt/sqlparser"

// SelectOf is the query whose one value is that of an expression.
func SelectOf(e sqlparser.Expr) *sqlparser.Select {
	return &sqlparser.Select{SelectExprs: sqlparser.SelectExprs{&sqlparser.AliasedExpr{Expr: e}}}
}
