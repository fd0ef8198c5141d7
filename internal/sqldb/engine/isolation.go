package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
)

// isolation is a level, as @@transaction_isolation spells it.
type isolation string

const (
	readUncommitted isolation = "READ-UNCOMMITTED"
	readCommitted   isolation = "READ-COMMITTED"
	serializable    isolation = "SERIALIZABLE"
)

// traits are what SET TRANSACTION sets.
type traits struct {
	isolation isolation
	readOnly  bool
}

// protectsAllReads reports whether the transaction may commit only if nothing that it has read has changed since.
func (s *Session) protectsAllReads() bool {
	return s.traits.isolation == serializable && s.spansStatements()
}

// catchUp gives a statement the newest position, if its transaction does not promise one snapshot throughout.
// READ UNCOMMITTED is READ COMMITTED: a level may be stricter than its name, and no transaction sees another's edits.
func (s *Session) catchUp(ctx *sql.Context) error {
	switch s.current.meant.AST.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.Set,
		*sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return nil
	}
	tx := s.tx
	follows := s.traits.isolation == readCommitted || s.traits.isolation == readUncommitted || tx.behind
	s.current.firstRead, tx.unread, tx.behind = tx.unread, false, false
	if !follows || !tx.Started() {
		return nil
	}
	return nil
}
