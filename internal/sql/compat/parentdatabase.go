package compat

import "github.com/dolthub/vitess/go/vt/sqlparser"

// The engine looks for a foreign key's parent in the current database, and MySQL in that of the child.
func init() { register(Correction{Name: "parentdatabase", Syntax: qualifyParents}) }

func qualifyParents(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var child sqlparser.TableName
	switch n := node.(type) {
	case *sqlparser.AlterTable:
		child = n.Table
	case *sqlparser.DDL:
		child = n.Table
	}
	if !child.DbQualifier.IsEmpty() {
		walkSyntax(node, func(part sqlparser.SQLNode) bool {
			if key, ok := part.(*sqlparser.ForeignKeyDefinition); ok && key.ReferencedTable.DbQualifier.IsEmpty() {
				key.ReferencedTable.DbQualifier = child.DbQualifier
			}
			return true
		})
	}
	return node, nil
}
