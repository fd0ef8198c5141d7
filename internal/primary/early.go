package primary

import (
	"context"
	"errors"
	"fmt"
	"runtime"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/store"
)

// A write can do without a read barrier if it is proposed on a consensus.Premise. That has a price: if the voter has just lost
// its majority, the write's outcome is unknown, where the barrier would have refused it. So a premise is used only where the
// barrier costs much, which is between distant voters and at a busy leader. A quiet leader has both: the write is built and
// packed on the premise, and is proposed once the barrier has passed.

// busyWaiters is how many commands a busy voter has under way.
const busyWaiters = 2

// Early implements repo.Sequencer. A voter without a premise declines while its Raft log has entries to apply, since the view
// would then be behind.
func (g sequencer) Early(ctx context.Context, scope repo.EarlyScope) repo.EarlyView {
	var premise consensus.Premise
	var unapplied consensus.Point
	var current, idle, busy bool
	g.seat.tell(func(core *consensus.Core) {
		var index uint64
		if premise, index = core.Premise(); index > core.Status().Applied.Index {
			unapplied = consensus.Point{Term: premise.Term, Index: index}
		}
		current, idle, busy = g.seat.standingOf(core.Status()).current, core.IsIdle(), len(g.seat.waiters) >= busyWaiters
	})
	far, leads := g.seat.rounds.areFar(), premise.Term != 0 && premise.After == 0
	relies := premise.Term != 0 && (leads || far && g.prepared.isEmpty()) && g.seat.hasHeard()
	switch {
	case !current, !relies && !idle, scope == repo.ForTransaction && !(relies && leads && far):
		return nil
	case !relies:
		premise = consensus.Premise{}
	case g.seat.awaitLanded(ctx, unapplied, retryInterval) != nil:
		return nil
	}
	v := &earlyView{View: g.store.View(), seat: g.seat, premise: premise, cautious: !far}
	if relies && !far && busy { // most such writes will never need the round
		return v
	}
	v.round, v.failure = g.seat.beginRound()
	if scope == repo.ForTransaction { // a handover waits only for the rounds that began before it
		g.seat.tell(func(core *consensus.Core) { premise, _ = core.Premise() })
	}
	if v.failure != nil || premise != v.premise {
		v.Release()
		return nil
	}
	if !far {
		runtime.Gosched() // or the round's messages would wait for another thread to wake, which takes as long as the round
	}
	return v
}

// earlyView was opened before its read round began.
type earlyView struct {
	*store.View
	seat    *seat
	premise consensus.Premise
	// cautious says that a write waits for the round, if there is one.
	cautious bool
	// round is nil until it is needed.
	round *round
	// failure keeps a second call of Confirm from waiting in vain again.
	failure error
	// confirmed is final.
	confirmed bool
}

func (v *earlyView) Premise() reflog.Premise {
	if v.premise.Term == 0 || v.failure != nil || v.round != nil && parallel.IsClosed(v.round.done) {
		return reflog.Premise{}
	}
	premise := reflog.Premise{Term: v.premise.Term, After: v.premise.After}
	if v.cautious && v.round != nil {
		premise.Round = v.round.number
	}
	return premise
}

func (v *earlyView) Confirm(ctx context.Context) (latest bool, err error) {
	if v.confirmed {
		return true, nil
	}
	if v.round == nil && v.failure == nil {
		v.round, v.failure = v.seat.beginRound()
	}
	if v.failure == nil {
		if err = v.seat.awaitRound(ctx, v.round); err != nil && errors.Is(err, ctx.Err()) {
			return false, err // which is the statement's end, and not the view's
		}
		v.failure = err
	}
	if v.failure != nil {
		return false, fmt.Errorf("%w: %w", repo.ErrStale, v.failure)
	}
	stillLeads := v.premise == consensus.Premise{Term: v.round.term}
	v.confirmed = stillLeads || v.round.position == v.Head().Position && v.round.unsaved.Overdue == consensus.Point{}
	return v.confirmed, nil
}
