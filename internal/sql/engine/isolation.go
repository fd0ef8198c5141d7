package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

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
	switch s.current.meant.AST.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.Set, *sqlparser.UnlockTables,
		*sqlparser.Savepoint, *sqlparser.RollbackSavepoint, *sqlparser.ReleaseSavepoint:
		return nil
	}
	tx := s.tx
	follows := s.traits.isolation.followsCommits() || tx.behind
	s.current.firstRead, tx.unread, tx.behind = tx.unread, false, false
	if !follows || !tx.Started() || s.locks != nil {
		return nil
	}
	keep := make([]vcs.Savepoint, len(tx.savepoints))
	for i, point := range tx.savepoints {
		keep[i] = point.state
	}
	return tx.Advance(ctx, keep)
}
