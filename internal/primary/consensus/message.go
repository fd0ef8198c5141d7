package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/fxamacker/cbor/v2"
	pb "go.etcd.io/raft/v3/raftpb"
	"google.golang.org/protobuf/proto"

	"github.com/relaychain/relaychain/internal/model/codec"
)

// Message passes between voters. It has one field set besides Group, Tally, Glance and Padding, and nobody may change it.
type Message struct {
	// Group is zero from a voter that has none yet.
	Group Group
	// Fit is set by a voter that could lead: it has caught up since its start, and is not stalled.
	Fit  bool
	Raft *pb.Message `cbor:"-"`
	// Probe asks for an Answer, and names the run that asks.
	Probe  uint64  `cbor:",omitempty"`
	Answer *Answer `cbor:",omitempty"`
	// Glance marks a Probe that no Tally counts, and the Answer to that, which has only Run and Askers.
	Glance bool `cbor:",omitempty"`
	// Tally comes with each Answer and Pulse, and with the probes of a start.
	Tally Tally `cbor:",omitzero"`
	// Trusted names a run of the receiver for whose disk an admin has vouched.
	Trusted uint64 `cbor:",omitempty"`
	// Forgot tells a leader that the sender may not have what it once acknowledged.
	Forgot bool `cbor:",omitempty"`
	// Lacking tells a leader the index of an entry whose data the sender could not get from it.
	Lacking  uint64    `cbor:",omitempty"`
	Proposal *Proposal `cbor:",omitempty"`
	Refusal  *Refusal  `cbor:",omitempty"`
	// ReadAnswer takes the place of Raft's own answer to a read.
	ReadAnswer *ReadAnswer `cbor:"-"`
	// Heir asks a leader to hand over to that voter.
	Heir  string `cbor:",omitempty"`
	Pulse *Pulse `cbor:",omitempty"`
	Echo  *Stamp `cbor:",omitempty"`
	// Padding only takes time to send.
	Padding []byte   `cbor:",omitempty"`
	Forward *Forward `cbor:",omitempty"`

	Farewell *Farewell `cbor:",omitempty"`
	Receipt  *Receipt  `cbor:",omitempty"`
}

// Answer tells a voter that has just started what it may have been part of.
type Answer struct {
	Run  uint64
	Term uint64
	Last Point
	// Voters and Former are those at the index Applied. Later in the log are some Changes of members,
	// and Coming has the voters after each.
	Applied                uint64
	Voters, Former, Coming []string
	Changes                int
	// Unsaved counts the applied entries that are not on the sender's disk yet.
	Unsaved uint64 `cbor:",omitempty"`
	// Vouch, from a leader, is a committed entry that was made after Run began.
	Vouch Point
	// Farewell is that of the last run to take part before Run.
	Farewell *Farewell `cbor:",omitempty"`
	// Third names the remaining voter, if the sender could be the witness of a Note. Opening and Askers are for such a note.
	Third   string `cbor:",omitempty"`
	Opening Point  `cbor:",omitzero"`
	Askers  Runs   `cbor:",omitzero"`
}

// Proposal asks the leader of Term for an entry.
type Proposal struct {
	Command
	Change *Change `cbor:",omitempty"`
	Term   uint64
	// Oldest is the lowest Seq that the origin still waits for.
	Oldest  uint64
	Premise Premise `cbor:",omitzero"`
}

// Refusal says that the leader of Term will never take a Proposal.
type Refusal struct {
	ID     ID
	Term   uint64
	Reason string
}

// Bulky reports whether m is of a kind that can be large, or must queue with such. Those should not delay the others.
func (m Message) Bulky() bool {
	return m.Proposal != nil || m.Raft.GetType() == pb.MsgApp || m.Echo != nil || m.Padding != nil ||
		m.Pulse != nil && m.Pulse.Trial || m.Forward != nil && m.Forward.Bulky
}

func (m Message) commandBytes() (size int64) {
	switch {
	case m.Proposal != nil:
		return int64(len(m.Proposal.Data))
	case m.Forward != nil:
		return int64(len(m.Forward.Message))
	}
	for _, e := range m.Raft.GetEntries() {
		size += int64(len(e.Data))
	}
	return size
}

// For returns the message that m brings for a voter, which is m itself unless it has come by way of another.
func (m Message) For(name string) Message {
	if m.Forward != nil && m.Forward.To == name && m.Forward.Bulky {
		if inner, err := ParseMessage(m.Forward.Message); err == nil {
			return inner
		}
	}
	return m
}

// Uncommitted returns the commands in m that the core is likely to secure. A host should prepare them beforehand.
func (m Message) Uncommitted() (commands []Command) {
	if m.Proposal != nil && len(m.Proposal.Data) > 0 {
		commands = append(commands, m.Proposal.Command)
	}
	for _, e := range m.Raft.GetEntries() {
		if m.Raft.GetType() == pb.MsgApp && e.GetIndex() > m.Raft.GetCommit() {
			if command := Decode(e).Command; len(command.Data) > 0 {
				commands = append(commands, command)
			}
		}
	}
	return commands
}

