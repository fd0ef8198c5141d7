package engine

import (
	"context"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/dolthub/vitess/go/mysql"
	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/model/access"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/sql/engine/namedlock"
	"github.com/relaychain/relaychain/internal/sql/limits"
	"github.com/relaychain/relaychain/internal/sql/pushcheck"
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
	rules := vcs.Rules{CheckMoves: pushcheck.CheckMoves, CheckEdit: pushcheck.CheckEdit}
	return &guest{engine: e, changes: e.repo.NewGuest(rules), locks: e.newKeptLocks(namedlock.Holder{})}
}

// AwaitTurns is that of vcs.Repo, for a push.
func (e *Engine) AwaitTurns(ctx context.Context, p *reflog.Proposal, stage repo.Stage) (release func(), _ error) {
	return e.repo.AwaitTurns(ctx, p, stage)
}

// Answer is stopped near the memory_limit, as a statement is.
func (g *guest) Answer(ctx context.Context, e access.Errand) ([]byte, error) {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	share := g.engine.memory.Start(ctx, stop)
	defer share.End()
	var body []byte
	err := share.Claim(int64(len(e.Body)))
	if err == nil {
		body, err = g.answer(ctx, e)
	}
	switch cause := context.Cause(ctx); {
	case err == nil || mayHaveWritten(err):
		return body, err
	case errors.Is(err, limits.ErrMemory), errors.Is(cause, limits.ErrMemory):
		return nil, memory.ErrShort
	case errors.Is(cause, context.DeadlineExceeded):
		err = errUserTimeout
	}
	coded := MySQLError(err)
	if own, isSQL := errors.AsType[*mysql.SQLError](err); isSQL { // whose text would repeat its number
		err = errors.New(own.Message)
	}
	return nil, &repo.CodedError{Number: coded.Num, State: coded.State, Cause: err}
}

func (g *guest) answer(ctx context.Context, e access.Errand) (_ []byte, err error) {
	defer func() {
		if cause := recover(); cause != nil { // as in a statement, a panic fails one transaction
			g.engine.config.Logger.Error("a request of a follower panicked", "cause", cause, "stack", string(debug.Stack()))
			err = fmt.Errorf("%w: %w: %v", repo.ErrUnknownOutcome, errPanic, cause)
		}
	}()
	if e.Subject == repo.Locks {
		return g.answerOfLocks(ctx, e)
	}
	return g.changes.Answer(ctx, e, g.locks.tenure())
}

func (g *guest) answerOfLocks(ctx context.Context, e access.Errand) (_ []byte, err error) {
	var asked lockErrand
	if err := cbor.Unmarshal(e.Body, &asked); err != nil {
		return nil, err
	} else if err := requireLockTaker(e.Rights); err != nil {
		return nil, err
	}
	if !g.Keeps(repo.Locks) { // the last call may have been another session's
		g.locks = g.engine.newKeptLocks(namedlock.Holder{Node: e.Origin.Voter, Connection: asked.Connection})
	}
	var said lockReply
	switch name := string(asked.Name); {
	case asked.Take:
		said.Done, err = g.take(ctx, asked)
	case asked.Release > 0:
		said.Done = g.locks.release(name, asked.Release)
	default:
		said.Holder, err = g.locks.holder(ctx, name, asked.Certain)
	}
	if err != nil {
		return nil, err
	}
	said.Tenure = g.locks.tenure()
	return cbor.Marshal(said)
}

func (g *guest) take(ctx context.Context, asked lockErrand) (bool, error) {
	name := string(asked.Name)
	if _, err := lockName(name); err != nil {
		return false, err
	}
	taken, _, err := g.locks.take(ctx, name, asked.Wait, func() {})
	if !taken {
		return false, err
	}
	// The position of the reply must include the last holder's work.
	if err = g.locks.confirmTenure(ctx); err != nil {
		g.locks.release(name, 1)
	}
	return err == nil, err
}

func (g *guest) Keeps(subject repo.Subject) bool {
	if subject == repo.Locks {
		return g.locks.own.HoldsAny()
	}
	return g.changes.HoldsTurns()
}

func (g *guest) End(subject repo.Subject) {
	if subject == repo.Locks {
		g.locks.releaseAll()
	} else {
		g.changes.End()
	}
}
