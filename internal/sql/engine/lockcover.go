package engine

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/compat/syntax"
)

// A read lock covers its own account, on its own node. Nothing says which of the account's sessions work for a dump, so
// none may open a consistent snapshot past the lock, and under the global lock none may read past it at all. They may write,
// if that shows them nothing.

// refusedRead is the error of a read that would be past a global read lock.
type refusedRead struct {
	lock *lockWatch
	// isBegun says that the transaction began past the lock, and so cannot wait for its end.
	isBegun bool
}

func (r refusedRead) Error() string {
	outcome := "so the user cannot read here until its UNLOCK TABLES"
	if r.isBegun {
		outcome = "and this transaction began after that, so it must end before the connection can read"
	}
	return fmt.Sprintf("data changed under this user's FLUSH TABLES WITH READ LOCK in connection %d, %s; "+
		"give dumps a user of their own", r.lock.session.client.ID, outcome)
}

func (refusedRead) Unwrap() error { return repo.ErrStale }

// covering yields the locks of a session's account, but for those whose holder has been shut out.
func (ws *lockWatches) covering(s *Session) iter.Seq[*lockWatch] {
	return func(yield func(*lockWatch) bool) {
		for _, w := range ws.all() {
			if w.account == s.current.rights.Author && w.session.client.isOf(w.account) && !yield(w) {
				return
			}
		}
	}
}

// oldestGlobal returns nil unless a global lock covers the session.
func (ws *lockWatches) oldestGlobal(s *Session) (oldest *lockWatch) {
	for w := range ws.covering(s) {
		if w.tables == nil && (oldest == nil || w.position < oldest.position) {
			oldest = w
		}
	}
	return oldest
}

// isUnderGlobalLock reports whether checkGlobalLocks could refuse a read.
func (s admission) isUnderGlobalLock() bool {
	return s.tx.passedLock != nil || s.engine.lockWatches.oldestGlobal(s.Session) != nil
}

// admitUnderLocks lets a SHOW outside a transaction share the lock of its program, since mydumper --less-locking lists
// the tables on a connection without a snapshot.
func (s admission) admitUnderLocks(ctx *sql.Context, ast sqlparser.Statement) error {
	switch {
	case !s.isUnderGlobalLock() || !mayBeOfDump(ast):
		return nil
	case s.current.incidental:
		return s.joinOrCheckLocks(ctx)
	}
	return s.checkGlobalLocks(ctx)
}

// joinOrCheckLocks gives a new transaction the position of its program's locks, or else one of its own.
func (s admission) joinOrCheckLocks(ctx *sql.Context) error {
	if err := boundaries(s).joinReadLocks(ctx); err != nil {
		if s.tx.leaveLocks(); !is[refusedSnapshot](err) {
			return err
		}
	}
	return s.checkGlobalLocks(ctx)
}

// checkGlobalLocks comes before a read. Under a global lock it fixes the transaction's position.
func (s admission) checkGlobalLocks(ctx context.Context) error {
	if passed := s.tx.passedLock; passed != nil {
		return refusedRead{lock: passed, isBegun: true}
	}
	lock := s.engine.lockWatches.oldestGlobal(s.Session)
	if lock == nil {
		return nil
	}
	head, err := s.tx.Head(ctx)
	if err == nil && head.Position > lock.position {
		return refusedRead{lock: lock}
	}
	return err
}

// notePassedLock follows a BEGIN. The transaction may write, but never read: a worker may first do so after UNLOCK TABLES.
func (s boundaries) notePassedLock() {
	if lock := s.engine.lockWatches.oldestGlobal(s.Session); lock != nil && s.tx.Position() > lock.position {
		s.tx.passedLock = lock
	}
}

// checkSnapshot refuses a new one that shows a change to what its account has locked.
func (s boundaries) checkSnapshot(ctx *sql.Context) error {
	for w := range s.engine.lockWatches.covering(s.Session) {
		if s.tx.Position() <= w.position {
			continue
		}
		if overtaken, err := s.isOvertaken(ctx, w.tables); err != nil {
			return err
		} else if !overtaken {
			continue
		}
		reason := "another program holds that"
		if w.isOfProgram(s.Session) {
			reason = "that has expired, or this connection has read something newer, or has written"
		}
		return refusedSnapshot{fmt.Sprintf("%s (the lock is connection %d's)", reason, w.session.client.ID)}
	}
	return nil
}

// showsOfNoData are the kinds of SHOW that tell only of the node or the session.
var showsOfNoData = []string{
	"variables", "status", "processlist", "warnings", "errors", "charset", "collation", "engines", "plugins",
	"binary log status", "binary logs", "replica status", "slave status",
}

// mayBeOfDump picks the statements that show rows, refs or definitions, or fix the state in which later ones will. A
// stored procedure is checked once it has been found.
func mayBeOfDump(ast sqlparser.Statement) bool {
	switch ast := ast.(type) {
	case sqlparser.SelectStatement, *sqlparser.Set:
		return fixesPosition(ast)
	case *sqlparser.Show:
		return !slices.Contains(showsOfNoData, strings.ToLower(ast.Type)) || fixesPosition(ast)
	case *sqlparser.LockTables:
		return !slices.ContainsFunc(ast.Tables, func(t *sqlparser.TableAndLockType) bool {
			return t.Lock == sqlparser.LockWrite || t.Lock == sqlparser.LockLowPriorityWrite
		})
	case *sqlparser.Explain:
		return true
	case *sqlparser.Insert:
		return (len(ast.OnDup) > 0 || selectsOrJoins(ast)) && (len(ast.Returning) > 0 || keepsValues(ast))
	case *sqlparser.Update:
		return len(ast.Returning) > 0 || keepsValues(ast)
	case *sqlparser.Delete:
		return len(ast.Returning) > 0 || keepsValues(ast)
	}
	return false
}

// keepsValues reports whether a write may leave in its session what it has read.
func keepsValues(write sqlparser.Statement) (keeps bool) {
	syntax.Inspect(write, func(node sqlparser.SQLNode) {
		call, isCall := node.(*sqlparser.FuncExpr)
		keeps = keeps || isCall && call.Name.EqualString("last_insert_id") && len(call.Exprs) > 0
	})
	return keeps
}

// coverBesideWrites is for the READ locks of a session that also holds WRITE locks. That keeps no position to share, so
// its account's snapshots are refused once those tables have changed.
func (l *lockWitness) coverBesideWrites(tables []lockedTable) {
	if s := l.session; l.watch == nil && len(tables) > 0 {
		w := &lockWatch{session: s, account: s.current.rights.Author, holder: s.client.program(), position: s.tx.Position(), tables: tables}
		w.usedByHolder.Store(true) // so its UNLOCK TABLES, which may commit, does not fail for the reads of others
		l.hold(w)
	}
}
