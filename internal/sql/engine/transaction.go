package engine

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// transaction is a vcs.Tx as SQL sees it. The session alone ends one: go-mysql-server would commit after a failed
// statement, and forget a transaction without closing it.
type transaction struct {
	*vcs.Tx
	// deadline is when the transaction reaches its maximum age.
	deadline time.Time
	// explicit marks one begun by START TRANSACTION.
	explicit bool
	// usedTables marks one that has read or written a table. Unless it is explicit, no other uses up a SET TRANSACTION.
	usedTables bool
	// unread lasts until the first statement that may depend on the data, and unqueried until the first query of it, which
	// is when MySQL would fix the position. behind makes the next statement take a new one.
	unread, unqueried, behind bool
	savepoints                []savepoint
	// joined is zero unless the position is that of a read lock, and then says when that was current.
	joined time.Time
	// sharesLocks marks one that reads the locked tables as its program's read locks have them.
	sharesLocks bool
	// passedLock, unless nil, is a global read lock of its account that had been overtaken when it began.
	passedLock *lockWatch
	// noted is the position of which the session's reader was told.
	noted reflog.Position
	// timer is set once the transaction outlives a statement.
	timer *time.Timer
}

const maxSavepoints = 1024

type savepoint struct {
	name  string
	state vcs.Savepoint
}

func (t *transaction) String() string { return "transaction" }

// IsReadOnly implements sql.Transaction. rules.MayWrite is what refuses writes.
func (t *transaction) IsReadOnly() bool { return false }

// active reports whether the transaction has begun, as a client would say.
func (t *transaction) active() bool { return t.explicit || t.Started() }

// open reports whether the client has something to lose with the transaction.
func (t *transaction) open() bool { return t.active() || len(t.savepoints) > 0 }

func (s *Session) begin() {
	deadline := time.Now().Add(s.engine.config.MaxTransactionAge)
	s.tx = &transaction{Tx: s.engine.repo.Begin(rules{s}), deadline: deadline, unread: true, unqueried: true}
}

// rules is what a session demands of its transactions.
type rules struct{ s *Session }

func (r rules) Need() repo.Need {
	settings := &r.s.settings
	writes, mayWriteLater := r.writesFromHere()
	need := repo.Need{
		MinPosition: max(settings.minPosition, r.s.lastWrite, r.s.namedLocks.takenAt), Kept: settings.minPosition,
		Latest: settings.latest || writes, ForWriting: mayWriteLater, MaxStaleness: settings.maxStaleness,
	}
	if r.s.mayReadOutdated() {
		need.MaxOutdated = repo.AnyAge
	}
	if node, bounded := r.s.engine.config.Node.(repo.Bounded); bounded && r.s.client.Rights().Account != 0 {
		limit := node.UsersLimit()
		need.MaxStaleness, need.MaxOutdated = min(need.MaxStaleness, limit), min(need.MaxOutdated, limit)
	}
	return need
}

func (r rules) Doubt() vcs.Doubt {
	if r.s.settings.latest {
		return vcs.AllDoubts
	}
	return r.s.doubt
}

func (r rules) MayWrite() error {
	if failure := r.s.current.failure; failure != nil { // the client will be told that nothing happened
		return failure
	}
	if err := r.s.lost.checkWrite(); err != nil {
		return err
	}
	if r.s.traits.readOnly {
		return sql.ErrReadOnlyTransaction.New()
	}
	if r.s.locks.onlyRead() {
		return errReadLocked
	}
	if err := r.s.namedLocks.keeper.checkValid(); err != nil {
		return err
	}
	return r.s.client.require(access.ReadWrite, r.s.current.rights.Highest(), "writing")
}

func (r rules) Wrote(position reflog.Position) {
	r.s.lastWrite, r.s.current.wrote = position, "the write happened"
	r.s.locks.noteCommit()
	r.s.witness.tellOfWrite()
}

func (r rules) Program() repo.Program { return r.s.witness.program() }

func (r rules) OwnWrites() *vcs.OwnWrites { return &r.s.ownWrites }

func (r rules) Visit() repo.Visit { return r.s.visit }

// InTransaction reports whether the next statement continues a transaction.
func (s *Session) InTransaction() bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.tx != nil && s.tx.active() || s.lost.looksOpen()
}

// spansStatements reports whether the transaction lasts until the client ends it.
func (s *Session) spansStatements() bool {
	return s.tx.explicit || !s.settings.autocommit || s.locks.onlyRead()
}

// endsWithStatement reports whether the transaction ends when the present statement does.
func (s *Session) endsWithStatement() bool { return !s.spansStatements() || s.current.commit }

// endTransaction drops whatever was not committed.
func (s *Session) endTransaction() {
	if s.tx == nil {
		return
	}
	if s.tx.timer != nil {
		s.tx.timer.Stop()
	}
	if (s.tx.explicit || s.tx.usedTables && s.tx.Started()) && !s.current.incidental {
		s.traits = s.settings.traits
	}
	// A client that repeats a write must be able to wait for the first try, which may be all that the second found.
	s.lastWrite = max(s.lastWrite, s.tx.ReadForWriting())
	s.locks.leaveTransaction()
	s.tx.Close()
	s.tx = nil
}

