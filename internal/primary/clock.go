package primary

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// The log has a clock of its own, which is part of the replicated state and never goes back. An entry gets the time at
// which its voter proposed it, or else the first that the log has not closed, and closes all times up to its own. An
// order closes times on a quiet log. So no election, retry or pause can add an entry to a time that was answered for.
//
// An earlier release gives every entry the time of its proposal. So the log's clock is zero, and entries are made in
// that way, until the first such order, which the leader gives once all voters have been upgraded.

// maxSkew is how far a voter's wall clock may be from the others' and still be believed. Their readings are as old as
// their way here was long, and no write gets through links that are slower than this.
const maxSkew = writePatience

var errNotUpgraded = errors.New("not all primaries are known to run this release yet")

// stamp returns the time of the next entry, if that was proposed at a time.
func (m *machine) stamp(proposed time.Time) time.Time {
	if closed := m.shownClock.Load(); closed != 0 && proposed.UnixMicro() <= closed {
		return time.UnixMicro(closed + 1)
	}
	return proposed
}

// now is this voter's wall clock, unless the others outvote it. The log would keep a jump ahead for as long as the jump
// was, so of two clocks that disagree the earlier one counts.
func (g *Group) now() time.Time {
	own := time.Now().Round(0)
	readings := append(g.rooms.clocks(g.name), own)
	slices.SortFunc(readings, time.Time.Compare)
	if median := readings[(len(readings)-1)/2]; own.Sub(median).Abs() > maxSkew {
		return median
	}
	return own
}

// clocks returns what the wall clocks of the voters in touch, but for one, should show by now.
func (r *rooms) clocks(except string) (readings []time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for name, report := range r.byName {
		if age := time.Since(report.at); name != except && report.Clock != 0 && age < roomPatience {
			readings = append(readings, time.UnixMicro(report.Clock).Add(age))
		}
	}
	return readings
}

// startClock is called on the leader, once all voters can keep the log's clock.
func (g *Group) startClock(ctx context.Context) error {
	if g.machine.shownClock.Load() != 0 {
		return nil
	}
	return g.order(ctx, order{Close: g.now().UnixMicro()}).err
}

// awaitUpgrade fails unless the log's clock has started, which shows that no voter runs an earlier release. A new group
// takes a moment to find that out.
func (g *Group) awaitUpgrade(ctx context.Context) error {
	for began := time.Now(); g.machine.shownClock.Load() == 0; {
		if time.Since(began) > readPatience || !parallel.Sleep(ctx, redialInterval) {
			return fmt.Errorf("%w: %w", repo.ErrUnavailable, errNotUpgraded)
		}
	}
	return nil
}

// Settle implements repo.Node. What a voter has applied is true however stale it is, so this needs no barrier.
func (g *Group) Settle(ctx context.Context, when time.Time) (repo.Settled, error) {
	if err := errors.Join(g.refusal(), g.awaitUpgrade(ctx)); err != nil {
		return repo.Settled{}, err
	}
	if g.machine.shownClock.Load() < when.UnixMicro() {
		// The clock of the node that asks may be a little ahead.
		if ahead := when.Sub(g.now()); ahead > checkInterval || ahead > 0 && !parallel.Sleep(ctx, ahead) {
			return repo.Settled{}, errors.New("by the primaries' clocks that time is yet to come")
		}
		if err := g.order(ctx, order{Close: max(g.now().UnixMicro(), when.UnixMicro())}).err; err != nil {
			return repo.Settled{}, err
		}
	}
	// The clock is shown after its entry, so a head that is read later includes that.
	until := g.machine.shownClock.Load()
	return repo.Settled{Until: until, Head: g.store.Head().Mark}, nil
}
