package engine

import (
	"errors"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
)

const (
	maxLockName = 64
	erLockName  = 3057
)

var errVoidLocks = errors.New("another may have had that place, so this session's are void; SELECT RELEASE_ALL_LOCKS()")

// namedLocks are one session's part in GET_LOCK and its kin. Only the cluster's coordinator gives out locks, so each
// has one holder in the whole cluster, and ends with its connection.
type namedLocks struct {
	node   repo.Node
	tables *namedlock.Tables
	// all is the table in which the session holds its locks, or last looked for one.
	all    *namedlock.Table
	holder namedlock.Holder
}

func onLocks(method func(*namedLocks, *sql.Context, []string) (any, error)) evaluator {
	return func(s *Session, ctx *sql.Context, args []string) (any, error) {
		return method(&s.namedLocks, ctx, args)
	}
}

func (l *namedLocks) releaseAll(*sql.Context, []string) (any, error) {
	return l.all.ReleaseAll(&l.holder), nil
}

// lockName checks that this node can speak for the cluster about a lock, and gives the name by which it is kept.
func (l *namedLocks) lockName(ctx *sql.Context, name string) (string, error) {
	if length := utf8.RuneCountInString(name); length == 0 || length > maxLockName {
		return "", mysql.NewSQLError(erLockName, "42000", "a lock's name has from 1 to %d characters", maxLockName)
	}
	if _, err := l.node.Coordinates(); err != nil {
		return "", notCoordinator(err)
	}
	// A node that is cut off may have lost its place without knowing.
	view, err := l.node.Read(ctx, repo.Need{Latest: true})
	if err != nil {
		return "", err
	}
	view.Release()
	return strings.ToLower(name), l.enterTenure()
}

// enterTenure moves the session to the table that is in force, unless it holds locks in another.
func (l *namedLocks) enterTenure() error {
	tenure, err := l.node.Coordinates()
	if l.holder.HoldsAny() && (err != nil || l.all != l.tables.Of(tenure)) {
		return notCoordinator(errVoidLocks)
	}
	if err != nil {
		return notCoordinator(err)
	}
	l.all = l.tables.Of(tenure)
	return nil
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
	for {
		freed, err := l.all.Take(&l.holder, name, seconds > 0)
		if err != nil {
			return nil, err
		}
		if freed == nil {
			// What follows must see the work of the last holder.
			s := sessionOf(ctx)
			s.tx.behind = s.current.firstRead
			return int8(1), nil
		}
		select {
		case <-freed:
			l.all.StopWaiting(&l.holder)
			if _, err := l.lockName(ctx, name); err != nil { // the tenure may have ended meanwhile
				return nil, err
			}
		case <-timeout.C:
			return int8(0), nil
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
}

func (l *namedLocks) releaseLock(_ *sql.Context, args []string) (any, error) {
	name := strings.ToLower(args[0])
	void := l.enterTenure() != nil
	switch l.all.Holder(name) {
	case nil:
		return nil, nil
	case &l.holder:
		if l.all.Release(name); !void {
			return int8(1), nil
		}
	}
	return int8(0), nil
}

func (l *namedLocks) isUsedLock(ctx *sql.Context, args []string) (any, error) {
	name, err := l.lockName(ctx, args[0])
	if err != nil {
		return nil, err
	}
	if holder := l.all.Holder(name); holder != nil {
		return holder.Connection, nil
	}
	return nil, nil
}

func (l *namedLocks) isFreeLock(ctx *sql.Context, args []string) (any, error) {
	holder, err := l.isUsedLock(ctx, args)
	if holder != nil {
		return int8(0), nil
	}
	return int8(1), err
}
