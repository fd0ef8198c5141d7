package compat

import (
	"strings"

	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// The engine reads a common table expression in place of a table of the same name, even one named with its database.
func init() { register(Correction{Name: "hiddentables", Syntax: refuseHiddenTables}) }

func refuseHiddenTables(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var with *sqlparser.With
	switch node := node.(type) {
	case *sqlparser.Select:
		with = node.With
	case *sqlparser.SetOp:
		with = node.With
	case *sqlparser.Insert:
		with = node.With
	case *sqlparser.Update:
		with = node.With
	case *sqlparser.Delete:
		with = node.With
	}
	if with == nil {
		return node, nil
	}
	for i, common := range with.Ctes {
		name := common.As.String()
		hidden := countQualified(node.(sqlparser.Statement), name)
		// The name is not yet in force in the earlier expressions, nor in its own unless that is recursive.
		for j, earlier := range with.Ctes[:i+1] {
			if body, ok := earlier.Expr.(*sqlparser.Subquery); ok && (j < i || !with.Recursive) {
				hidden -= countQualified(body.Select, name)
			}
		}
		if hidden > 0 {
			return nil, Unsupported("WITH %s hides a table of that name; call it something else", name)
		}
	}
	return node, nil
}

// countQualified counts the uses of a table that name its database.
func countQualified(statement sqlparser.Statement, table string) (count int) {
	Inspect(statement, func(node sqlparser.SQLNode) {
		if source, ok := node.(*sqlparser.AliasedTableExpr); ok {
			name, _ := source.Expr.(sqlparser.TableName)
			if !name.DbQualifier.IsEmpty() && strings.EqualFold(name.Name.String(), table) {
				count++
			}
		}
	})
	return count
}
