package primary

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A write has its time from when the leader takes it into its log, and lands only once a majority has saved it. A read
// that missed it meanwhile would contradict AS OF the time of that read. So a read of the latest position waits for it.
// Any other without a bound on staleness gives it a while, once it is overdue. Proofs go on, and say what they miss.

var errStillLanding = errors.New("the primaries are still saving a write from before this read")

// awaitLanded waits until a write that a round found unsaved is applied here, or never will be.
func (v *seat) awaitLanded(ctx context.Context, write consensus.Point, patience time.Duration) error {
	if write == (consensus.Point{}) {
		return nil
	}
	left := newCountdown(patience)
	defer left.Stop()
	for {
		applied := v.applied.Next()
		if !v.standing().Applied.Before(write) { // an entry of a later term ends all of the write's
			return nil
		}
		select {
		case <-applied:
		case <-left.C:
			if left.step() {
				return errStillLanding
			}
		case <-ctx.Done():
			return ctx.Err()
		case <-v.life.Done():
			return errStopping
		}
	}
}

// allowLanding is awaitLanded for a read that needs only what was confirmed. If a write outlasts the patience of one such read,
// all go on without it.
func (v *seat) allowLanding(ctx context.Context, write consensus.Point) error {
	if write == (consensus.Point{}) || v.hasStuckWrite() {
		return nil
	}
	err := v.awaitLanded(ctx, write, readPatience)
	if errors.Is(err, errStillLanding) {
		v.stuck.Store(new(write))
		return v.refusal()
	}
	return err
}

func (v *seat) hasStuckWrite() bool {
	stuck := v.stuck.Load()
	return stuck != nil && v.standing().Applied.Before(*stuck)
}

// proveLanded is barrier, and then waits a while for all the writes that the leader had taken.
func (v *seat) proveLanded(ctx context.Context, patience time.Duration) (pending bool, _ error) {
	r, err := v.passRound(ctx)
	if err == nil {
		err = v.awaitLanded(ctx, r.unsaved.Last, patience)
	}
	if errors.Is(err, errStillLanding) {
		return true, nil
	}
	return false, err
}

// Answer implements follower.Source.
func (g *Group) Answer(ctx context.Context, ask protocol.Ask) (protocol.Proof, error) {
	asked := time.Now()
	pending, err := g.seat.proveLanded(ctx, repo.LandingTime)
	told := g.setLagClock().Tell(time.Since(asked))
	return protocol.Proof{Ask: ask, Head: g.store.Head().Mark, Pending: pending, Stamp: g.stamp(), Time: told}, err
}

// AwaitLanding implements follower.Source.
func (g *Group) AwaitLanding(ctx context.Context) (repo.Landing, error) {
	began := g.clocks.Read().Time()
	pending, err := g.seat.proveLanded(ctx, readPatience)
	return repo.Landing{UnixMicro: began.UnixMicro(), Pending: pending}, err
}