// keepTransaction lets the transaction wait for the next statement, until its maximum age.
func (s *Session) keepTransaction() {
	tx := s.tx
	tx.ForgetOutdated()
	if !tx.open() {
		s.endTransaction()
		return
	}
	if !s.traits.readOnly {
		s.engine.repo.KeepUp(tx.Tx)
	}
	if tx.timer != nil {
		return
	}
	tx.timer = time.AfterFunc(time.Until(s.tx.deadline), func() {
		s.mu.Lock()
		defer s.mu.Unlock()
		if s.tx == tx {
			s.loseTransaction(s.engine.tooOld())
		}
	})
}

func (e *Engine) tooOld() error {
	return fmt.Errorf("%w of %s, and was rolled back", errTooOld, e.config.MaxTransactionAge)
}

// commitEarlierWork commits what earlier statements did, so that the rest of this one is a transaction of its own.
func (s *Session) commitEarlierWork(ctx *sql.Context) error {
	if !s.spansStatements() {
		return nil
	}
	outcome, err := s.tx.Commit(ctx, vcs.CommitOptions{Meta: s.client.meta(vcs.DefaultMessage)})
	if outcome.Moved {
		s.current.wrote = "the open transaction was committed"
	}
	s.current.concluded = s.current.concluded || err == nil && s.tx.open()
	s.current.interrupted = err != nil
	s.restart()
	return err
}

// restart drops the transaction for a new one, which ends with the statement.
func (s *Session) restart() {
	s.endTransaction()
	s.begin()
	s.current.commit = true
}

// meta describes a commit by the session's user, now.
func (c *Client) meta(message string) commit.Meta {
	name := cmp.Or(c.User, "anonymous")
	signer := serial.Signer{Name: name, Email: name + "@" + hostOf(c.Address), Time: time.Now()}
	return commit.Meta{Author: signer, Committer: signer, Message: message}
}

// GetTransaction implements sql.Session.
func (s *Session) GetTransaction() sql.Transaction {
	if s.tx == nil {
		return nil
	}
	return s.tx
}

// GetIgnoreAutoCommit implements sql.Session.
func (s *Session) GetIgnoreAutoCommit() bool { return s.tx != nil && s.tx.explicit }

// CreateSavepoint implements sql.TransactionSession.
func (s *Session) CreateSavepoint(_ *sql.Context, _ sql.Transaction, name string) error {
	if i := s.tx.findSavepoint(name); i >= 0 {
		s.tx.savepoints = slices.Delete(s.tx.savepoints, i, i+1)
	}
	if len(s.tx.savepoints) == maxSavepoints {
		return fmt.Errorf("a transaction may have %d savepoints; RELEASE some", maxSavepoints)
	}
	s.tx.MayUndo()
	s.tx.savepoints = append(s.tx.savepoints, savepoint{name, s.tx.Savepoint()})
	return nil
}

// RollbackToSavepoint implements sql.TransactionSession.
func (s *Session) RollbackToSavepoint(ctx *sql.Context, _ sql.Transaction, name string) error {
	i := s.tx.findSavepoint(name)
	if i < 0 {
		return noSavepoint(name)
	}
	if err := s.tx.RollbackTo(ctx, s.tx.savepoints[i].state); err != nil {
		return err
	}
	s.tx.savepoints = s.tx.savepoints[:i+1]
	return nil
}

// ReleaseSavepoint implements sql.TransactionSession.
func (s *Session) ReleaseSavepoint(_ *sql.Context, _ sql.Transaction, name string) error {
	i := s.tx.findSavepoint(name)
	if i < 0 {
		return noSavepoint(name)
	}
	s.tx.savepoints = s.tx.savepoints[:i]
	return nil
}

func noSavepoint(name string) error {
	const erDoesNotExist = 1305
	return mysql.NewSQLError(erDoesNotExist, "42000", "SAVEPOINT %s does not exist", name)
}

func (t *transaction) findSavepoint(name string) int {
	return slices.IndexFunc(t.savepoints, func(p savepoint) bool { return strings.EqualFold(p.name, name) })
}

// checkPosition refuses to go on at a position below the one that the session has since asked for, or in a history
// that does not have it, or for a user of whose removal the node might not know.
func (s admission) checkPosition(ctx context.Context) error {
	if s.tx.Started() {
		if err := s.checkUsers(); err != nil {
			return err
		}
	}
	epoch := s.settings.minEpoch
	if !s.tx.Started() && epoch == nil {
		return nil
	}
	head, err := s.tx.Head(ctx)
	if err != nil {
		return err
	}
	if err := (repo.Need{Kept: s.settings.minPosition}).Check(head); err != nil {
		return err
	}
	if epoch != nil && !head.Includes(*epoch, s.settings.minPosition) {
		return fmt.Errorf("%w: it is in epoch %d, so a promotion may have undone position %d of epoch %d",
			repo.ErrStale, head.Epoch.Number, s.settings.minPosition, *epoch)
	}
	if position := head.Position; position < s.settings.minPosition {
		return fmt.Errorf("%w: the open transaction reads position %d, below @@%s; end it first", repo.ErrStale,
			position, varMinPosition)
	}
	return nil
}
