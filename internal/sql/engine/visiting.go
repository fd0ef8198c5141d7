package engine

import (
	"context"
	"errors"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// This file has what a session does differently on a follower that takes writes.

// writesFromHere reports whether the view that a follower is about to open is the base of this statement's write, and
// whether it may be that of a later one. It must then be the latest, as it is on a voter. The commit would catch a row that
// has changed, but a statement that is refused, or finds nothing to change, has no commit.
func (s *Session) writesFromHere() (now, later bool) {
	if s.engine.uplink == nil || s.tx == nil || !s.engine.uplink.Accepting() {
		return false, false
	}
	opensTransaction := s.spansStatements() && !s.tx.Started() && !s.current.incidental
	readOnly, writes := s.traits.readOnly, isRepeatable(s.current.meant.AST)
	switch ast := s.current.meant.AST.(type) {
	case *sqlparser.Begin:
		if opensTransaction = true; ast.TransactionCharacteristic != "" {
			readOnly = ast.TransactionCharacteristic == sqlparser.TxReadOnly
		}
	case *sqlparser.LockTables:
		opensTransaction = true
	case *sqlparser.Load, *sqlparser.DBDDL:
		writes = true
	case *sqlparser.Call:
		writes = !isCallOf(ast, "dolt_checkout") || len(ast.Params) > 1
	}
	if readOnly || !writes && !opensTransaction || s.client.Rights().Highest() < access.ReadWrite {
		return false, false
	}
	return writes, opensTransaction
}

// lockErrand and lockReply take a lockCall to the coordinator and back.
type lockErrand struct {
	lockCall
	Connection uint32
}

type lockReply struct {
	Value   lockResult
	Tenure  uint64
	Refusal *mysql.SQLError
}

var errLocksLost = errors.New("this node has lost its connection to that one")

// distantLocks is a locker that asks the coordinator.
type distantLocks struct {
	session *Session
	// held counts the takes of each lock. While it has any, they are those of the tenure heldIn, until lost is closed.
	held   map[string]int64
	heldIn uint64
	lost   <-chan struct{}
}

func (l *distantLocks) call(ctx context.Context, c lockCall) (lockResult, error) {
	value, err := l.ask(ctx, c)
	if l.checkValid() != nil && c.Function.releases() {
		return l.forget(c), nil
	} else if err != nil {
		return value, err
	}
	if c.Function.releases() {
		l.forget(c)
	} else if c.Function == getLock && value.V == 1 {
		if l.held == nil {
			l.held = map[string]int64{}
		}
		l.held[c.name()]++
	}
	return value, nil
}

func (l *distantLocks) ask(ctx context.Context, c lockCall) (lockResult, error) {
	if err := l.checkValid(); err != nil {
		return lockResult{}, err
	}
	if len(l.held) == 0 && !l.session.engine.uplink.Accepting() {
		if c.Function.releases() {
			return l.forget(c), nil
		}
		return lockResult{}, notCoordinator(l.session.engine.config.Node.Coordinates())
	}
	body, err := cbor.Marshal(lockErrand{c, l.session.client.ID})
	if err != nil {
		return lockResult{}, err
	}
	reply, err := l.session.visit.Ask(ctx, repo.Errand{Subject: repo.Locks, Body: body, Locked: len(l.held) > 0})
	if err != nil {
		return lockResult{}, err
	}
	var said lockReply
	if err := cbor.Unmarshal(reply.Body, &said); err != nil {
		return lockResult{}, err
	} else if said.Refusal != nil {
		return lockResult{}, said.Refusal
	}
	l.heldIn, l.lost = said.Tenure, reply.Lost
	if c.Function == getLock { // what follows must see the work of the last holder
		l.session.lastWrite = max(l.session.lastWrite, reply.Position)
	}
	return said.Value, nil
}

// forget notes a release, and returns its result for locks that are void.
func (l *distantLocks) forget(c lockCall) lockResult {
	if c.Function == releaseAllLocks {
		var count int64
		for _, takes := range l.held {
			count += takes
		}
		clear(l.held)
		return lockNumber(count)
	}
	name := c.name()
	if l.held[name] == 0 {
		return lockResult{}
	}
	if l.held[name]--; l.held[name] == 0 {
		delete(l.held, name)
	}
	return lockNumber(0)
}

func (l *distantLocks) checkValid() error {
	if len(l.held) > 0 && parallel.IsClosed(l.lost) {
		return voidLocks(errLocksLost)
	}
	return nil
}

func (l *distantLocks) tenure() uint64 {
	if len(l.held) == 0 {
		return 0
	}
	return l.heldIn
}

func (l *distantLocks) close() {
	clear(l.held)
	l.session.visit.End(repo.Locks)
}
