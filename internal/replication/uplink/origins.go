package uplink

import (
	"context"
	"errors"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// origins numbers the follower's writes, so that any voter can void one that another has. The group knows one run of
// each follower, and beginning a run voids all tickets of the one before.
type origins struct {
	fence func(ctx context.Context, upTo reflog.Ticket) error
	// fencing has a token while a fence is under way.
	fencing chan struct{}

	mu sync.Mutex
	// last is the last ticket that was given. Its run is zero until one has begun.
	last reflog.Ticket
	// displaced says that the group no longer knows that run.
	displaced bool
	// abandoned is the highest number of a write whose outcome is unknown. Those up to void are settled.
	abandoned, void uint64
}

// issue begins a run if need be. It fails with repo.ErrUnavailable.
func (o *origins) issue(ctx context.Context) (reflog.Ticket, error) {
	o.mu.Lock()
	runs := o.runs()
	o.mu.Unlock()
	if !runs {
		if err := o.settle(ctx, true); err != nil {
			return reflog.Ticket{}, unavailable(err)
		}
	}
	o.mu.Lock()
	defer o.mu.Unlock()
	o.last.Number++
	return o.last, nil
}

func (o *origins) runs() bool { return o.last.Run != 0 && !o.displaced }

func (o *origins) abandon(t reflog.Ticket) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.abandoned = max(o.abandoned, t.Number)
}

// noteVoid takes a ticket that the group has refused. If no fence of this run has reached it, the run itself is over.
func (o *origins) noteVoid(t reflog.Ticket) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.displaced = o.displaced || t.Run == o.last.Run && t.Number > o.abandoned
}

// due returns the fence to send, or zero, and the number up to which it settles the writes.
func (o *origins) due(needsRun bool) (_ reflog.Ticket, settles uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	switch inDoubt := o.abandoned > o.void; {
	case !o.runs() && (needsRun || inDoubt):
		// Each try has a run of its own. So one that arrives late cannot bring back a run that has given tickets.
		return reflog.Ticket{Run: rand.Uint64() | 1}, o.abandoned //nolint:gosec // it need only differ
	case inDoubt:
		return reflog.Ticket{Run: o.last.Run, Number: o.abandoned}, o.abandoned
	}
	return reflog.Ticket{}, 0
}

// settle voids the abandoned tickets. With needsRun it also makes sure that a run has begun.
func (o *origins) settle(ctx context.Context, needsRun bool) error {
	if fence, _ := o.due(needsRun); fence.Run == 0 {
		return nil
	}
	select {
	case o.fencing <- struct{}{}:
		defer func() { <-o.fencing }()
	case <-time.After(lineWait):
		return errors.New("no primary has answered this node's last request")
	case <-ctx.Done():
		return ctx.Err()
	}
	for tries := 1; ; tries++ {
		fence, settles := o.due(needsRun)
		if fence.Run == 0 {
			return nil
		}
		err := o.fence(ctx, fence)
		if err == nil {
			o.noteFenced(fence, settles)
		}
		if _, lost := errors.AsType[*repo.UnansweredError](err); !lost || tries == maxTries || ctx.Err() != nil {
			return err
		}
	}
}

func (o *origins) noteFenced(fence reflog.Ticket, settles uint64) {
	o.mu.Lock()
	defer o.mu.Unlock()
	if o.void = settles; fence.Number == 0 {
		o.last.Run, o.displaced = fence.Run, false
	}
}