// A message is a kind byte and then CBOR, or for the frequent ones fit(1) epoch(8) group(8) and then Raft's protobuf,
// or the uvarints of a ReadAnswer.
const (
	wireRaft = iota + 1
	wireOther
	wireReadAnswer
)

// Append encodes m.
func (m Message) Append(dst []byte) ([]byte, error) {
	if m.Raft == nil && m.ReadAnswer == nil {
		body, err := cbor.Marshal(m)
		return append(append(dst, wireOther), body...), err
	}
	kind := len(dst)
	dst = append(dst, wireRaft, 0)
	if m.Fit {
		dst[len(dst)-1] = 1
	}
	dst = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(dst, m.Group.Epoch), m.Group.ID)
	if m.Raft != nil {
		return proto.MarshalOptions{}.MarshalAppend(dst, m.Raft)
	}
	dst[kind] = wireReadAnswer
	for _, field := range m.ReadAnswer.fields() {
		dst = binary.AppendUvarint(dst, *field)
	}
	return dst, nil
}

// ParseMessage undoes Message.Append. It does not keep data.
func ParseMessage(data []byte) (m Message, err error) {
	const header = 2 + 8 + 8
	switch {
	case len(data) > 0 && data[0] == wireOther:
		err = cbor.Unmarshal(data[1:], &m)
	case len(data) >= header && data[0] == wireRaft:
		m = parseHeader(data)
		m.Raft = &pb.Message{}
		err = errors.Join(proto.Unmarshal(data[header:], m.Raft), checkRaft(m.Raft))
	case len(data) >= header && data[0] == wireReadAnswer:
		m = parseHeader(data)
		m.ReadAnswer = &ReadAnswer{}
		r := codec.NewReader(data[header:])
		for _, field := range m.ReadAnswer.fields() {
			*field = r.Uvarint()
		}
		err = r.Close()
	default:
		err = codec.ErrMalformed
	}
	if err != nil {
		return Message{}, fmt.Errorf("decode a voter's message: %w", err)
	}
	return m, nil
}

func parseHeader(data []byte) Message {
	group := Group{Epoch: binary.LittleEndian.Uint64(data[2:]), ID: binary.LittleEndian.Uint64(data[10:])}
	return Message{Fit: data[1] == 1, Group: group}
}

// checkRaft refuses shapes that Raft takes for granted.
func checkRaft(m *pb.Message) error {
	for i, e := range m.Entries {
		if m.GetType() == pb.MsgApp && (e.GetIndex() != m.GetIndex()+uint64(i)+1 || e.GetTerm() > m.GetTerm()) {
			return codec.ErrMalformed
		}
	}
	if m.GetType() == pb.MsgHeartbeatResp && len(m.Context) != 0 && len(m.Context) != 8 ||
		m.GetType() == pb.MsgReadIndex && len(m.Entries) != 1 {
		return codec.ErrMalformed
	}
	return nil
}

// ID names a command for ever.
type ID struct{ Run, Seq uint64 }

// Command is what a state machine applies.
type Command struct {
	ID   ID
	Data []byte
}

// Committed is an entry as the state machine sees it. Raft's own entries, and changes of membership, have no Data.
type Committed struct {
	Point
	Command
	// Membership, if not nil, holds from this entry on.
	Membership *Membership

	change *pb.ConfChange
}

// An entry's data is run(8) seq(8) and the command's data. For a change of membership that is the context of Raft's
// ConfChange, and the command's data is the new Membership in CBOR.
const idSize = 16

func (c Command) encode() []byte {
	dst := binary.LittleEndian.AppendUint64(make([]byte, 0, idSize+len(c.Data)), c.ID.Run)
	return append(binary.LittleEndian.AppendUint64(dst, c.ID.Seq), c.Data...)
}

func decodeCommand(data []byte) Command {
	if len(data) < idSize {
		return Command{}
	}
	return Command{
		ID: ID{Run: binary.LittleEndian.Uint64(data), Seq: binary.LittleEndian.Uint64(data[8:])}, Data: data[idSize:],
	}
}

// Decode reads an entry. One that makes no sense does nothing, alike on every voter.
func Decode(e *pb.Entry) Committed {
	committed := Committed{Point: pointOf(e)}
	if e.GetType() == pb.EntryNormal {
		committed.Command = decodeCommand(e.Data)
		return committed
	}
	change, membership := &pb.ConfChange{}, &Membership{}
	if proto.Unmarshal(e.Data, change) == nil {
		if command := decodeCommand(change.Context); cbor.Unmarshal(command.Data, membership) == nil {
			committed.ID, committed.Membership, committed.change = command.ID, membership, change
		}
	}
	return committed
}
