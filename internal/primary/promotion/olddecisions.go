package promotion

import (
	"bytes"
	"context"
	"maps"
	"slices"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/store"
)

// Releases up to 9cc68fa kept mirrors, forgotten names and revoked tokens only in the voters' notes. So a follower's data lacks
// them until the first decision after the upgrade, and so does a seed of any moment before that.
const (
	// noteForgotten has those names, in a seed whose node knew them.
	noteForgotten = "promotion.forgotten"
	// noteMirrors has the edits that bring those mirrors back.
	noteMirrors = "promotion.mirrors"
	// noteUninformed marks a seed whose node could not know them.
	noteUninformed = "promotion.uninformed"
)

// NoteOldDecisions leaves in a new seed what its restore must know of them. notUpgraded is as in Options, for source.
// pause is mirror.PauseInherited.
func NoteOldDecisions(ctx context.Context, seed, source *store.Store, notUpgraded bool, pause func(record string) string) error {
	then := seed.View()
	defer then.Release()
	notes := noOldDecisions() // source may have begun as a seed itself
	decided, err := decision.Read(then)
	if err == nil && !decided.InLog {
		var old decision.Record
		if old, err = inheritedAfter(source, then.Head().Position); len(old.Forgotten) > 0 {
			notes[noteForgotten], err = cbor.Marshal(old.Forgotten)
		}
		var mirrors []decision.MirrorEdit
		for _, database := range slices.Sorted(maps.Keys(old.Mirrors)) {
			if record := pause(old.Mirrors[database]); record != "" {
				mirrors = append(mirrors, decision.MirrorEdit{Database: []byte(database), Source: []byte(record)})
			}
		}
		if err == nil && len(mirrors) > 0 {
			notes[noteMirrors], err = cbor.Marshal(mirrors)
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

func noOldDecisions() map[string][]byte {
	return map[string][]byte{noteForgotten: nil, noteMirrors: nil, noteUninformed: nil}
}

func inheritedAfter(st *store.Store, position reflog.Position) (decision.Record, error) {
	view := st.View()
	defer view.Release()
	for event, err := range view.Events(max(position, view.OldestEvent())) {
		if err != nil {
			return decision.Record{}, err
		}
		if old, err := decision.Inherited(event); old.InLog || err != nil {
			return old, err
		}
	}
	return decision.Record{}, nil
}

// lacksDecisions reports whether a restored backup may lack them. Those releases did not mark their seeds.
func lacksDecisions(m *machine.Machine) bool {
	st := m.Store()
	return m.Checkpoint().Group.IsZero() && !m.State().Decided.InLog && (!st.WasSeeded() || st.Note(noteUninformed) != nil)
}

// notedAtSeed returns what NoteOldDecisions has left.
func notedAtSeed(st *store.Store) (names decision.Forgotten, mirrors []decision.MirrorEdit, err error) {
	if note := st.Note(noteForgotten); note != nil {
		err = cbor.Unmarshal(note, &names)
	}
	if note := st.Note(noteMirrors); note != nil && err == nil {
		err = cbor.Unmarshal(note, &mirrors)
	}
	return names, mirrors, err
}
