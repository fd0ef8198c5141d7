package primary

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// Read implements repo.Node. While the voter has a majority, every read is of the latest position.
func (g *Group) Read(ctx context.Context, need repo.Need) (repo.View, error) {
	awaits := func(after reflog.Position) bool { return g.store.Oldest() > after && g.history.lacksHistory() }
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
		return g.seat.awaitLanded(ctx, r.unsaved.Overdue, readPatience)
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

// Early implements repo.Sequencer. It declines while the Raft log has entries to apply, since the view would then be
// behind.
func (g sequencer) Early() repo.EarlyView {
	var idle bool
	g.seat.tell(func(core *consensus.Core) { idle = core.IsIdle() })
	if !idle || !g.seat.standing().current {
		return nil
	}
	view := g.store.View()
	round, err := g.seat.beginRound()
	if err != nil {
		view.Release()
		return nil
	}
	return &earlyView{View: view, seat: g.seat, round: round}
}

// earlyView was opened before its read round began.
type earlyView struct {
	*store.View
	seat  *seat
	round *round
	// failure keeps a second call of Confirm from waiting in vain again.
	failure error
}

func (v *earlyView) Confirm(ctx context.Context) (latest bool, err error) {
	if v.failure == nil {
		v.failure = v.seat.awaitRound(ctx, v.round)
	}
	if v.failure != nil {
		return false, fmt.Errorf("%w: %w", repo.ErrStale, v.failure)
	}
	return v.round.position == v.Head().Position && v.round.unsaved.Overdue == consensus.Point{}, nil
}
