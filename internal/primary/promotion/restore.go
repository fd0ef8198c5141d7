package promotion

import (
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

// isRestored reports whether the node has a backup. On a primary that has no Raft log, or is a copy that is behind its
// milestone.
func (plan Plan) isRestored(opts Options) bool {
	if string(opts.Store.Note(notePromotion)) == restoreBegun {
		return true
	}
	if !opts.IsPrimary {
		return opts.Store.IsSeed()
	}
	_, noLog := opts.filesystem().Stat(wal.DirIn(opts.Dir))
	furthest := opts.Milestones.Furthest() // without one, a copy looks like a survivor
	return noLog != nil || plan.Log.Group.Epoch < furthest.Group.Epoch ||
		plan.Log.Yields(consensus.LogEnd{Group: furthest.Group, Last: furthest.OnDisk()})
}

// distrust shuts out whoever a restored backup cannot vouch for. It does not know which tokens have been revoked since,
// and one that lacks its decisions does not know it of any token or name.
func distrust(ctx context.Context, m *machine.Machine, opts Options, plan Plan) error {
	var edits []decision.Edit
	if tokens := m.State().Decided.Tokens; len(tokens) > 0 {
		edits = append(edits, decision.Edit{EndTokens: slices.Collect(maps.Keys(tokens)), Joined: true})
	}
	forgotten, mirrors, err := notedAtSeed(m.Store())
	if err != nil {
		return err
	}
	for _, mirror := range mirrors {
		edits = append(edits, decision.Edit{Mirror: &mirror})
	}
	for _, name := range forgotten {
		if _, isVoter := m.Checkpoint().Find(name); !isVoter && !m.State().Decided.Forgotten.Lists(name) {
			edits = append(edits, decision.Edit{Forget: name})
		}
	}
	if plan.ShutsOutAll {
		edits = append(edits, decision.Edit{Forget: decision.WideSweep("*", plan.Head.Position)})
		for _, name := range slices.Compact(slices.Sorted(slices.Values(opts.Admit))) {
			edits = append(edits, decision.Edit{Readmit: name})
		}
	}
	for _, edit := range edits {
		if err := m.DecideAlone(ctx, opts.Filler, edit); err != nil {
			return err
		}
	}
	// A later backup must not forget again a name that was readmitted.
	return m.Store().Apply(ctx, store.Batch{Notes: noOldDecisions()})
}
