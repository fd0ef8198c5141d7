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
	return need.Checked(g.read(ctx, need))
}

func (g *Group) read(ctx context.Context, need repo.Need) (repo.View, error) {
	if need.MaxStaleness > 0 && !g.standing().current && g.meets(need, need.MaxStaleness) {
		return g.store.View(), nil
	}
	if err := g.barrier(ctx); err != nil {
		err = fmt.Errorf("%w: %w", repo.ErrStale, err)
		switch {
		case g.meets(need, need.MaxStaleness):
			return g.store.View(), nil
		case g.meets(need, need.MaxOutdated):
			return repo.Outdate(g.store.View(), err), nil
		}
		return nil, err
	}
	return sequencer{g}.Applied(ctx, need.MinPosition)
}

// meets reports whether the voter can answer by itself, within a bound on staleness. It applies only what a majority
// confirmed, so it shows a true earlier state, which had all that was confirmed before its last barrier began.
func (g *Group) meets(need repo.Need, bound time.Duration) bool {
	if bound == 0 || need.Latest || need.MinPosition > g.store.Head().Position {
		return false
	}
	provenAt := g.rounds.provenAt()
	// The monotonic clock stands still while the machine is suspended, and the wall clock may be set back.
	age := max(time.Since(provenAt), time.Since(provenAt.Round(0)))
	return !provenAt.IsZero() && age <= bound && g.refusal() == nil && g.life.Err() == nil
}

// ProvenWithin reports whether the voter was provably current within bound, or is current now.
func (g *Group) ProvenWithin(bound time.Duration) bool {
	return g.meets(repo.Need{}, max(bound, currentFor))
}

// Prove returns a head that the group had at some moment after the call began.
func (g *Group) Prove(ctx context.Context) (reflog.Mark, error) {
	if err := g.barrier(ctx); err != nil {
		return reflog.Mark{}, err
	}
	return g.store.Head().Mark, nil
}

// Early implements repo.Sequencer. A leader knows what is committed, and needs the round only to show that it still
// leads. Any other voter declines while its Raft log has entries to apply, since its view would then be behind.
func (g sequencer) Early() repo.EarlyView {
	early := &earlyView{group: g.Group}
	var committed consensus.Point
	var leads bool
	g.tell(func() {
		if committed, leads = g.core.Committed(); leads || g.core.IsIdle() {
			early.round = g.joinRound()
		}
	})
	if early.round == nil || time.Since(g.rounds.provenAt()) >= currentFor || g.refusal() != nil {
		return nil
	}
	if leads && g.machine.awaitApplied(committed.Index) {
		early.ledIn = committed.Term
	}
	early.View = g.store.View()
	return early
}

// earlyView was opened while its read round was under way.
type earlyView struct {
	*store.View
	group *Group
	round *round
	// ledIn, unless it is zero, is the term in which this voter led, and had all that it had committed in the view.
	ledIn uint64
	// failure keeps a second call of Confirm from waiting in vain again.
	failure error
}

func (v *earlyView) Confirm(ctx context.Context) (latest bool, err error) {
	if v.failure == nil {
		v.failure = v.group.awaitRound(ctx, v.round)
	}
	if v.failure != nil {
		return false, fmt.Errorf("%w: %w", repo.ErrStale, v.failure)
	}
	return v.round.position <= v.Head().Position || v.round.term == v.ledIn, nil
}
