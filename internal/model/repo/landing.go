package repo

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

const (
	// landingWait covers an election or a change of upstream. The leader itself answers within a second.
	landingWait  = 5 * time.Second
	landingRetry = 100 * time.Millisecond
)

// Landings remembers the last time that the leader told a node that its writes had landed.
type Landings struct{ last atomic.Pointer[landing] }

type landing struct{ asked, answered time.Time }

// Await takes the first step of a read that has TakenBy, and gives what the read then needs. A proof cannot stand in for
// the leader's answer, since proofs go on while disks stall. It must do only if a release on the way lacks the question,
// which stillLanding says with errors.ErrUnsupported.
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
	for {
		asked := time.Now()
		switch still, err := stillLanding(ctx); {
		case still:
			return need, fmt.Errorf("%w: the primaries are still saving a write from that time", ErrStale)
		case err == nil:
			l.last.Store(&landing{asked, time.Now()})
			need.Latest = true
			return need, nil
		case errors.Is(err, errors.ErrUnsupported):
			return need, nil
		case !parallel.Sleep(ctx, landingRetry):
			return need, fmt.Errorf("%w: the log has nothing after that time, and the leader cannot be asked whether "+
				"it is still saving a write from then: %s", ErrStale, err.Error())
		}
	}
}
