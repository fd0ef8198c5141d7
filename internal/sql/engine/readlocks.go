package engine

import (
	"cmp"
	"fmt"
	"net"
	"slices"
	"sync"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// A parallel dump holds a read lock while its workers open their snapshots, and counts on nothing changing meanwhile.
// Here writers do not wait for the lock. So a transaction WITH CONSISTENT SNAPSHOT takes the position of the read lock
// that its own program holds on this node. No other program is ever shown that position: lockcover.go refuses those.

// readLock is a position that a session keeps for the snapshots of its program.
type readLock struct {
	holder program
	view   *vcs.SharedView
	watch  *lockWatch
	// tables is nil for FLUSH TABLES WITH READ LOCK, which covers all.
	tables []lockedTable
	// current is when the node was last known to lack nothing that the view lacks.
	current time.Time
}

func (l readLock) isGlobal() bool { return l.tables == nil }

// program is a client's process, which may have many sessions.
type program struct{ host, process string }

func (c Client) program() program {
	host, _, _ := net.SplitHostPort(c.Address)
	return program{host, cmp.Or(c.Process, fmt.Sprint("only connection ", c.ID))}
}

// offeredLock is a session's read lock, as other sessions may take it.
type offeredLock struct {
	mu sync.Mutex
	// lock is nil unless there is one. It has a use of its view.
	lock   *readLock
	expiry *time.Timer
}

// offer takes over a use of the lock's view. A lock that is there stays.
func (o *offeredLock) offer(lock *readLock, maxAge time.Duration) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lock != nil {
		lock.view.Release()
		return
	}
	o.lock = lock
	o.expiry = time.AfterFunc(maxAge, func() { o.withdrawIf(func(held *readLock) bool { return held == lock }) })
}

func (o *offeredLock) withdraw() { o.withdrawIf(func(*readLock) bool { return true }) }

// withdrawTables leaves the global lock, which as in MySQL lasts until UNLOCK TABLES.
func (o *offeredLock) withdrawTables() {
	o.withdrawIf(func(held *readLock) bool { return !held.isGlobal() })
}

func (o *offeredLock) withdrawIf(ends func(*readLock) bool) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lock != nil && ends(o.lock) {
		o.expiry.Stop()
		o.lock.view.Release()
		o.lock = nil
	}
}

// take returns the lock, if any, with a use of its view.
func (o *offeredLock) take() *readLock {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.lock != nil {
		o.lock.view.Retain()
	}
	return o.lock
}

// offer publishes the position of the session's transaction.
func (l *lockWitness) offer(ctx *sql.Context, tables []lockedTable, opening string) error {
	s := l.session
	view, err := s.tx.Share(ctx)
	if err != nil {
		return err
	}
	lock := &readLock{holder: s.client.program(), view: view, tables: slices.Clone(tables), current: time.Now()}
	if node, described := s.engine.config.Node.(repo.Described); described {
		lock.current = lock.current.Add(-max(node.Status().Staleness, 0))
	}
	if !s.tx.joined.IsZero() {
		lock.current = s.tx.joined
	}
	if l.watch == nil {
		var post *lockPost
		if note, isDue := l.newNote(); isDue {
			post = l.post(ctx, note, opening)
		}
		if err := ctx.Err(); err != nil {
			post.end()
			view.Release()
			return err
		}
		l.hold(&lockWatch{
			session: s, account: s.current.rights.Author, holder: lock.holder,
			position: view.Position(), tables: lock.tables, post: post,
		})
	}
	lock.watch = l.watch
	l.offered.offer(lock, time.Until(s.tx.deadline))
	return nil
}

// readLocksOf lists a user's, the oldest first. Their views must be released.
func (e *Engine) readLocksOf(account reflog.Author) (locks []*readLock) {
	e.mu.Lock()
	defer e.mu.Unlock()
	for _, s := range e.sessions {
		if !s.client.isOf(account) {
			continue
		}
		if lock := s.witness.offered.take(); lock != nil {
			locks = append(locks, lock)
		}
	}
	slices.SortFunc(locks, func(a, b *readLock) int { return cmp.Compare(a.view.Position(), b.view.Position()) })
	return locks
}

// refusedSnapshot is the error of one that can neither share the position of a read lock nor do without.
type refusedSnapshot struct{ reason string }

func (r refusedSnapshot) Error() string {
	return "a consistent snapshot must share the position of this user's read lock, but " + r.reason +
		"; try again after UNLOCK TABLES"
}

func (refusedSnapshot) Unwrap() error { return repo.ErrStale }

// openSnapshot fixes the position of a transaction WITH CONSISTENT SNAPSHOT.
func (s boundaries) openSnapshot(ctx *sql.Context) error {
	for _, step := range []func(*sql.Context) error{s.joinReadLocks, s.matchLocksElsewhere, s.checkSnapshot} {
		if err := step(ctx); err != nil {
			s.tx.leaveLocks()
			return err
		}
	}
	return nil
}

