package promotion

import (
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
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
		plan.Log.Yields(consensus.LogEnd{Group: furthest.Group, Last: furthest.Applied})
}

// lacksDecisions reports whether a restored backup may be one that a release up to 9cc68fa made of a follower. Those kept
// forgotten names and revoked tokens only in the voters' notes. Every later seed is marked as one.
func lacksDecisions(m *machine.Machine) bool {
	return m.Checkpoint().Group.IsZero() && !m.State().Decided.InLog && !m.Store().WasSeeded()
}

// distrust shuts out whoever a restored backup cannot vouch for. It does not know which tokens have been revoked since,
// and one that lacks its decisions does not know it of any token or name.
func distrust(ctx context.Context, m *machine.Machine, opts Options, plan Plan) error {
	var edits []decision.Edit
	if tokens := m.State().Decided.Tokens; len(tokens) > 0 {
		edits = append(edits, decision.Edit{EndTokens: slices.Collect(maps.Keys(tokens)), Joined: true})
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
	return nil
}
