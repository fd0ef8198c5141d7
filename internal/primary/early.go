package primary

import (
	"context"
	"fmt"

	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store"
)

// Early implements repo.Sequencer. It declines while the Raft log has entries to apply, since the view would then be behind.
func (g sequencer) Early() repo.EarlyView {
	var idle bool
	if g.tell(func() { idle = g.current() && g.core.IsIdle() }); !idle {
		return nil
	}
	view := g.store.View()
	round, err := g.beginRound()
	if err != nil {
		view.Release()
		return nil
	}
	return &earlyView{View: view, group: g.Group, round: round}
}

// earlyView was opened before its read round began.
type earlyView struct {
	*store.View
	group *Group
	round *round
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
	return v.round.position == v.Head().Position, nil
}
