package engine

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// A worker of a parallel dump that does not share the position of the read lock may be shown a later one. Then UNLOCK
// TABLES fails. Nothing says who is a worker. If the holder's program reads at the lock's position, they are its other
// sessions. Otherwise a global lock was taken for somebody else, who may be any reader on the node.

var errPassedLock = &table.ClashError{Clashes: []string{
	"the lock is released, but it stops no writer, and a connection has read past it; " +
		"the workers of a dump must be connections of the locking process, and START TRANSACTION WITH CONSISTENT SNAPSHOT",
}}

// lockWatch notes who reads during a read lock. It outlasts the lock's view, which expires.
type lockWatch struct {
	account  reflog.Author
	holder   program
	position reflog.Position
	// tables is as in readLock.
	tables []lockedTable
	post   *lockPost

	usedByHolder, usedByProgram, passedByProgram, passedByOthers atomic.Bool
	// seenPast says that the program has read or written at a later position, in a session that may be no worker.
	seenPast atomic.Bool
	// unlocked is set by UNLOCK TABLES, and abandoned if the lock ends without that.
	unlocked, abandoned atomic.Bool
}

// lockWatches are those of all sessions. Each statement reads the list, which is replaced and never changed.
type lockWatches struct {
	mu   sync.Mutex
	list atomic.Pointer[[]*lockWatch]
}

func (ws *lockWatches) all() []*lockWatch {
	if list := ws.list.Load(); list != nil {
		return *list
	}
	return nil
}

// setLockWatch replaces the session's. w may be nil.
func (s *Session) setLockWatch(w *lockWatch) {
	if w == s.lockWatch {
		return
	}
	if old := s.lockWatch; old != nil {
		old.abandoned.Store(!old.unlocked.Load())
		old.post.end()
	}
	ws := &s.engine.lockWatches
	ws.mu.Lock()
	defer ws.mu.Unlock()
	list := slices.DeleteFunc(append(slices.Clone(ws.all()), w),
		func(listed *lockWatch) bool { return listed == nil || listed == s.lockWatch })
	ws.list.Store(&list)
	s.lockWatch = w
}

// tellLockWatches comes before the client learns anything of the statement's position.
func (s *Session) tellLockWatches() {
	watches, ast := s.engine.lockWatches.all(), s.current.meant.AST
	if len(watches) == 0 || s.current.previews || s.current.incidental {
		return
	}
	_, begins := ast.(*sqlparser.Begin)
	_, locks := ast.(*sqlparser.LockTables)
	mayBeWorker := begins || s.current.namesTable && !locks && !writesTables(ast)
	_, isQuery := ast.(sqlparser.SelectStatement)
	_, isSet := ast.(*sqlparser.Set)
	isShown := (ast == nil || isQuery || isSet) && readsData(ast)
	for _, w := range watches {
		isOwn := w.isOfProgram(s)
		if isOwn && isShown && s.tx.Position() > w.position {
			w.seenPast.Store(true)
		}
		switch {
		case !mayBeWorker, s.lastWrite > w.position: // in MySQL no worker could have written
		case s.tx.Position() > w.position && isOwn && !s.tx.sharesLocks:
			w.passedByProgram.Store(true)
			if w.tables == nil {
				s.tx.passedLock = w
			}
		case s.tx.Position() > w.position && !isOwn:
			w.passedByOthers.Store(true)
		case w == s.lockWatch:
			w.usedByHolder.Store(true)
		case isOwn:
			w.usedByProgram.Store(true)
		}
	}
}

// tellLocksOfWrite comes before the client learns of its write.
func (s *Session) tellLocksOfWrite() {
	for _, w := range s.engine.lockWatches.all() {
		if w.isOfProgram(s) && s.lastWrite > w.position {
			w.seenPast.Store(true)
		}
	}
}

func (w *lockWatch) isOfProgram(s *Session) bool {
	return w.account == s.current.rights.Author && w.holder == s.client.program()
}

// checkPassedLock tells a worker what UNLOCK TABLES would have told the holder, if that has left without it.
func (s admission) checkPassedLock() error {
	if w := s.tx.passedLock; w != nil && w.abandoned.Load() {
		s.tx.Finish()
		return errPassedLock
	}
	return nil
}

// mayHaveMissedWorkers waits for the leader's last word. A table lock that only its holder has used is an ordinary one.
func (w *lockWatch) mayHaveMissedWorkers(ctx context.Context) bool {
	if w.tables == nil || !w.usedByHolder.Load() || w.usedByProgram.Load() {
		return w.post.awaitWithdrawal(ctx)
	}
	ctx, cancel := context.WithTimeout(ctx, withdrawalPatience)
	defer cancel()
	w.post.awaitWithdrawal(ctx)
	return false
}

// checkWorkers follows the release of a read lock. w may be nil.
func (s boundaries) checkWorkers(ctx *sql.Context, w *lockWatch) error {
	switch {
	case w == nil:
	case w.mayHaveMissedWorkers(ctx):
		return errUnpostedLock
	case w.tables == nil:
		isForOthers := !w.usedByHolder.Load() && !w.usedByProgram.Load()
		if w.passedByProgram.Load() || isForOthers && w.passedByOthers.Load() {
			return errPassedLock
		}
	case w.passedByProgram.Load() && !w.usedByHolder.Load(): // or else it is an ordinary table lock
		if changed, err := s.haveChanged(ctx, w.tables); changed || err != nil {
			return cmp.Or[error](err, errPassedLock)
		}
	}
	return nil
}
