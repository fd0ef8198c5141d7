package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// A write has its time from when the leader takes it into its log, and lands only once a majority has saved it. A read
// of the past must wait for it, or a later read of the same time would have another answer.

var landingCall = leaderCall[struct{}, bool]{"leader.landing", (*Group).awaitLanding}

// landingPatience leaves the answer time to get back while repo.Landings waits for it.
const landingPatience = time.Second

// StillLanding implements follower.Source.
func (g *Group) StillLanding(ctx context.Context) (bool, error) {
	s := g.standing()
	if s.isCutFrom(s.Leader) { // a command can take a detour, and lands after all that the leader has taken
		return false, g.orderNothing(ctx)
	}
	return landingCall.ask(ctx, g, struct{}{})
}

func (g *Group) awaitLanding(ctx context.Context, _ struct{}) (stillLanding bool, _ error) {
	var before consensus.Status
	var lastWrite uint64
	g.tell(func() {
		before = g.core.Status()
		for _, entry := range slices.Backward(g.core.Unapplied().Entries) {
			if isWrite(consensus.Decode(entry).Data) {
				lastWrite = entry.GetIndex()
				break
			}
		}
	})
	if before.Leader != g.name {
		return false, errNotLeader
	}
	waiting, cancel := context.WithTimeout(ctx, landingPatience)
	defer cancel()
	for s := g.standing(); s.Applied.Index < lastWrite && s.Term == before.Term; s = g.standing() {
		if !parallel.Sleep(waiting, fencePoll) {
			return true, nil
		}
	}
	// A leader that was deposed before the call knows nothing of the writes that its successor has taken.
	if err := g.barrier(ctx); err != nil {
		return false, err
	}
	if g.standing().Term != before.Term {
		return false, errNotLeader
	}
	return false, nil
}
