package engine

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/mysql"

	"github.com/relaychain/relaychain/internal/model/repo"
)

const (
	maxLockName = 64
	erLockName  = 3057
)

// findLockFunction knows GET_LOCK and its kin. Only the cluster's coordinator gives out locks, so each has one holder
// in the whole cluster, and ends with its connection.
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
		all := func(s *Session, _ *sql.Context, _ []string) (any, error) {
			return s.engine.locks.ReleaseAll(&s.holder), nil
		}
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
	if !s.holder.HoldsAny() {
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
	defer s.engine.locks.StopWaiting(&s.holder)
	for {
		freed, err := s.engine.locks.Take(&s.holder, name, seconds > 0)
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
	switch s.engine.locks.Holder(name) {
	case nil:
		return nil, nil
	case &s.holder:
		s.engine.locks.Release(name)
		return int8(1), nil
	}
	return int8(0), nil
}

func (s *Session) isUsedLock(ctx *sql.Context, args []string) (any, error) {
	name, err := s.lockName(ctx, args[0])
	if holder := s.engine.locks.Holder(name); holder != nil {
		return holder.Connection, nil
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
