package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// Read implements repo.Node. While the voter has a majority, every read is of the latest position.
func (g *Group) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	awaits := func(after reflog.Position) bool {
		oldest := g.store.Oldest()
		return oldest > after && (g.history.lacksHistory() || g.history.seeksHistory() && oldest > g.seat.roster().Rules.Floor)
	}
	if err := need.AwaitLog(ctx, awaits); err != nil {
		return nil, err
	}
	need, err := g.landings.Await(ctx, need, g.AwaitLanding)
	if err != nil {
		return nil, err
	}
	return need.Checked(g.read(ctx, need))
}

func (g *Group) read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.MaxStaleness > 0 && g.seat.rounds.areOverdue() && g.meets(need, need.MaxStaleness) {
		return g.store.View(), nil
	}
	if err := g.catchUpFor(ctx, need); err != nil {
		err = fmt.Errorf("%w: %w", repo.ErrStale, err)
		switch {
		case g.meets(need, need.MaxStaleness):
			return g.store.View(), nil
		case g.meets(need, need.MaxOutdated):
			return repo.Outdate(g.store.View(), err), nil
		}
		return nil, err
	}
	return g.seat.viewFrom(ctx, need.MinPosition)
}

// catchUpFor passes a barrier, and waits for the writes in flight that the read must not miss. For a read of the latest
// position those include the ones of this voter's last run.
func (g *Group) catchUpFor(ctx context.Context, need repo.Need) error {
	r, err := g.seat.passRound(ctx)
	switch {
	case err != nil:
		return err
	case need.Latest:
		if err := g.seat.awaitLanded(ctx, r.unsaved.Last, readPatience); err != nil {
			return err
		}
		return g.tickets.awaitAdmission(ctx, readPatience)
	case need.MaxStaleness == 0:
		return g.seat.allowLanding(ctx, r.unsaved.Overdue)
	}
	return nil
}

// meets reports whether the voter can answer by itself, within a bound on staleness. It applies only what a majority
// confirmed, so it shows a true earlier state, which had all that was confirmed before its last barrier began.
func (g *Group) meets(need repo.Need, bound time.Duration) bool {
	if bound == 0 || need.Latest || need.MinPosition > g.store.Head().Position {
		return false
	}
	provenAt := g.seat.rounds.provenAt()
	// The monotonic clock stands still while the machine is suspended, and the wall clock may be set back.
	age := max(time.Since(provenAt), time.Since(provenAt.Round(0)))
	return !provenAt.IsZero() && age <= bound && g.seat.hasHeard() && g.seat.refusal() == nil && g.life.Err() == nil
}

// ProvenWithin reports whether the voter was provably current within bound, or counts as current now.
func (g *Group) ProvenWithin(bound time.Duration) bool {
	return g.meets(repo.Need{}, max(bound, currentFor))
}

// Prove returns a head that the group had at some moment after the call began.
func (g *Group) Prove(ctx context.Context) (reflog.Mark, error) {
	if err := g.seat.barrier(ctx); err != nil {
		return reflog.Mark{}, err
	}
	return g.store.Head().Mark, nil
}
