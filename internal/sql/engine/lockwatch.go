package engine

import (
	"slices"
	"sync"
	"sync/atomic"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// Two kinds of worker are not refused by lockcover.go, and may be shown a later position than the lock's: one of another
// account, and one that opens no consistent snapshot under a table lock. Where a lock looks as if it was taken for such
// workers, UNLOCK TABLES fails.

var errPassedLock = &table.ClashError{Clashes: []string{
	"the lock is released, but it stops no writer, and a connection has read past it; " +
		"the workers of a dump must be connections of the locking process, and START TRANSACTION WITH CONSISTENT SNAPSHOT",
}}

// lockWatch stands for a read lock until that is released, and notes who reads. It outlasts the lock's view, which expires.
type lockWatch struct {
	// session is the holder. Others may use only its client.
	session  *Session
	account  reflog.Author
	holder   program
	position reflog.Position
	// tables is as in readLock.
	tables []lockedTable
	post   *lockPost

	usedByHolder, usedByProgram atomic.Bool
	// passedByProgram counts under a table lock, and passedByOthers, which is of other accounts, under the global one.
	passedByProgram, passedByOthers atomic.Bool
	// shared says that another session has opened a consistent snapshot under the lock.
	shared atomic.Bool
	// seenPast says that the program has read or written at a later position, in a session that may be no worker.
	seenPast atomic.Bool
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

// lockWitness is a session's part in the read locks of dumps: it publishes the session's own lock, and tells all locks
// what the session has read and written. Other sessions use only offered; the session's mutex guards the rest.
type lockWitness struct {
	session *Session
	offered offeredLock
	// watch is nil unless the session holds a read lock.
	watch *lockWatch
	// lastRead is the newest position of which the session was shown rows or refs.
	lastRead reflog.Position
	// digest is what program gives, as it was made for digestAuthor.
	digest       repo.Program
	digestAuthor reflog.Author
	// reader is nil until the session has read as a worker of a dump might.
	reader *repo.Reader
}

func (l *lockWitness) close() {
	l.offered.withdraw()
	l.hold(nil)
	if l.reader != nil {
		l.reader.Close()
		l.reader = nil
	}
}

// hold replaces the session's watch. w may be nil.
func (l *lockWitness) hold(w *lockWatch) {
	if w == l.watch {
		return
	}
	ws := &l.session.engine.lockWatches
	ws.mu.Lock()
	defer ws.mu.Unlock()
	list := slices.DeleteFunc(append(slices.Clone(ws.all()), w),
		func(listed *lockWatch) bool { return listed == nil || listed == l.watch })
	ws.list.Store(&list)
	if old := l.watch; old != nil {
		old.post.end()
	}
	l.watch = w
}

// tellWatches comes before the client learns anything of the statement's position.
func (l *lockWitness) tellWatches() {
	s := l.session
	if s.current.previews || s.current.incidental {
		return
	}
	watches, ast := s.engine.lockWatches.all(), s.current.meant.AST
	_, begins := ast.(*sqlparser.Begin)
	_, locks := ast.(*sqlparser.LockTables)
	_, isQuery := ast.(sqlparser.SelectStatement)
	mayBeWorker := begins || s.current.namesTable && !locks && !writesTables(ast) ||
		isQuery && callsTableFunction(ast)
	if mayBeWorker {
		l.noteReader()
	}
	if len(watches) == 0 {
		return
	}
	_, isSet := ast.(*sqlparser.Set)
	isShown := (ast == nil || isQuery || isSet) && readsData(ast)
	for _, w := range watches {
		isOwn := w.isOfProgram(s)
		if isOwn && isShown && s.tx.Position() > w.position {
			w.seenPast.Store(true)
		}
		if isOwn && begins && s.tx.sharesLocks && w != l.watch {
			w.shared.Store(true)
		}
		switch {
		case !mayBeWorker, s.lastWrite > w.position: // in MySQL no worker could have written
		case s.tx.Position() > w.position && isOwn && !s.tx.sharesLocks:
			w.passedByProgram.Store(true)
		case s.tx.Position() > w.position && w.account != s.current.rights.Author:
			w.passedByOthers.Store(true)
		case w == l.watch:
			w.usedByHolder.Store(true)
		case isOwn:
			w.usedByProgram.Store(true)
		}
	}
}

// tellOfWrite comes before the client learns of its write.
func (l *lockWitness) tellOfWrite() {
	s := l.session
	if l.reader != nil {
		l.reader.Wrote()
	}
	for _, w := range s.engine.lockWatches.all() {
		if w.isOfProgram(s) && s.lastWrite > w.position {
			w.seenPast.Store(true)
		}
	}
}

func (w *lockWatch) isOfProgram(s *Session) bool {
	return w.account == s.current.rights.Author && w.holder == s.client.program()
}

// checkWorkers follows the release of a read lock. w may be nil.
func (s boundaries) checkWorkers(ctx *sql.Context, w *lockWatch) (err error) {
	if w == nil {
		return nil
	}
	isPassed, isForWorkers := w.passedByProgram.Load(), true
	if w.tables == nil {
		isPassed = w.passedByOthers.Load() && !w.usedByHolder.Load() && !w.usedByProgram.Load()
	} else {
		// A table lock that its holder has used itself is an ordinary one, whatever else its program reads.
		var isOvertaken bool
		if !w.usedByHolder.Load() {
			if isOvertaken, err = s.isOvertaken(ctx, w.tables); err != nil && isPassed {
				return err
			}
		}
		isPassed, isForWorkers = isPassed && isOvertaken, isOvertaken || err != nil || w.shared.Load()
	}
	if isForWorkers && !isPassed {
		return s.engine.checkElsewhere(ctx, w.post)
	}
	if w.post != nil { // so that the lock does not refuse the next snapshot of its program
		s.engine.awaitBriefly(ctx, w.post.withdrawn)
	}
	if isPassed {
		return errPassedLock
	}
	return nil
}
