package engine

import (
	"context"
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	maxLockName = 64
	erLockName  = 3057
	// userCheckInterval is how long a user who is shut out can keep a lock.
	userCheckInterval = 500 * time.Millisecond
)

// lockKeeper has one session's locks. Only the cluster's coordinator gives them out, so each has one holder in the whole
// cluster, and ends with its connection.
type lockKeeper interface {
	// take calls beforeWait if it may have to wait. A view that has reached at shows the work of the last holder.
	take(ctx context.Context, name string, wait time.Duration, beforeWait func()) (taken bool, at reflog.Position, _ error)
	// holder speaks for the cluster. Unless it is to be certain, a node that cannot do so knows only of its own locks.
	holder(ctx context.Context, name string, certain bool) (lockHolder, error)
	// takes counts those by which the session holds a lock, and release undoes some. That reports whether they were still valid.
	takes(name string) int64
	release(name string, count int64) (valid bool)
	held() []string
	// checkValid stops the writes of a session whose locks may have been given out again.
	checkValid() error
	// tenure is the one in which the session holds locks, or zero.
	tenure() uint64
	// releaseAll leaves the keeper ready for use.
	releaseAll()
}

// lockHolder is zero for a lock that is free.
type lockHolder struct {
	Exists     bool
	Connection uint32
}

// namedLocks are one session's part in GET_LOCK and its kin.
type namedLocks struct {
	keeper lockKeeper
	// takenAt is the least position that the session may read, for the locks that it has taken.
	takenAt reflog.Position
	// calls is nil between statements.
	calls map[string]*lockCalls
	// stopWatching is set from the session's first lock until it is reset.
	stopWatching context.CancelFunc
}

// watchUser ends the connection, and so frees its locks, once its user is shut out. It could not release them itself.
func (l *namedLocks) watchUser(client Client) {
	if l.stopWatching != nil {
		return
	}
	var ctx context.Context
	ctx, l.stopWatching = context.WithCancel(context.Background())
	go func() {
		for parallel.Sleep(ctx, userCheckInterval) {
			if client.Rights().Role == access.None {
				client.Disconnect()
				return
			}
		}
	}()
}

// close frees all the session's locks.
func (l *namedLocks) close() {
	if l.stopWatching != nil {
		l.stopWatching()
		l.stopWatching = nil
		l.keeper.releaseAll()
	}
}

// Tenure has the log refuse the write of a holder whose node has yet to hear that it lost its place.
func (r rules) Tenure() uint64 { return r.s.namedLocks.keeper.tenure() }

func notCoordinator(cause error) error {
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState,
		"named locks are kept by one node of the cluster: %s", cause)
}

func voidLocks(cause error) error {
	return notCoordinator(fmt.Errorf("%w, so this session's are void; call RELEASE_ALL_LOCKS()", cause))
}

func onLocks(method func(*namedLocks, *sql.Context, []string) (any, error)) evaluator {
	return func(s *Session, ctx *sql.Context, args []string) (any, error) {
		return method(&s.namedLocks, ctx, args)
	}
}

// lockName gives the name by which a lock is kept.
func lockName(name string) (string, error) {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxLockName {
		return "", mysql.NewSQLError(erLockName, "42000", "a lock's name has from 1 to %d characters", maxLockName)
	}
	return strings.ToLower(name), nil
}

func requireLockTaker(rights *access.Rights) error {
	if rights.Highest() < access.ReadOnly {
		return fmt.Errorf("%w: user '%s' may read no data, and so take no lock", access.ErrDenied, rights.Name)
	}
	return nil
}

func (l *namedLocks) getLock(ctx *sql.Context, args []string) (any, error) {
	name, err := lockName(args[0])
	if err != nil {
		return nil, err
	}
	seconds, _ := strconv.ParseFloat(args[1], 64)
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	s := sessionOf(ctx)
	if err := requireLockTaker(s.client.Rights()); err != nil {
		return nil, err
	}
	if seconds > 0 && l.keeper.takes(name) == 0 {
		l.releaseForgotten()
	}
	// The holder may have to write before it lets go.
	taken, at, err := l.keeper.take(ctx, name, time.Duration(seconds*float64(time.Second)), s.tx.GiveUpTurns)
	if err != nil {
		return nil, err
	} else if !taken {
		return int8(0), nil
	}
	l.callsOn(name).taken++
	l.watchUser(s.client)
	l.takenAt, s.tx.behind = max(l.takenAt, at), s.tx.unqueried
	return int8(1), nil
}

// holderOf takes a lock that the statement has released for free.
func (l *namedLocks) holderOf(ctx context.Context, name string, certain bool) (lockHolder, error) {
	holder, err := l.keeper.holder(ctx, name, certain)
	if l.keeper.takes(name) > 0 && l.takes(name) == 0 {
		return lockHolder{}, err
	}
	return holder, err
}

func (l *namedLocks) releaseLock(ctx *sql.Context, args []string) (any, error) {
	name := strings.ToLower(args[0])
	if l.takes(name) > 0 {
		if valid := l.giveUp(sessionOf(ctx).Statement(), name, 1); valid {
			return int8(1), nil
		}
	} else if holder, err := l.holderOf(ctx, name, false); err != nil || !holder.Exists {
		return nil, err
	}
	return int8(0), nil
}

func (l *namedLocks) releaseAll(ctx *sql.Context, _ []string) (any, error) {
	var total int64
	for _, name := range l.keeper.held() {
		count := l.takes(name)
		l.giveUp(sessionOf(ctx).Statement(), name, count)
		total += count
	}
	return total, nil
}

func (l *namedLocks) isUsedLock(ctx *sql.Context, args []string) (any, error) {
	name, err := lockName(args[0])
	if err != nil {
		return nil, err
	}
	holder, err := l.holderOf(ctx, name, true)
	if err != nil || !holder.Exists {
		return nil, err
	}
	return holder.Connection, nil
}

func (l *namedLocks) isFreeLock(ctx *sql.Context, args []string) (any, error) {
	holder, err := l.isUsedLock(ctx, args)
	if holder != nil {
		return int8(0), nil
	}
	return int8(1), err
}
