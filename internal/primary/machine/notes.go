package machine

import (
	"encoding/binary"
	"fmt"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/roster"
	"github.com/relaychain/relaychain/internal/store"
)

// The group's state is kept in the store's notes, which change atomically with the refs, so a copy of the store is a
// Raft snapshot. Each note starts with a version byte.
//
//	applied:  epoch group(8) term index log-bytes head-hash(8) [last-time(8) ordered-from [confirmed-time(8)]]
//	          uvarints unless sized; written with every command
//	group:    groupNote in CBOR
//	roster:   roster.Roster in CBOR
//	counters: repo.CounterList in CBOR
const (
	noteApplied  = "primary.applied"
	noteGroup    = "primary.group"
	noteRoster   = "primary.roster"
	noteCounters = "primary.counters"
	noteVersion  = 1
	// decidedVersion is that of the group's note once the decisions are in the log. An earlier release would not heed
	// them, and so must refuse the note.
	decidedVersion = 2
	// datedVersion is that of the applied note once it has a last-time, in Unix microseconds.
	datedVersion = 2
	// unconfirmedVersion is that of an applied note with a confirmed-time, which is left out if it equals the last-time.
	unconfirmedVersion = 3
)

// Notes names all that a snapshot must bring.
func Notes() []string { return []string{noteApplied, noteGroup, noteRoster, noteCounters} }

// State is the replicated state besides the refs. It is never changed in place.
type State struct {
	Roster *roster.Roster
	// Decided is a copy of what the refs hold, once that is InLog.
	Decided  decision.Record
	Counters repo.CounterList
	Fences   Fences
	// Halted is why the group takes no writes, if it was contradicted.
	Halted string
}

type groupNote struct {
	consensus.Membership
	// Mirrors are here only until the decisions are in the log.
	Mirrors []decision.MirrorEdit `cbor:",omitempty"`
	Halted  string
	Fences  Fences `cbor:",omitzero"`
}

// progress is how far a machine has got.
type progress struct {
	checkpoint consensus.Checkpoint
	// logBytes counts all that was ever added to the log.
	logBytes int64
	dating   dating
}

func hashPrefix(head reflog.Mark) uint64 { return binary.LittleEndian.Uint64(head.Hash[:]) }

func (p progress) appliedNote(head reflog.Mark) []byte {
	c := p.checkpoint
	b := append(make([]byte, 0, 64), noteVersion)
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, c.Group.Epoch), c.Group.ID)
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.Applied.Term), c.Applied.Index)
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(p.logBytes)), hashPrefix(head))
	if !p.dating.last.IsZero() {
		b = binary.LittleEndian.AppendUint64(b, uint64(p.dating.last.UnixMicro()))
		b = binary.AppendUvarint(b, uint64(p.dating.orderedFrom))
		b[0] = datedVersion
	}
	if !p.dating.confirmed.Equal(p.dating.last) {
		b = binary.LittleEndian.AppendUint64(b, uint64(p.dating.confirmed.UnixMicro()))
		b[0] = unconfirmedVersion
	}
	return b
}

func (s *State) groupNote(membership consensus.Membership) ([]byte, error) {
	note := groupNote{Membership: membership, Halted: s.Halted, Fences: s.Fences}
	if s.Decided.InLog {
		encoded, err := encodeNote(note)
		encoded[0] = decidedVersion
		return encoded, err
	}
	for database, source := range s.Decided.Mirrors {
		note.Mirrors = append(note.Mirrors, decision.MirrorEdit{Database: []byte(database), Source: []byte(source)})
	}
	return encodeNote(note)
}

func encodeNote[T any](v T) ([]byte, error) {
	body, err := cbor.Marshal(v)
	return append([]byte{noteVersion}, body...), err
}

func noteBody(view *store.View, name string) ([]byte, error) {
	note := view.Note(name)
	if len(note) == 0 {
		return nil, nil
	}
	later := name == noteGroup && note[0] == decidedVersion ||
		name == noteApplied && (note[0] == datedVersion || note[0] == unconfirmedVersion)
	if note[0] != noteVersion && !later {
		return nil, fmt.Errorf("%s has format version %d, and this release reads %d", name, note[0], noteVersion)
	}
	return note[1:], nil
}

func decodeNote[T any](view *store.View, name string, v *T) error {
	body, err := noteBody(view, name)
	if err == nil && body != nil {
		if err = cbor.Unmarshal(body, v); err != nil {
			err = fmt.Errorf("%w: %s: %w", store.ErrCorrupt, name, err)
		}
	}
	return err
}

// readNotes returns zero progress unless the notes are those of the store's head. They are older if the store was
// seeded from a voter and has since followed one. Their mirrors and members may have ended long ago, and are left out.
func readNotes(st *store.Store) (progress, *State, error) {
	view := st.View()
	defer view.Release()
	var group groupNote
	state := &State{Roster: &roster.Roster{}}
	if err := decodeNote(view, noteGroup, &group); err != nil {
		return progress{}, nil, err
	}
	if err := decodeNote(view, noteRoster, state.Roster); err != nil {
		return progress{}, nil, err
	}
	var err error
	if state.Decided, err = decision.Read(view); err != nil {
		return progress{}, nil, err
	}
	if !state.Decided.InLog {
		state.Decided.Forgotten = state.Roster.Rules.Forgotten
	}
	body, err := noteBody(view, noteApplied)
	if body == nil {
		return progress{}, state, err
	}
	r := codec.NewReader(body)
	p := progress{checkpoint: consensus.Checkpoint{
		Group:      consensus.Group{Epoch: r.Uvarint(), ID: r.Uint64()},
		Applied:    consensus.Point{Term: r.Uvarint(), Index: r.Uvarint()},
		Membership: group.Membership,
	}, logBytes: int64(r.Uvarint())}
	headHash := r.Uint64()
	if r.More() {
		p.dating = dating{last: time.UnixMicro(int64(r.Uint64())), orderedFrom: reflog.Position(r.Uvarint())}
	}
	if p.dating.confirmed = p.dating.last; r.More() {
		p.dating.confirmed = time.UnixMicro(int64(r.Uint64()))
	}
	if headHash != hashPrefix(view.Head().Mark) || r.Close() != nil {
		state.Roster.Members = nil
		return progress{}, state, nil
	}
	for _, mirror := range group.Mirrors {
		state.Decided.Mirrors[string(mirror.Database)] = string(mirror.Source)
	}
	state.Halted, state.Fences = group.Halted, group.Fences
	return p, state, decodeNote(view, noteCounters, &state.Counters)
}
