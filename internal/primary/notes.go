package primary

import (
	"encoding/binary"
	"fmt"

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
//	applied:  epoch group(8) term index log-bytes head-hash(8) [clock]   uvarints unless sized, with every command
//	group:    groupNote in CBOR
//	roster:   roster.Roster in CBOR
//	counters: repo.CounterList in CBOR
const (
	noteApplied  = "primary.applied"
	noteGroup    = "primary.group"
	noteRoster   = "primary.roster"
	noteCounters = "primary.counters"
	noteVersion  = 1
	// laterVersion is that of the group's note once the decisions are in the log, and of the applied note once the log
	// has a clock. An earlier release would heed neither, and so must refuse the note.
	laterVersion = 2
)

// shared is the replicated state besides the refs. It is never changed in place.
type shared struct {
	roster   *roster.Roster
	decided  decision.Record
	counters repo.CounterList
	// halted is why the group takes no writes, if it was contradicted.
	halted string
}

type groupNote struct {
	consensus.Membership
	// Mirrors are here only until the decisions are in the log.
	Mirrors []decision.MirrorEdit `cbor:",omitempty"`
	Halted  string
}

// progress is how far a machine has got.
type progress struct {
	checkpoint consensus.Checkpoint
	// logBytes counts all that was ever added to the log.
	logBytes int64
	// clock is the latest time that the log has closed, in Unix microseconds, or zero if it has yet to start.
	clock int64
}

func hashPrefix(head reflog.Mark) uint64 { return binary.LittleEndian.Uint64(head.Hash[:]) }

func (p progress) appliedNote(head reflog.Mark) []byte {
	c := p.checkpoint
	b := append(make([]byte, 0, 64), noteVersion)
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, c.Group.Epoch), c.Group.ID)
	b = binary.AppendUvarint(binary.AppendUvarint(b, c.Applied.Term), c.Applied.Index)
	b = binary.LittleEndian.AppendUint64(binary.AppendUvarint(b, uint64(p.logBytes)), hashPrefix(head))
	if p.clock != 0 {
		b[0] = laterVersion
		b = binary.AppendUvarint(b, uint64(p.clock))
	}
	return b
}

// parseApplied reads an appliedNote, which has no membership. It returns zero unless that was made for head.
func parseApplied(note []byte, head reflog.Mark) (progress, error) {
	body, err := noteBody(noteApplied, note)
	if body == nil {
		return progress{}, err
	}
	r := codec.NewReader(body)
	p := progress{checkpoint: consensus.Checkpoint{
		Group:   consensus.Group{Epoch: r.Uvarint(), ID: r.Uint64()},
		Applied: consensus.Point{Term: r.Uvarint(), Index: r.Uvarint()},
	}, logBytes: int64(r.Uvarint())}
	madeFor := r.Uint64()
	if note[0] == laterVersion {
		p.clock = int64(r.Uvarint())
	}
	if madeFor != hashPrefix(head) || r.Close() != nil {
		return progress{}, nil
	}
	return p, nil
}

func (s *shared) groupNote(membership consensus.Membership) ([]byte, error) {
	note := groupNote{Membership: membership, Halted: s.halted}
	if s.decided.InLog {
		encoded, err := encodeNote(note)
		encoded[0] = laterVersion
		return encoded, err
	}
	for database, source := range s.decided.Mirrors {
		note.Mirrors = append(note.Mirrors, decision.MirrorEdit{Database: []byte(database), Source: []byte(source)})
	}
	return encodeNote(note)
}

func (s *shared) rosterNote() ([]byte, error) {
	note := *s.roster
	if s.decided.InLog {
		note.Rules.Forgotten = nil
	}
	return encodeNote(note)
}

func encodeNote[T any](v T) ([]byte, error) {
	body, err := cbor.Marshal(v)
	return append([]byte{noteVersion}, body...), err
}

func noteBody(name string, note []byte) ([]byte, error) {
	if len(note) == 0 {
		return nil, nil
	}
	if note[0] != noteVersion && (name != noteGroup && name != noteApplied || note[0] != laterVersion) {
		return nil, fmt.Errorf("%s has format version %d, and this release reads %d", name, note[0], noteVersion)
	}
	return note[1:], nil
}

func decodeNote[T any](view *store.View, name string, v *T) error {
	body, err := noteBody(name, view.Note(name))
	if err == nil && body != nil {
		if err = cbor.Unmarshal(body, v); err != nil {
			err = fmt.Errorf("%w: %s: %w", store.ErrCorrupt, name, err)
		}
	}
	return err
}

// readNotes returns zero progress unless the notes are those of the store's head. They are older if the store was
// seeded from a voter and has since followed one.
func readNotes(st *store.Store) (progress, *shared, error) {
	view := st.View()
	defer view.Release()
	var group groupNote
	state := &shared{roster: &roster.Roster{}}
	if err := decodeNote(view, noteGroup, &group); err != nil {
		return progress{}, nil, err
	}
	if err := decodeNote(view, noteRoster, state.roster); err != nil {
		return progress{}, nil, err
	}
	var err error
	if state.decided, err = decision.Read(view); err != nil {
		return progress{}, nil, err
	}
	if !state.decided.InLog {
		state.decided = oldDecisions(group, state.roster.Rules.Forgotten)
	}
	p, err := parseApplied(view.Note(noteApplied), view.Head().Mark)
	if err != nil || p.checkpoint.Group.IsZero() {
		return progress{}, state, err
	}
	p.checkpoint.Membership = group.Membership
	state.halted = group.Halted
	return p, state, decodeNote(view, noteCounters, &state.counters)
}
