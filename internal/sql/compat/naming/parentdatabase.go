package naming

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/hook"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// The engine looks for a foreign key's parent in the current database, and MySQL in that of the child.
func ParentDatabase() hook.Correction {
	return hook.Correction{Name: "parentdatabase", Syntax: qualifyParents}
}

func qualifyParents(node sqlparser.SQLNode) (sqlparser.SQLNode, error) {
	var child sqlparser.TableName
	switch n := node.(type) {
	case *sqlparser.AlterTable:
		child = n.Table
	case *sqlparser.DDL:
		child = n.Table
	}
	if !child.DbQualifier.IsEmpty() {
		syntax.WalkSyntax(node, func(part sqlparser.SQLNode) bool {
			if key, ok := part.(*sqlparser.ForeignKeyDefinition); ok && key.ReferencedTable.DbQualifier.IsEmpty() {
				key.ReferencedTable.DbQualifier = child.DbQualifier
			}
			return true
		})
	}
	return node, nil
}
