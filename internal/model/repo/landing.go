package repo

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"
)

// Landings remembers when a node last asked for the leader's writes to land, and was told that they had.
type Landings struct{ asked atomic.Pointer[time.Time] }

// Await takes the first step of a read that has TakenBy. A leader that gives no answer is left to the next step: if it
// is out of reach, Latest fails too, and otherwise it or a relay runs a release that lacks the question.
func (l *Landings) Await(ctx context.Context, need Need, stillLanding func(context.Context) (bool, error)) error {
	if last := l.asked.Load(); need.TakenBy.IsZero() || last != nil && !last.Before(need.TakenBy) {
		return nil
	}
	asked := time.Now()
	still, err := stillLanding(ctx)
	if still {
		return fmt.Errorf("%w: the primaries are still saving a write from that time", ErrStale)
	}
	if err == nil {
		l.asked.Store(&asked)
	}
	return nil
}
