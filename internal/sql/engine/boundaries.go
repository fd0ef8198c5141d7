package engine

import (
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// boundaries is the part of a session that begins and ends its transactions.
type boundaries struct{ *Session }

// crossBoundary begins and ends transactions as a statement demands, before the engine runs it. The kind of statement
// alone decides. go-mysql-server's own wishes are ignored: it takes reading a view for DDL, and knows no AND CHAIN.
func (s boundaries) crossBoundary(ctx *sql.Context, statement Statement) error {
	switch ast := statement.AST.(type) {
	case *sqlparser.Begin:
		return s.startTransaction(ctx, ast.TransactionCharacteristic, statement.snapshot)
	case *sqlparser.Commit:
		return s.completeTransaction(statement, func() error { return s.commitEarlierWork(ctx) })
	case *sqlparser.Rollback:
		return s.completeTransaction(statement, s.rollBack)
	case *sqlparser.UnlockTables:
		return s.unlockEverything(ctx)
	case *sqlparser.LockTables:
		return s.unlockTables(ctx)
	case *sqlparser.Flush:
		if ast.Option.ReadLock && s.locks.areOfTables() {
			return errTablesLocked
		}
	}
	if !commitsImplicitly(statement.AST) || s.locks.onlyRead() { // which has nothing to commit, and keeps its snapshot
		return nil
	}
	if err := s.commitImplicitly(ctx); err != nil {
		return err
	}
	if flush, ok := statement.AST.(*sqlparser.Flush); ok && flush.Option.ReadLock && s.locks == nil {
		return s.lockEverything(ctx)
	}
	return nil
}

// isOnlyBoundary picks the statements of which crossBoundary does all. Nothing may fail one after that, or its client
// would be wrong about whether a transaction is open.
func isOnlyBoundary(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.Begin, *sqlparser.Commit, *sqlparser.Rollback, *sqlparser.UnlockTables:
		return true
	case *sqlparser.Flush:
		return ast.Option.ReadLock
	}
	return false
}

// acknowledge gives the result of a statement that the engine does not run.
func (s *Session) acknowledge(ctx *sql.Context, consume Consumer) error {
	s.ClearWarnings()
	s.GetLastQueryInfo().RowCount.Store(0)
	return consume(ctx, nil, sql.RowsToRowIter())
}

func (s boundaries) rollBack() error {
	s.restart()
	s.current.concluded = true
	return nil
}

// runsAside picks the statements that look at definitions without being part of a transaction. They must neither fix
// its position nor move it, so they use the client's only if that has a position that would stay anyway.
func (s *Session) runsAside() bool {
	switch s.current.meant.AST.(type) {
	case *sqlparser.Show, *sqlparser.Use:
		if !s.current.previews {
			return !s.tx.active()
		}
	case *sqlparser.Prepare:
	default:
		if !s.current.previews {
			return false
		}
	}
	return !s.tx.Started() || s.followsCommits()
}

// stepAside gives the statement a transaction of its own, until back is called.
func (s *Session) stepAside() (back func()) {
	clients := s.tx
	s.begin()
	s.current.incidental = true
	return func() {
		s.endTransaction()
		s.tx, s.current.incidental = clients, false
		s.keepTransaction()
	}
}

// commitsImplicitly picks the statements that commit the open transaction, and then are one of their own.
func commitsImplicitly(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case *sqlparser.DDL:
		return !ast.Temporary
	case *sqlparser.AlterTable, *sqlparser.DBDDL, *sqlparser.Analyze, *sqlparser.Flush:
		return true
	}
	return false
}

func (s boundaries) commitImplicitly(ctx *sql.Context) error {
	err := s.commitEarlierWork(ctx)
	s.traits = s.settings.traits
	return err
}

// startTransaction commits the transaction before, and fixes the position of the new one at once.
func (s boundaries) startTransaction(ctx *sql.Context, access string, snapshot bool) error {
	if s.tx.active() || s.locks != nil {
		inherited := s.traits // as in MySQL
		if err := s.unlockTables(ctx); err != nil {
			return err
		}
		s.traits = inherited
	}
	if snapshot && !s.traits.isolation.followsCommits() {
		if err := s.openSnapshot(ctx); err != nil {
			return err
		}
	} else if !s.tx.ReadEarly(ctx, repo.ForTransaction) {
		if _, err := s.tx.View(ctx); err != nil {
			return err
		}
	}
	s.notePassedLock()
	if access != "" {
		s.traits.readOnly = access == sqlparser.TxReadOnly
	}
	s.tx.explicit, s.tx.unread, s.tx.unqueried, s.current.commit = true, !snapshot, !snapshot, false
	return nil
}

// completeTransaction runs the end of a COMMIT or ROLLBACK, and then its AND CHAIN or RELEASE.
func (s boundaries) completeTransaction(statement Statement, end func() error) error {
	chains := statement.chain.or(s.settings.completion == "CHAIN")
	releases := statement.release.or(s.settings.completion == "RELEASE")
	if s.locks.onlyRead() && !chains && !releases {
		return nil
	}
	ended := s.traits
	err := end()
	s.traits = s.settings.traits
	if err != nil {
		return err
	}
	s.released = releases
	if chains {
		s.dropLocks()
		s.traits, s.tx.explicit, s.current.commit = ended, true, false
	}
	return nil
}

// Released reports that a COMMIT or ROLLBACK has asked for the connection to be closed.
func (s *Session) Released() bool { return s.released }

// StartTransaction implements sql.TransactionSession, by doing nothing: see crossBoundary.
func (s *Session) StartTransaction(*sql.Context, sql.TransactionCharacteristic) (sql.Transaction, error) {
	return s.tx, nil
}

// CommitTransaction implements sql.TransactionSession, by doing nothing.
func (s *Session) CommitTransaction(*sql.Context, sql.Transaction) error { return nil }

// Rollback implements sql.TransactionSession, by doing nothing.
func (s *Session) Rollback(*sql.Context, sql.Transaction) error { return nil }

// SetTransaction implements sql.Session, by doing nothing.
func (s *Session) SetTransaction(sql.Transaction) {}
