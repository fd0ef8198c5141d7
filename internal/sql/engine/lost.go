package engine

import (
	"errors"
	"slices"
	"strings"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/repo"
)

// Error 1213 is the only one by which a client knows that its transaction is gone. A client that has not had it would
// go on with the second half of its work, so a transaction that ends in any other way leaves a lostTransaction behind.

// lostTransaction stands in for a transaction that was dropped, until its client knows.
type lostTransaction struct {
	cause error
	stage lossStage
}

type lossStage uint8

const (
	// unreported: the client has had no error yet. The next statement but a setting gets 1213, which ends the matter.
	unreported lossStage = iota
	// awaitsRollback: a statement has failed with another error. Each later one gets 1213, until the client ends the
	// transaction.
	awaitsRollback
	// refusesCommit: the client meant to end the transaction, so it may begin another, as a pool would have it do. Only
	// a second try of the commit is refused.
	refusesCommit
	// refusesWrites: the client has had 1213 for a clash before it meant to end the transaction. What it does to clean
	// up, such as freeing a lock row, belongs to that transaction, so autocommit is off until it ends it or begins anew.
	refusesWrites
)

// rolledBackError is an error of any number that has also ended the transaction.
type rolledBackError struct{ cause error }

func (e rolledBackError) Error() string { return e.cause.Error() }
func (e rolledBackError) Unwrap() error { return e.cause }

// loseTransaction drops the transaction between two statements.
func (s *Session) loseTransaction(cause error) {
	open := s.tx.open()
	s.endTransaction()
	if open {
		s.lost = &lostTransaction{cause, unreported}
	}
}

// noteLoss follows a statement whose failure has dropped the client's transaction, and returns the error to give.
func (s *Session) noteLoss(err error) error {
	_, commits := s.current.meant.AST.(*sqlparser.Commit)
	switch {
	case s.current.previews: // a driver may swallow the error, and send the statement as text
		s.lost = &lostTransaction{err, unreported}
	case errors.Is(err, repo.ErrUnknownOutcome):
		s.lost = &lostTransaction{err, refusesCommit}
		return err
	case reportsRollback(err):
		if s.current.interrupted && !commits && s.settings.autocommit {
			s.lost = &lostTransaction{err, refusesWrites}
		}
		return err
	case commits:
		s.lost = &lostTransaction{err, refusesCommit}
	default:
		s.lost = &lostTransaction{err, awaitsRollback}
	}
	return rolledBackError{err}
}

// checkLost refuses a statement that would continue a lost transaction.
func (s *Session) checkLost() error {
	lost := s.lost
	if lost == nil || s.current.previews {
		return nil
	}
	switch ast := s.current.meant.AST.(type) {
	case *sqlparser.Rollback:
		s.lost = nil
		return nil
	case *sqlparser.Commit:
		lost.stage = refusesCommit
		return lost.refusal()
	case *sqlparser.Begin: // which would commit
		if lost.stage == refusesWrites {
			s.lost = nil
			return nil
		} else if lost.stage != refusesCommit {
			lost.stage = refusesCommit
			return lost.refusal()
		}
	case *sqlparser.Set: // whose failure a dump tool does not print
		if lost.stage == unreported && leavesTransactionAlone(ast) {
			return nil
		}
	case *sqlparser.Call:
		if strings.EqualFold(ast.ProcName.Name.String(), "dolt_commit") && lost.stage == refusesCommit {
			return lost.refusal()
		}
	}
	switch lost.stage {
	case refusesCommit:
		return nil
	case refusesWrites:
		if !s.settings.autocommit {
			s.lost = nil
		}
		return nil
	case unreported:
		s.lost = nil
	}
	return lost.refusal()
}

// leavesTransactionAlone picks a SET that neither reads data, nor commits, nor describes the next transaction.
func leavesTransactionAlone(set *sqlparser.Set) bool {
	return !readsData(set) && !slices.ContainsFunc(set.Exprs, func(e *sqlparser.SetVarExpr) bool {
		name := e.Name.Name.Lowered()
		return strings.Contains(name, "autocommit") || strings.Contains(name, "transaction") ||
			strings.Contains(name, "tx_")
	})
}

func (l *lostTransaction) refusal() error {
	if errors.Is(l.cause, repo.ErrUnknownOutcome) {
		return l.cause
	}
	advice := "try restarting transaction"
	if l.stage == awaitsRollback || l.stage == refusesWrites {
		advice = "send ROLLBACK, and " + advice
	}
	return mysql.NewSQLError(mysql.ERLockDeadlock, mysql.SSLockDeadlock,
		"the transaction was rolled back earlier: %s; %s", l.cause.Error(), advice)
}

// checkWrite is for a statement that checkLost has let through. l may be nil.
func (l *lostTransaction) checkWrite() error {
	if l != nil && l.stage == refusesWrites {
		return l.refusal()
	}
	return nil
}

// looksOpen reports whether the client must still end the transaction. Drivers send no ROLLBACK otherwise.
func (l *lostTransaction) looksOpen() bool { return l != nil && l.stage != refusesCommit }

func reportsRollback(err error) bool { return MySQLError(err).Num == mysql.ERLockDeadlock }
