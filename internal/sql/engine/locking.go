package engine

import (
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// readMode says how the transaction must protect what the statement reads.
// A locking clause covers all the tables of its statement. A query that is a whole transaction needs no protection.
// Under SERIALIZABLE an UPDATE or a DELETE locks what it scans, even if it matches no row.
func (s executor) readMode() table.ReadMode {
	ast := s.current.meant.AST
	if _, query := ast.(sqlparser.SelectStatement); ast == nil || query && !s.spansStatements() {
		return table.SnapshotReads
	}
	_, _, isEdit := editClauses(ast)
	_, isInsert := ast.(*sqlparser.Insert)
	_, isLoad := ast.(*sqlparser.Load)
	writes := writesTables(ast)
	selects := writes && s.current.meant.scanned == nil && selectsOrJoins(ast)
	switch {
	case isEdit && s.traits.isolation == serializable && s.spansStatements(),
		(selects || !writes) && syntax.HasLockingRead(ast): // which spares a long INSERT a second walk
		return table.LockingReads
	case s.endsWithStatement() && (selects || isEdit || isInsert || isLoad):
		// All but a load run again after a clash, so the client never sees one.
		return table.WritersReads
	case selects && !s.traits.isolation.followsCommits():
		// A clash fails the transaction where MySQL would wait, so a mere scan for the rows to change is left out.
		return table.WritersReads
	}
	return table.SnapshotReads
}

// writesTables picks the statements that may change rows or definitions.
func writesTables(ast sqlparser.Statement) bool {
	_, isLoad := ast.(*sqlparser.Load)
	return isLoad || isRepeatable(ast)
}

// isCreate reports whether the statement may store what it learns from the definitions of other tables and views.
func (st *statementState) isCreate() bool {
	ddl, isDDL := st.meant.AST.(*sqlparser.DDL)
	return isDDL && ddl.Action == sqlparser.CreateStr && !st.previews
}

// selectsOrJoins reports whether a write depends on other rows than those that it changes.
func selectsOrJoins(ast sqlparser.Statement) (found bool) {
	switch ast := ast.(type) {
	case *sqlparser.Update:
		found = len(ast.TableExprs) > 1
	case *sqlparser.Delete:
		found = len(ast.TableExprs) > 1
	}
	syntax.Inspect(ast, func(node sqlparser.SQLNode) {
		switch node.(type) {
		case *sqlparser.Select, *sqlparser.JoinTableExpr:
			found = true
		}
	})
	return found
}
