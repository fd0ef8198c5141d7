package engine

import (
	"cmp"
	"context"
	gosql "database/sql"
	"errors"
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
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

const (
	maxLockName = 64
	erLockName  = 3057
	// userCheckInterval is how long a user who is shut out can keep a lock.
	userCheckInterval = 500 * time.Millisecond
	// onOtherNode is set in the ID of a holder's connection, so that nobody takes it for one of the asker's own node.
	onOtherNode = 1 << 31
)

var errOtherTenure = errors.New("another node may have had that place meanwhile")

// lockFunction is GET_LOCK or one of its kin.
type lockFunction uint8

const (
	getLock lockFunction = iota
	isUsedLock
	isFreeLock
	releaseLock
	releaseAllLocks
)

func (f lockFunction) releases() bool { return f == releaseLock || f == releaseAllLocks }

// lockCall is one call of such a function.
type lockCall struct {
	Function lockFunction
	Name     []byte
	Wait     time.Duration
}

// name is the one by which the lock is kept.
func (c lockCall) name() string { return strings.ToLower(string(c.Name)) }

func (c lockCall) check() error {
	if length := utf8.RuneCount(c.Name); !c.Function.releases() && (length == 0 || length > maxLockName) {
		return mysql.NewSQLError(erLockName, "42000", "a lock's name has from 1 to %d characters", maxLockName)
	}
	return nil
}

type lockResult = gosql.Null[int64]

func lockNumber(n int64) lockResult { return lockResult{V: n, Valid: true} }

// locker has one session's locks. Only the cluster's coordinator gives them out, so each has one holder in the whole
// cluster, and ends with its connection.
type locker interface {
	call(ctx context.Context, c lockCall) (lockResult, error)
	// checkValid stops the writes of a session whose locks may have been given out again.
	checkValid() error
	// tenure is the one in which the session holds locks, or zero.
	tenure() uint64
	// close frees them all. The locker may be used again.
	close()
}

// namedLocks are one session's part in GET_LOCK and its kin.
type namedLocks struct {
	locker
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
		l.locker.close()
	}
}

// Tenure has the log refuse the write of a holder whose node has yet to hear that it lost its place.
func (r rules) Tenure() uint64 { return r.s.namedLocks.tenure() }

// eval is the function's evaluator.
func (f lockFunction) eval(s *Session, ctx *sql.Context, args []string) (any, error) {
	c := lockCall{Function: f}
	if f != releaseAllLocks {
		c.Name = []byte(args[0])
	}
	if err := c.check(); err != nil {
		return nil, err
	}
	if f == getLock {
		seconds, _ := strconv.ParseFloat(args[1], 64)
		if seconds < 0 || seconds > math.MaxInt32 {
			seconds = math.MaxInt32
		}
		c.Wait = time.Duration(seconds * float64(time.Second))
	}
	result, err := s.namedLocks.call(ctx, c)
	switch {
	case err != nil || !result.Valid:
		return nil, err
	case f == releaseAllLocks:
		return result.V, nil
	case f == isUsedLock:
		return uint32(result.V), nil
	case f == getLock && result.V == 1:
		s.namedLocks.watchUser(s.client)
		s.tx.behind = s.tx.unread
	}
	return int8(result.V), nil
}

// keptLocks is a locker on the node that may be the coordinator.
type keptLocks struct {
	engine *Engine
	// all is the tenure in which the session holds its locks, or last looked for one.
	all    *namedlock.Tenure
	holder *namedlock.Holder
}

func (e *Engine) newKeptLocks(connection uint32) *keptLocks {
	return &keptLocks{engine: e, all: e.locks.Of(0), holder: &namedlock.Holder{Connection: connection}}
}

func (l *keptLocks) close() { l.all.ReleaseAll(l.holder) }

func (l *keptLocks) call(ctx context.Context, c lockCall) (lockResult, error) {
	switch c.Function {
	case releaseAllLocks:
		return lockNumber(l.all.ReleaseAll(l.holder)), nil
	case releaseLock:
		return l.release(c.name()), nil
	}
	if err := l.engine.config.Node.Coordinates(); err != nil {
		return lockResult{}, notCoordinator(err)
	}
	if err := l.confirmTenure(ctx); err != nil {
		return lockResult{}, err
	}
	switch holder := l.all.Holder(c.name()); {
	case c.Function == getLock:
		return l.take(ctx, c.name(), c.Wait)
	case c.Function == isFreeLock && holder == nil:
		return lockNumber(1), nil
	case c.Function == isFreeLock:
		return lockNumber(0), nil
	case holder == nil:
		return lockResult{}, nil
	case holder.Node != l.holder.Node:
		return lockNumber(int64(holder.Connection | onOtherNode)), nil
	default:
		return lockNumber(int64(holder.Connection)), nil
	}
}

// confirmTenure is enterTenure once the node has caught up: one that is behind may have lost its place without knowing.
func (l *keptLocks) confirmTenure(ctx context.Context) error {
	view, err := l.engine.config.Node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	view.Release()
	return l.enterTenure()
}

// enterTenure moves the session to the tenure that is in force, unless it holds locks in another.
func (l *keptLocks) enterTenure() error {
	node := l.engine.config.Node
	err, current := node.Coordinates(), l.all
	if err == nil {
		current = l.engine.locks.Of(node.Sequencer().Tenure())
	}
	if l.holder.HoldsAny() && (err != nil || current != l.all) {
		return voidLocks(cmp.Or(err, errOtherTenure))
	} else if err != nil {
		return notCoordinator(err)
	}
	l.all = current
	return nil
}

func (l *keptLocks) tenure() uint64 {
	if l.holder.HoldsAny() {
		return l.all.Number
	}
	return 0
}

func notCoordinator(cause error) error {
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState,
		"named locks are kept by one node of the cluster: %s", cause)
}

func voidLocks(cause error) error {
	return notCoordinator(fmt.Errorf("%w, so this session's are void; call RELEASE_ALL_LOCKS()", cause))
}

func (l *keptLocks) checkValid() error {
	if !l.holder.HoldsAny() {
		return nil
	}
	return l.enterTenure()
}

func (l *keptLocks) take(ctx context.Context, name string, wait time.Duration) (lockResult, error) {
	timeout := time.NewTimer(wait)
	defer timeout.Stop()
	defer func() { l.all.StopWaiting(l.holder) }()
	for {
		freed, err := l.all.Take(l.holder, name, wait > 0)
		if err != nil {
			return lockResult{}, err
		}
		if freed == nil {
			// What follows must see the work of the last holder, whose last write may still be on its way.
			// One at an earlier process or in an earlier tenure has been fenced off since confirmTenure's read.
			if err := l.engine.repo.Settle(ctx, vcs.AllDoubts); err != nil {
				l.all.Release(name)
				return lockResult{}, err
			}
			return lockNumber(1), nil
		}
		select {
		case <-freed:
			l.all.StopWaiting(l.holder)
			if err := l.confirmTenure(ctx); err != nil { // it may have ended meanwhile
				return lockResult{}, err
			}
		case <-timeout.C:
			return lockNumber(0), nil
		case <-ctx.Done():
			return lockResult{}, ctx.Err()
		}
	}
}

func (l *keptLocks) release(name string) lockResult {
	void := l.enterTenure() != nil
	switch l.all.Holder(name) {
	case nil:
		return lockResult{}
	case l.holder:
		if l.all.Release(name); !void {
			return lockNumber(1)
		}
	}
	return lockNumber(0)
}
