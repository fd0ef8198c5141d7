package promotion

import (
	"bytes"
	"context"
	"maps"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// Releases up to 9cc68fa kept forgotten names and revoked tokens only in the voters' notes. So a follower's data lacks
// them until the first decision after the upgrade, and so does a seed of any moment before that.
const (
	// noteForgotten has those names, in a seed whose node knew them.
	noteForgotten = "promotion.forgotten"
	// noteUninformed marks a seed whose node could not know them.
	noteUninformed = "promotion.uninformed"
)

// NoteOldDecisions leaves in a new seed what its restore must know of them. notUpgraded is as in Options, for source.
func NoteOldDecisions(ctx context.Context, seed, source *store.Store, notUpgraded bool) error {
	then := seed.View()
	defer then.Release()
	notes := map[string][]byte{noteForgotten: nil, noteUninformed: nil} // source may have begun as a seed itself
	decided, err := decision.Read(then)
	if err == nil && !decided.InLog {
		var names decision.Forgotten
		if names, err = inheritedAfter(source, then.Head().Position); len(names) > 0 {
			notes[noteForgotten], err = cbor.Marshal(names)
		}
	}
	if err != nil || notUpgraded && !decided.InLog {
		notes[noteUninformed] = []byte{1}
	}
	maps.DeleteFunc(notes, func(name string, note []byte) bool { return bytes.Equal(note, seed.Note(name)) })
	if len(notes) == 0 {
		return nil
	}
	return seed.Apply(ctx, store.Batch{Notes: notes})
}

func inheritedAfter(st *store.Store, position reflog.Position) (decision.Forgotten, error) {
	view := st.View()
	defer view.Release()
	for event, err := range view.Events(max(position, view.OldestEvent())) {
		if err != nil {
			return nil, err
		}
		if names, isDecision, err := decision.Inherited(event); isDecision {
			return names, err
		}
	}
	return nil, nil
}

// lacksDecisions reports whether a restored backup may lack them. Those releases did not mark their seeds.
func lacksDecisions(m *machine.Machine) bool {
	st := m.Store()
	return m.Checkpoint().Group.IsZero() && !m.State().Decided.InLog && (!st.WasSeeded() || st.Note(noteUninformed) != nil)
}

// forgottenAtSeed returns the names that NoteOldDecisions has left.
func forgottenAtSeed(st *store.Store) (names decision.Forgotten, err error) {
	if note := st.Note(noteForgotten); note != nil {
		err = cbor.Unmarshal(note, &names)
	}
	return names, err
}
