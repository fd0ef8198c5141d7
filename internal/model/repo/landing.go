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
	// A read waits for landingWait. Its question lives on, since each hop costs some round trips and a distant node
	// would otherwise never have an answer.
	landingWait  = 10 * time.Second
	questionLife = time.Minute
	// retryFor covers an election or a change of upstream.
	retryFor      = 5 * time.Second
	retryInterval = 100 * time.Millisecond
)

// Landings remembers the last time that the leader told a node that its writes had landed.
type Landings struct{ last atomic.Pointer[landing] }

type landing struct{ asked, answered time.Time }

// Await takes the first step of a read that has TakenBy, and gives what the read then needs. A proof cannot stand in for
// the leader's answer, since proofs go on while disks stall.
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
	asking, stop := context.WithTimeout(context.WithoutCancel(ctx), questionLife)
	answer := make(chan error, 1)
	go func() {
		defer stop()
		answer <- l.ask(asking, stillLanding)
	}()
	var err error
	select {
	case err = <-answer:
	case <-ctx.Done():
		stop()
		err = leaderUnasked(ctx.Err())
	case <-time.After(landingWait):
		err = leaderUnasked(errors.New("it has yet to answer"))
	}
	need.Latest = true
	return need, err
}

// ask notes an answer that all has landed, whether or not a read still waits for it.
func (l *Landings) ask(ctx context.Context, stillLanding func(context.Context) (bool, error)) error {
	for began := time.Now(); ; {
		asked := time.Now()
		switch still, err := stillLanding(ctx); {
		case still:
			return fmt.Errorf("%w: the primaries are still saving a write from that time", ErrStale)
		case err == nil:
			l.last.Store(&landing{asked, time.Now()})
			return nil
		case time.Since(began) >= retryFor || !parallel.Sleep(ctx, retryInterval):
			return leaderUnasked(err)
		}
	}
}

func leaderUnasked(cause error) error {
	return fmt.Errorf("%w: the log has nothing after that time, and the leader cannot be asked whether it is still "+
		"saving a write from then: %s", ErrStale, cause.Error())
}
