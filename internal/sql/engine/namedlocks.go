package engine

import (
	"fmt"
	"maps"
	"math"
	"strconv"
	"strings"
	"sync"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	maxLockName        = 64
	maxLocksPerSession = 1024
	erLockName         = 3057
	erLockDeadlock     = 3058
)

// namedLocks are those of GET_LOCK. Only the cluster's coordinator gives any out, so each has one holder in the whole
// cluster, and ends with its connection.
type namedLocks struct {
	mu   sync.Mutex
	held map[string]*namedLock
	// awaited has the name of the lock that each waiting session wants.
	awaited map[*Session]string
}

type namedLock struct {
	holder *Session
	// count is how many times the holder has taken it.
	count int64
	freed chan struct{}
}

// take returns nil if s now holds the lock, and otherwise a channel that closes once the holder has let it go.
func (l *namedLocks) take(s *Session, name string, willWait bool) (freed <-chan struct{}, _ error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.held == nil {
		l.held, l.awaited = make(map[string]*namedLock), make(map[*Session]string)
	}
	delete(l.awaited, s)
	lock := l.held[name]
	if lock == nil {
		if s.namedLocks == maxLocksPerSession {
			return nil, fmt.Errorf("a session may hold %d named locks; release some", maxLocksPerSession)
		}
		lock = &namedLock{holder: s, freed: make(chan struct{})}
		l.held[name] = lock
		s.namedLocks++
	}
	if lock.holder == s {
		lock.count++
		return nil, nil
	}
	if willWait {
		for ahead := lock; ahead != nil; ahead = l.held[l.awaited[ahead.holder]] {
			if ahead.holder == s {
				return nil, mysql.NewSQLError(erLockDeadlock, mysql.SSUnknownSQLState,
					"waiting for the lock '%s' would be a deadlock; release your locks and try again", name)
			}
		}
		l.awaited[s] = name
	}
	return lock.freed, nil
}

func (l *namedLocks) stopWaiting(s *Session) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.awaited, s)
}

// holder returns nil for a lock that is free.
func (l *namedLocks) holder(name string) *Session {
	l.mu.Lock()
	defer l.mu.Unlock()
	if lock := l.held[name]; lock != nil {
		return lock.holder
	}
	return nil
}

// release undoes one take by the lock's holder.
func (l *namedLocks) release(name string) {
	l.mu.Lock()
	defer l.mu.Unlock()
	lock := l.held[name]
	if lock.count--; lock.count == 0 {
		lock.free()
		delete(l.held, name)
	}
}

// releaseAll undoes every take by a session, and counts them.
func (l *namedLocks) releaseAll(s *Session) (count int64) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.held, func(_ string, lock *namedLock) bool {
		if lock.holder == s {
			count += lock.count
			lock.free()
		}
		return lock.holder == s
	})
	return count
}

func (l *namedLock) free() {
	l.holder.namedLocks--
	close(l.freed)
}

func findLockFunction(name string) *function {
	switch name {
	case "get_lock":
		return &function{name: name, arity: 2, kind: types.Int8, eval: (*Session).getLock}
	case "release_lock":
		return &function{name: name, arity: 1, kind: types.Int8, eval: (*Session).releaseLock}
	case "is_free_lock":
		return &function{name: name, arity: 1, kind: types.Int8, eval: (*Session).isFreeLock}
	case "is_used_lock":
		return &function{name: name, arity: 1, kind: types.Uint32, eval: (*Session).isUsedLock}
	case "release_all_locks":
		all := func(s *Session, _ *sql.Context, _ []string) (any, error) { return s.engine.locks.releaseAll(s), nil }
		return &function{name: name, kind: types.Int64, eval: all}
	}
	return nil
}

// lockName checks that this node can speak for the cluster about a lock, and gives the name by which it is kept.
func (s *Session) lockName(ctx *sql.Context, name string) (string, error) {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxLockName {
		return "", mysql.NewSQLError(erLockName, "42000", "a lock's name has from 1 to %d characters", maxLockName)
	}
	node := s.engine.config.Node
	if err := node.Coordinates(); err != nil {
		return "", notCoordinator(err)
	}
	// A node that is cut off may have lost its place without knowing.
	view, err := node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return "", err
	}
	view.Release()
	return strings.ToLower(name), nil
}

func notCoordinator(cause error) error {
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState,
		"named locks are kept by one node of the cluster: %s", cause)
}

// checkNamedLocks stops the writes of a session whose locks another node may have given out again.
func (s *Session) checkNamedLocks() error {
	if s.namedLocks == 0 {
		return nil
	}
	if err := s.engine.config.Node.Coordinates(); err != nil {
		return notCoordinator(fmt.Errorf("%w, so this session's are void; call RELEASE_ALL_LOCKS()", err))
	}
	return nil
}

func (s *Session) getLock(ctx *sql.Context, args []string) (any, error) {
	name, err := s.lockName(ctx, args[0])
	if err != nil {
		return nil, err
	}
	seconds, _ := strconv.ParseFloat(args[1], 64)
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	timeout := time.NewTimer(time.Duration(seconds * float64(time.Second)))
	defer timeout.Stop()
	defer s.engine.locks.stopWaiting(s)
	for {
		freed, err := s.engine.locks.take(s, name, seconds > 0)
		if err != nil {
			return nil, err
		}
		if freed == nil {
			// What follows must see the work of the last holder.
			s.tx.behind = s.current.firstRead
			return int8(1), nil
		}
		select {
		case <-freed:
		case <-timeout.C:
			return int8(0), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (s *Session) releaseLock(_ *sql.Context, args []string) (any, error) {
	name := strings.ToLower(args[0])
	switch s.engine.locks.holder(name) {
	case nil:
		return nil, nil
	case s:
		s.engine.locks.release(name)
		return int8(1), nil
	}
	return int8(0), nil
}

func (s *Session) isUsedLock(ctx *sql.Context, args []string) (any, error) {
	name, err := s.lockName(ctx, args[0])
	if holder := s.engine.locks.holder(name); holder != nil {
		return holder.client.ID, nil
	}
	return nil, err
}

func (s *Session) isFreeLock(ctx *sql.Context, args []string) (any, error) {
	holder, err := s.isUsedLock(ctx, args)
	if holder != nil {
		return int8(0), nil
	}
	return int8(1), err
}
