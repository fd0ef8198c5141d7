package repo

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// landingWait bounds the wait for the leader's answer, which it gives within a second.
const landingWait = 3 * time.Second

// Landings remembers the last time that the leader told a node that its writes had landed.
type Landings struct{ last atomic.Pointer[landing] }

type landing struct{ asked, answered time.Time }

// Await takes the first step of a read that has TakenBy, and gives what the read then needs. If the leader is out of
// reach, or a release on the way lacks the question, that is what it needed before: the node's bounds still decide.
func (l *Landings) Await(
	ctx context.Context, need Need, stillLanding func(context.Context) (bool, error),
) (Need, error) {
	if need.TakenBy.IsZero() {
		return need, nil
	}
	if last := l.last.Load(); last != nil && !last.asked.Before(need.TakenBy) {
		need.MaxStaleness = min(need.MaxStaleness, max(time.Since(last.answered), 1))
		return need, nil
	}
	ctx, cancel := context.WithTimeout(ctx, landingWait)
	defer cancel()
	asked := time.Now()
	still, err := stillLanding(ctx)
	if still {
		return need, fmt.Errorf("%w: the primaries are still saving a write from that time", ErrStale)
	}
	if err == nil {
		l.last.Store(&landing{asked, time.Now()})
		need.Latest = true
	}
	return need, nil
}
