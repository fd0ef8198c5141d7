package repo

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// LandingTime is how long after its time an entry has usually landed. The leader dates it as it takes it into its log.
const LandingTime = 200 * time.Millisecond

const (
	// A read waits for landingWait. Its question lives on, since each hop costs some round trips and a distant node
	// would otherwise never have an answer.
	landingWait  = 10 * time.Second
	questionLife = time.Minute
	// retryFor covers an election or a change of upstream.
	retryFor      = 5 * time.Second
	retryInterval = 100 * time.Millisecond
	// maxEarly is how long a read waits for the primaries' clocks to reach its time.
	maxEarly = 2 * time.Second
)

// Landing is a primary's word on the writes that the leader had taken when it was asked.
type Landing struct {
	// UnixMicro is when that was, by the primaries' clocks.
	UnixMicro int64
	// Pending says that one had yet to land when the primary stopped waiting.
	Pending bool
}

// AskLanding gets a Landing from a primary.
type AskLanding func(context.Context) (Landing, error)

// Landings remembers the last time that a node was told that all writes had landed.
type Landings struct{ last atomic.Pointer[landed] }

// landed has the primaries' time, and that of the node's own monotonic clock when it was told.
type landed struct{ until, answered time.Time }

// covers believes neither clock alone, since one that was fast would go on covering times that had yet to come.
func (l *landed) covers(when time.Time) bool {
	now := time.Now()
	return l != nil && !l.until.Before(when) && now.Round(0).Sub(when) >= now.Sub(l.answered)
}

// Await takes the first step of a read that has TakenBy, and gives what the read then needs. A proof cannot stand in for
// the answer, since a proof has no time.
func (l *Landings) Await(ctx context.Context, need Need, ask AskLanding) (Need, error) {
	if need.TakenBy.IsZero() {
		return need, nil
	}
	if last := l.last.Load(); last.covers(need.TakenBy) {
		// Any proof from after the answer will do, so a later write that is still landing is not waited for.
		sinceAnswer := max(time.Since(last.answered), 1)
		need.Latest, need.MaxStaleness = false, min(cmp.Or(need.MaxStaleness, sinceAnswer), sinceAnswer)
		return need, nil
	}
	need.Latest = true
	for range 2 {
		if err := l.askFor(ctx, retryFor, ask); err != nil {
			return need, err
		}
		early := need.TakenBy.Sub(l.last.Load().until)
		if early <= 0 {
			return need, nil
		} else if early > maxEarly || !parallel.Sleep(ctx, early+retryInterval) {
			break
		}
	}
	return need, fmt.Errorf("%w: that time has not passed on the primaries' clocks", ErrStale)
}

// Ask returns once the writes that the leader had taken before the call have landed on a primary, or never will. It
// tries for as long as a read of the latest position would wait for a proof.
func (l *Landings) Ask(ctx context.Context, ask AskLanding) error {
	return l.askFor(ctx, landingWait, ask)
}

func (l *Landings) askFor(ctx context.Context, patience time.Duration, ask AskLanding) error {
	asking, stop := context.WithTimeout(context.WithoutCancel(ctx), questionLife)
	answer := make(chan error, 1)
	go func() {
		defer stop()
		answer <- l.keepAsking(asking, patience, ask)
	}()
	select {
	case err := <-answer:
		return err
	case <-ctx.Done():
		stop()
		return leaderUnasked(ctx.Err())
	case <-time.After(landingWait):
		return leaderUnasked(errors.New("it has yet to answer"))
	}
}

// keepAsking notes an answer that all has landed, whether or not a read still waits for it.
func (l *Landings) keepAsking(ctx context.Context, patience time.Duration, ask AskLanding) error {
	for began := time.Now(); ; {
		switch landing, err := ask(ctx); {
		case landing.Pending:
			return fmt.Errorf("%w: the primaries are still saving a write that this read must show", ErrStale)
		case err == nil:
			l.last.Store(&landed{time.UnixMicro(landing.UnixMicro), time.Now()})
			return nil
		case time.Since(began) >= patience || !parallel.Sleep(ctx, retryInterval):
			return leaderUnasked(err)
		}
	}
}

func leaderUnasked(cause error) error {
	return fmt.Errorf("%w: the leader cannot be asked whether it is still saving a write that this read must show: %s",
		ErrStale, cause.Error())
}
