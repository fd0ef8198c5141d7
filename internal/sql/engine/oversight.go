package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/memory"
	"github.com/relaychain/relaychain/internal/base/turns"
	"github.com/relaychain/relaychain/internal/sql/limits"
)

// Every statement runs under oversight, whichever way answers it: it is listed, KILL and its time limits end it, so does
// the guard of memory, and it takes turns. The planner's has that from the start, and a lookup from when it waits, lasts,
// or is looked for among the processes.

// terms are all that oversight needs to know of a statement.
type terms struct {
	text, database string
	// deadline is the transaction's. The two others are zero if there is no such limit.
	deadline                   time.Time
	executionTime, userTimeout time.Duration
	isQuery                    bool
}

// terms are those of the statement that has entered.
func (s *Session) terms() terms {
	ast, timeout := s.Statement(), s.current.rights.Limits.Timeout
	if timeout > 0 {
		timeout = max(timeout-s.lookups.wasted, time.Nanosecond)
	}
	return terms{
		text: s.current.text, database: s.GetCurrentDatabase(), deadline: s.tx.deadline,
		executionTime: s.settings.guards.timeLimit(ast), userTimeout: timeout,
		isQuery: ast == nil || s.current.meant.IsQuery(),
	}
}

type oversight struct {
	ctx context.Context //nolint:containedctx // the statement's
	// kill ends the context, as KILL does.
	kill  context.CancelFunc
	share *limits.Share
	// end must follow the statement.
	end func()
}

// oversee may be called from any of the statement's goroutines.
func (s *Session) oversee(ctx context.Context, t terms) oversight {
	ctx, kill := context.WithDeadline(ctx, t.deadline)
	ctx, endTimer := withTimeLimit(ctx, t.executionTime, errExecutionTime)
	ctx, endTimeout := withTimeLimit(ctx, t.userTimeout, errUserTimeout)
	ctx, stop := context.WithCancelCause(ctx)
	share := s.engine.memory.Start(ctx, stop)
	s.activity.begin(t.text, t.database, kill)
	task := &turns.Task{User: s.client.User, Kind: turns.Write}
	if t.isQuery { // only that is shed, since nothing is lost with it
		task.Kind, task.Shed = turns.Read, func() { stop(errOverloaded) }
	}
	return oversight{turns.With(limits.With(ctx, share), task), kill, share, func() {
		s.activity.begin("", s.GetCurrentDatabase(), nil)
		share.End()
		memory.ClientOf(ctx).Repay()
		stop(nil)
		endTimeout()
		endTimer()
		kill()
	}}
}

func withTimeLimit(ctx context.Context, limit time.Duration, cause error) (context.Context, context.CancelFunc) {
	if limit == 0 {
		return ctx, func() {}
	}
	return context.WithTimeoutCause(ctx, limit, cause)
}

// unwatchedWork is how long a lookup works without oversight, which would cost a short one as much again.
const unwatchedWork = 200 * time.Microsecond

var processStart = time.Now()

// lookupContext comes under oversight by itself. Whoever waits must ask for Done, and whoever works for long must ask for
// Err, so no path of a lookup can forget that. It serves one lookup after another, until one of them has been overseen.
type lookupContext struct {
	parent context.Context //nolint:containedctx // as any derived context has
	s      *Session
	// due is when unwatchedWork ends, counted from processStart. It is zero until the first call of Err.
	due      atomic.Int64
	overseen atomic.Pointer[oversight]

	mu        sync.Mutex
	isRunning bool
	terms     terms
	// These are set with overseen.
	since   time.Time
	unwatch func()
}

func (c *lookupContext) begin(t terms) {
	c.mu.Lock()
	c.isRunning, c.terms = true, t
	c.mu.Unlock()
}

// end reports whether the context can serve the next lookup.
func (c *lookupContext) end() bool {
	c.mu.Lock()
	c.isRunning, c.terms = false, terms{}
	c.mu.Unlock()
	if o := c.overseen.Load(); o != nil {
		c.unwatch()
		o.end()
		return false
	}
	if c.due.Load() != 0 {
		c.due.Store(0)
	}
	return true
}

// oversee gives the parent between two lookups.
func (c *lookupContext) oversee() context.Context {
	if c.overseen.Load() == nil {
		c.mu.Lock()
		defer c.mu.Unlock()
		if c.isRunning && c.overseen.Load() == nil {
			c.since = time.Now()
			o := c.s.oversee(c.parent, c.terms)
			if c.unwatch = func() {}; c.s.client.Watch != nil {
				c.unwatch = c.s.client.Watch(o.kill)
			}
			c.overseen.Store(&o)
		}
	}
	return c.current()
}

func (c *lookupContext) current() context.Context {
	if o := c.overseen.Load(); o != nil {
		return o.ctx
	}
	return c.parent
}

func (c *lookupContext) Done() <-chan struct{}       { return c.oversee().Done() }
func (c *lookupContext) Deadline() (time.Time, bool) { return c.oversee().Deadline() }
func (c *lookupContext) Value(key any) any           { return c.current().Value(key) }

func (c *lookupContext) Err() error {
	if c.overseen.Load() == nil {
		if now, due := time.Since(processStart), c.due.Load(); due == 0 {
			c.due.Store(int64(now + unwatchedWork))
		} else if int64(now) >= due {
			c.oversee()
		}
	}
	return c.current().Err()
}