// leaveLocks has the next read take a new position.
func (t *transaction) leaveLocks() {
	t.Leave()
	t.joined, t.sharesLocks = time.Time{}, false
}

// joinReadLocks fixes the position of a new transaction, at one that agrees with all read locks of its program. An error
// must be followed by leaveLocks.
func (s boundaries) joinReadLocks(ctx *sql.Context) error {
	// Taken before the view, these are no newer than it.
	var heeded []*readLock
	for _, lock := range s.engine.readLocksOf(s.current.rights.Author) {
		defer lock.view.Release()
		// A session that has read or written past a lock must not go back.
		if lock.holder == s.client.program() && max(s.witness.lastRead, s.lastWrite) <= lock.view.Position() && s.doubt == 0 {
			heeded = append(heeded, lock)
		}
	}
	s.tx.sharesLocks = len(heeded) > 0
	overtaken, err := s.firstOvertaken(ctx, heeded)
	if overtaken == nil {
		return err
	}
	if err := s.mayReadAt(overtaken); err != nil {
		return err
	}
	if err := s.checkWritesSince(ctx, overtaken); err != nil {
		return err
	}
	s.tx.Join(overtaken.view)
	s.tx.joined = overtaken.current
	if other, err := s.firstOvertaken(ctx, heeded); other == nil {
		return err
	}
	return refusedSnapshot{"the user has several, at different positions"}
}

// noteShown follows each statement, so that no read lock takes the session back behind what it has seen.
func (l *lockWitness) noteShown(failure error) {
	s := l.session
	if is[refusedRead](failure) {
		return
	}
	l.tellWatches()
	if at := s.tx.Position(); at > l.lastRead && !s.current.previews && readsData(s.current.meant.AST) {
		if _, flushes := s.current.meant.AST.(*sqlparser.Flush); !flushes {
			l.lastRead = at
		}
	}
}

// firstOvertaken returns a lock whose holder reads something else than the transaction would, or nil.
func (s boundaries) firstOvertaken(ctx *sql.Context, locks []*readLock) (*readLock, error) {
	view, err := s.tx.View(ctx)
	if err != nil {
		return nil, err
	}
	for _, lock := range locks {
		if lock.view.Position() == view.Head().Position {
			continue
		}
		if overtaken, err := s.isOvertaken(ctx, lock.tables); err != nil {
			return nil, err
		} else if overtaken {
			return lock, nil
		}
	}
	return nil, nil
}

// isOvertaken reports whether a transaction at another position than a lock's reads another version of what that covers.
// tables is as in readLock.
func (s boundaries) isOvertaken(ctx *sql.Context, tables []lockedTable) (bool, error) {
	for _, locked := range tables {
		if version, err := s.versionOf(ctx, locked); err != nil && !vcs.IsNotFound(err) {
			return false, err
		} else if version != locked.version {
			return true, nil
		}
	}
	return tables == nil, nil
}

// mayReadAt holds the position of a lock that has been overtaken to what the session demands of any other.
func (s boundaries) mayReadAt(lock *readLock) error {
	bound := rules{s.Session}.Need().MaxStaleness
	if node, timely := s.engine.config.Node.(repo.Timely); timely && bound == 0 {
		bound = node.MaxStaleness()
	}
	switch {
	case lock.watch.seenPast.Load():
		// That may have been a namesake of the holder, which knows of no lock, and so may this session.
		return refusedSnapshot{"its program has read something newer, or has written"}
	case s.settings.latest:
		return refusedSnapshot{"that is not the latest"}
	case s.settings.minPosition > lock.view.Position():
		return refusedSnapshot{"that is below @@" + varMinPosition}
	case bound > 0 && time.Since(lock.current) > bound:
		return refusedSnapshot{fmt.Sprintf("that is over %s old", bound)}
	}
	return nil
}

// checkWritesSince refuses a lock's position if its program has since written at any node. A follower may lack such a
// write anyway, but a node that takes writes shows their users all that is confirmed.
func (s boundaries) checkWritesSince(ctx *sql.Context, lock *readLock) error {
	if s.engine.config.Node.Sequencer() == nil && !s.engine.acceptsWrites() {
		return nil
	}
	view, err := s.tx.View(ctx)
	if err != nil {
		return err
	}
	program := s.witness.program()
	for event, err := range view.Events(lock.view.Position()) {
		if err != nil || event.Resync {
			return refusedSnapshot{"the log since then is gone"}
		} else if program.Made(event.Request) {
			return refusedSnapshot{"its program has written"}
		}
	}
	return nil
}

func (s boundaries) versionOf(ctx *sql.Context, locked lockedTable) (chunk.Addr, error) {
	checkout, err := s.tx.Open(ctx, locked.database)
	if err != nil {
		return chunk.Addr{}, err
	}
	return checkout.Root.TableAddr(ctx, locked.name)
}
