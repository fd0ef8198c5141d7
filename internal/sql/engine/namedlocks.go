package engine

import (
	"cmp"
	"context"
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
)

var errOtherTenure = errors.New("another node may have had that place meanwhile")

// namedLocks are one session's part in GET_LOCK and its kin. Only the cluster's coordinator gives out locks, so each
// has one holder in the whole cluster, and ends with its connection.
type namedLocks struct {
	node  repo.Node
	table *namedlock.Table
	// all is the tenure in which the session holds its locks, or last looked for one.
	all    *namedlock.Tenure
	holder namedlock.Holder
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
		l.all.ReleaseAll(&l.holder)
	}
}

func onLocks(method func(*namedLocks, *sql.Context, []string) (any, error)) evaluator {
	return func(s *Session, ctx *sql.Context, args []string) (any, error) {
		return method(&s.namedLocks, ctx, args)
	}
}

func (l *namedLocks) releaseAll(ctx *sql.Context, _ []string) (any, error) {
	var total int64
	for _, name := range l.all.HeldBy(&l.holder) {
		count := l.takes(name)
		l.giveUp(sessionOf(ctx).Statement(), name, count)
		total += count
	}
	return total, nil
}

// holderOf returns nil for a lock that is free, or that the statement has released.
func (l *namedLocks) holderOf(name string) *namedlock.Holder {
	if holder := l.all.Holder(name); holder != &l.holder || l.takes(name) > 0 {
		return holder
	}
	return nil
}

// lockName checks that this node can speak for the cluster about a lock, and gives the name by which it is kept.
func (l *namedLocks) lockName(ctx *sql.Context, name string) (string, error) {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxLockName {
		return "", mysql.NewSQLError(erLockName, "42000", "a lock's name has from 1 to %d characters", maxLockName)
	}
	if err := l.node.Coordinates(); err != nil {
		return "", notCoordinator(err)
	}
	return strings.ToLower(name), l.confirmTenure(ctx)
}

// confirmTenure is enterTenure once the node has caught up: one that is behind may have lost its place without knowing.
func (l *namedLocks) confirmTenure(ctx context.Context) error {
	view, err := l.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return err
	}
	view.Release()
	return l.enterTenure()
}

// enterTenure moves the session to the tenure that is in force, unless it holds locks in another.
func (l *namedLocks) enterTenure() error {
	err, current := l.node.Coordinates(), l.all
	if err == nil {
		current = l.table.Of(l.node.Sequencer().Tenure())
	}
	if l.holder.HoldsAny() && (err != nil || current != l.all) {
		err = fmt.Errorf("%w, so this session's are void; call RELEASE_ALL_LOCKS()", cmp.Or(err, errOtherTenure))
	}
	if err != nil {
		return notCoordinator(err)
	}
	l.all = current
	return nil
}

// Tenure has the log refuse the write of a holder whose node has yet to hear that it lost its place.
func (r rules) Tenure() uint64 {
	if l := &r.s.namedLocks; l.holder.HoldsAny() {
		return l.all.Number
	}
	return 0
}

func notCoordinator(cause error) error {
	return mysql.NewSQLError(mysql.EROptionPreventsStatement, mysql.SSUnknownSQLState,
		"named locks are kept by one node of the cluster: %s", cause)
}

// checkValid stops the writes of a session whose locks another node may have given out again.
func (l *namedLocks) checkValid() error {
	if !l.holder.HoldsAny() {
		return nil
	}
	return l.enterTenure()
}

func (l *namedLocks) getLock(ctx *sql.Context, args []string) (any, error) {
	name, err := l.lockName(ctx, args[0])
	if err != nil {
		return nil, err
	}
	seconds, _ := strconv.ParseFloat(args[1], 64)
	if seconds < 0 || seconds > math.MaxInt32 {
		seconds = math.MaxInt32
	}
	timeout := time.NewTimer(time.Duration(seconds * float64(time.Second)))
	defer timeout.Stop()
	defer func() { l.all.StopWaiting(&l.holder) }()
	s := sessionOf(ctx)
	for {
		if seconds > 0 && l.all.Holder(name) != &l.holder {
			l.releaseForgotten()
		}
		freed, err := l.all.Take(&l.holder, name, seconds > 0)
		if err != nil {
			return nil, err
		}
		if freed == nil {
			// What follows must see the work of the last holder, whose last write may still be on its way.
			// One at an earlier process or in an earlier tenure has been fenced off since lockName's read.
			if err := s.engine.repo.Settle(ctx, vcs.AllDoubts); err != nil {
				l.all.Release(name)
				return nil, err
			}
			l.callsOn(name).taken++
			l.watchUser(s.client)
			s.tx.behind = s.tx.unread
			return int8(1), nil
		}
		if seconds > 0 {
			s.tx.GiveUpTurns() // the holder may have to write before it lets go
		}
		select {
		case <-freed:
			l.all.StopWaiting(&l.holder)
			if err := l.confirmTenure(ctx); err != nil { // it may have ended meanwhile
				return nil, err
			}
		case <-timeout.C:
			return int8(0), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (l *namedLocks) releaseLock(ctx *sql.Context, args []string) (any, error) {
	name := strings.ToLower(args[0])
	void := l.enterTenure() != nil
	switch l.holderOf(name) {
	case nil:
		return nil, nil
	case &l.holder:
		if l.giveUp(sessionOf(ctx).Statement(), name, 1); !void {
			return int8(1), nil
		}
	}
	return int8(0), nil
}

func (l *namedLocks) isUsedLock(ctx *sql.Context, args []string) (any, error) {
	name, err := l.lockName(ctx, args[0])
	if holder := l.holderOf(name); holder != nil && err == nil {
		return holder.Connection, nil
	}
	return nil, err
}

func (l *namedLocks) isFreeLock(ctx *sql.Context, args []string) (any, error) {
	holder, err := l.isUsedLock(ctx, args)
	if holder != nil {
		return int8(0), nil
	}
	return int8(1), err
}
