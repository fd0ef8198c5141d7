package primary

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// isRestored reports whether the node has a backup. On a primary that has no Raft log, or is a copy that is behind its
// milestone.
func (plan Promotion) isRestored(opts PromoteOptions) bool {
	if string(opts.Store.Note(notePromotion)) == restoreBegun {
		return true
	}
	if !opts.IsPrimary {
		return opts.Store.IsSeed()
	}
	_, noLog := opts.filesystem().Stat(raftDir(opts.Dir))
	furthest := opts.Milestones.furthest() // without one, a copy looks like a survivor
	return noLog != nil || plan.Log.Group.Epoch < furthest.Group.Epoch ||
		plan.Log.Yields(consensus.LogEnd{Group: furthest.Group, Last: furthest.Applied})
}

// lacksDecisions reports whether a restored backup may be one that a release up to 9cc68fa made of a follower. Those kept
// forgotten names and revoked tokens only in the voters' notes. Every later seed is marked as one.
func (m *machine) lacksDecisions() bool {
	return m.checkpoint.Group.IsZero() && !m.state.Load().decided.InLog && !m.store.WasSeeded()
}

// distrust shuts out whoever a restored backup cannot vouch for. It does not know which tokens have been revoked since,
// and one that lacks its decisions does not know it of any token or name.
func (m *machine) distrust(ctx context.Context, opts PromoteOptions, plan Promotion) error {
	var edits []decision.Edit
	if tokens := m.state.Load().decided.Tokens; len(tokens) > 0 {
		edits = append(edits, decision.Edit{EndTokens: slices.Collect(maps.Keys(tokens)), Joined: true})
	}
	if plan.ShutsOutAll {
		edits = append(edits, decision.Edit{Forget: decision.WideSweep("*", plan.Head.Position)})
		for _, name := range slices.Compact(slices.Sorted(slices.Values(opts.Admit))) {
			edits = append(edits, decision.Edit{Readmit: name})
		}
	}
	for _, edit := range edits {
		if err := m.decideAlone(ctx, opts.Filler, edit); err != nil {
			return err
		}
	}
	return nil
}

// decideAlone makes a decision's entry without a group.
func (m *machine) decideAlone(ctx context.Context, fill Filler, edit decision.Edit) error {
	staged := m.store.NewStage() // only for the address
	defer staged.Close()
	filler, err := fill(ctx, staged)
	if err = errors.Join(err, fill.PutIn(ctx, m.store)); err != nil {
		return err
	}
	w := &write{Proposal: decision.Blank(filler), time: time.Now()}
	if w.edit, err = encodeReadable(edit); err != nil {
		return err
	}
	s, view := &step{progress: m.progress, shared: *m.state.Load()}, m.store.View()
	defer view.Release()
	if s.batch.Entry, err = m.decide(view, s, w); err != nil {
		return err
	}
	return m.commit(ctx, s, false)
}
