package engine

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/vcs"
)

// guest stands in for a follower's session, on a voter.
type guest struct {
	engine  *Engine
	changes *vcs.Guest
	locks   *keptLocks
}

// NewGuest returns a guest whose subjects must all be ended.
func (e *Engine) NewGuest() access.Guest {
	return &guest{engine: e, changes: e.repo.NewGuest(), locks: e.newKeptLocks(0)}
}

func (g *guest) Answer(ctx context.Context, e access.Errand) (_ []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil { // as in a statement, a panic fails one transaction
			g.engine.config.Logger.Error("a request of a follower panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %w: %v", repo.ErrUnknownOutcome, errPanic, cause)
		}
	}()
	if e.Subject == repo.Locks {
		return g.answerLockCall(ctx, e)
	}
	return g.changes.Answer(ctx, e, g.locks.tenure())
}

func (g *guest) answerLockCall(ctx context.Context, e access.Errand) ([]byte, error) {
	var asked lockErrand
	if err := cbor.Unmarshal(e.Body, &asked); err != nil {
		return nil, err
	} else if err := asked.check(); err != nil {
		return nil, err
	} else if e.Rights.Highest() < access.ReadOnly {
		return nil, fmt.Errorf("%w: user '%s' may read no data, and so take no lock", access.ErrDenied, e.Rights.Name)
	}
	if !g.Keeps(repo.Locks) { // the last call may have been another session's
		g.locks.holder = &namedlock.Holder{Node: e.Origin.Voter, Connection: asked.Connection}
	}
	value, err := g.locks.call(ctx, asked.lockCall)
	if err == nil && asked.Function == getLock && value.V == 1 {
		// The position of the reply must include the last holder's work.
		if err = g.locks.confirmTenure(ctx); err != nil {
			g.locks.release(asked.name())
		}
	}
	said := lockReply{Value: value, Tenure: g.locks.tenure()}
	if said.Refusal, _ = errors.AsType[*mysql.SQLError](err); err != nil && said.Refusal == nil {
		return nil, err
	}
	return cbor.Marshal(said)
}

func (g *guest) Keeps(subject repo.Subject) bool {
	if subject == repo.Locks {
		return g.locks.holder.HoldsAny()
	}
	return g.changes.HoldsTurns()
}

func (g *guest) End(subject repo.Subject) {
	if subject == repo.Locks {
		g.locks.close()
	} else {
		g.changes.End()
	}
}
