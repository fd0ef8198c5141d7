package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// isolation is a level, as @@transaction_isolation spells it.
type isolation string

const (
	readUncommitted isolation = "READ-UNCOMMITTED"
	readCommitted   isolation = "READ-COMMITTED"
	serializable    isolation = "SERIALIZABLE"
)

// followsCommits picks the levels at which each statement takes a new position.
func (i isolation) followsCommits() bool { return i == readCommitted || i == readUncommitted }

// traits are what SET TRANSACTION sets.
type traits struct {
	isolation isolation
	readOnly  bool
}

// isolate applies the isolation level before a statement. Below REPEATABLE READ, that gives it the newest position.
// READ UNCOMMITTED is READ COMMITTED: a level may be stricter than its name, and no transaction sees another's edits.
func (s *Session) isolate(ctx *sql.Context) error {
	if s.traits.isolation == serializable {
		s.tx.Serializable()
	}
	if !s.tx.Started() || !s.followsCommits() || !usesPosition(s.current.meant.AST) {
		return nil
	}
	tx := s.tx
	keep := make([]vcs.Savepoint, len(tx.savepoints))
	for i, point := range tx.savepoints {
		keep[i] = point.state
	}
	err := tx.Advance(ctx, keep)
	tx.behind, s.current.interrupted = tx.behind && err != nil, err != nil
	return err
}

// followsCommits reports whether the next statement takes a new position.
func (s *Session) followsCommits() bool {
	return s.locks == nil && (s.traits.isolation.followsCommits() || s.tx.behind)
}

// noteRead follows a statement after which the transaction goes on.
func (s *Session) noteRead() {
	tx, ast := s.tx, s.current.meant.AST
	if tx.unqueried && !s.current.previews && fixesPosition(ast) {
		if tx.unread = false; s.current.queries() {
			tx.noteQuery()
		}
	}
	tx.behind = tx.behind && tx.Started()
}

func (t *transaction) noteQuery() { t.unqueried, t.behind = false, false }

// queries leaves out the statements that read only to write or to go elsewhere. A stored procedure notes its own queries.
func (st *statementState) queries() bool {
	if st.meant.AST == nil { // the fast path also deals with variables
		return st.namesTable || st.showsPosition
	}
	return !st.isCall() && !writesTables(st.meant.AST)
}

// usesPosition picks the statements that are held to the transaction's level, minimum position and table locks.
func usesPosition(ast sqlparser.Statement) bool {
	switch ast.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.UnlockTables,
		*sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return false
	case *sqlparser.Set: // which must be able to lower the minimum again
		return readsData(ast)
	}
	return true
}

// readsData reports whether a statement may see rows, refs or the position. A fast lookup has no syntax tree, and does.
func readsData(ast sqlparser.Statement) bool {
	return readsTablesOr(ast, func(f function) bool { return !f.onLocks })
}

// fixesPosition picks those of such statements whose answer could be another at a later position.
func fixesPosition(ast sqlparser.Statement) bool {
	return readsTablesOr(ast, func(f function) bool { return !f.onLocks && !f.timeless })
}

func readsTablesOr(ast sqlparser.Statement, counts func(function) bool) (reads bool) {
	switch ast.(type) {
	case *sqlparser.Use, *sqlparser.Prepare, *sqlparser.Deallocate:
		return false
	case *sqlparser.Set, *sqlparser.Show, sqlparser.SelectStatement:
	default:
		return usesPosition(ast)
	}
	syntax.Inspect(ast, func(node sqlparser.SQLNode) {
		switch node := node.(type) {
		case *sqlparser.TableFuncExpr:
			reads = true
		case *sqlparser.AliasedTableExpr:
			_, named := node.Expr.(sqlparser.TableName) // the parser drops FROM DUAL
			reads = reads || named
		case *sqlparser.FuncExpr:
			f, ours := ownFunctions[node.Name.Lowered()]
			reads = reads || ours && counts(f)
		}
	})
	return reads
}
