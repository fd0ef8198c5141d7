package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// Inspect visits every node of a statement, including those that the parser's own walk passes over.
func Inspect(statement sqlparser.Statement, visit func(sqlparser.SQLNode)) {
	_ = rewriteSyntax(&statement, func(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
		visit(node)
		return node, nil
	})
}
