// Package milestone records how far a voter has come, outside its data directory.
package milestone

import (
	"cmp"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// Milestone is a Raft entry that a voter has applied. It is kept outside the data directory, and so shows that the
// directory has been replaced by an older copy even if all other voters' have been too. It is only ever a further
// reason to wait: a voter goes on if it is lost, or cannot be written.
type Milestone struct {
	Cluster string
	Group   consensus.Group
	Applied consensus.Point
	// Saved is set if the voter's own disk had only come so far, since it applies what a majority has.
	Saved consensus.Point `json:"-"`
	Size
}

// OnDisk is the last applied entry that the voter's disk had. A disk that lacks it has gone back.
func (m Milestone) OnDisk() consensus.Point { return cmp.Or(m.Saved, m.Applied) }

// SavedThrough returns m for a voter whose disk has the committed entries up to one.
func (m Milestone) SavedThrough(saved consensus.Point) Milestone {
	if m.Saved = saved; saved.Index >= m.Applied.Index {
		m.Saved = consensus.Point{}
	}
	return m
}

// Size tells a voter that cannot open its data whether the others could do without it. It is zero in the memory, and in the
// files of earlier releases.
type Size struct{ Voters, OtherVoters int }

// SizeOf counts the voters as the member of a name sees them.
func SizeOf(members consensus.Membership, self string) (size Size) {
	for _, name := range members.Voters() {
		if size.Voters++; name != self {
			size.OtherVoters++
		}
	}
	return size
}

// file is what Places.File holds, as JSON.
type file struct {
	Milestone
	// Checksum is nil in the files of earlier releases.
	Checksum *uint64
	// Waived is outside the checksum, so that files of every release pass it. A damaged name only makes `wait` count one more.
	Waived []string `json:",omitempty"`
}

func (m Milestone) checksum() uint64 {
	return xxh3.Hash(fmt.Append(m.encode(), m.Voters, m.OtherVoters))
}

// Reaches reports whether recording another milestone would be no step forward.
func (m Milestone) Reaches(other Milestone) bool {
	return other.Group.IsZero() || other.Group.Epoch < m.Group.Epoch ||
		other.Group == m.Group &&
			cmp.Or(cmp.Compare(other.Applied.Index, m.Applied.Index), cmp.Compare(other.OnDisk().Index, m.OnDisk().Index)) <= 0
}

// Places are the two places in which a voter records how far it has come. Its zero value has none.
type Places struct {
	// File outlasts a reboot, and goes back with the machine's disks.
	File string
	// Memory, unless it is nil, goes back with no disk, and ends with a reboot.
	Memory *volatile.Record
	// Namesakes are where the Memory is if the voter runs under another account than this process.
	Namesakes []*volatile.Record
	// Note, unless it is nil, is another such record, for a consensus.Note.
	Note    *volatile.Record
	Cluster string
}

// ReadFile gives the zero milestone if there is no sound one of this cluster.
func (places Places) ReadFile() (Milestone, error) {
	saved, err := places.read()
	return saved.Milestone, err
}

// Waived names the joined replicas that had waivers at the file's milestone. A backup lacks those that joined after it.
func (places Places) Waived() []string {
	saved, _ := places.read() // as without the file
	return saved.Waived
}

func (places Places) read() (file, error) {
	var saved file
	data, err := os.ReadFile(places.File)
	if err == nil {
		err = json.Unmarshal(data, &saved)
	}
	switch {
	case errors.Is(err, fs.ErrNotExist):
		return file{}, nil
	case err == nil && saved.Checksum != nil && *saved.Checksum != saved.checksum():
		return file{}, fmt.Errorf("%s fails its checksum", places.File)
	case err != nil || saved.Cluster != places.Cluster:
		return file{}, err
	}
	return saved, nil
}

// Recall gives the zero milestone if the memory has none of this cluster. It is seven numbers of 8 bytes, of which
// earlier releases wrote five.
func (places Places) Recall() Milestone {
	if places.Memory == nil {
		return Milestone{}
	}
	record, err := places.Memory.Read()
	r := codec.NewReader(record)
	isOurs := r.Uint64() == xxh3.HashString(places.Cluster)
	m := Milestone{
		Cluster: places.Cluster, Group: consensus.Group{Epoch: r.Uint64(), ID: r.Uint64()},
		Applied: consensus.Point{Term: r.Uint64(), Index: r.Uint64()},
	}
	if len(record) > encodedSize {
		m.Saved = consensus.Point{Term: r.Uint64(), Index: r.Uint64()}
	}
	if err != nil || r.Close() != nil || !isOurs {
		return Milestone{}
	}
	return m
}

// Remember records a milestone in the memory, which must not be nil.
func (places Places) Remember(m Milestone) error {
	order := binary.LittleEndian
	return places.Memory.Write(order.AppendUint64(order.AppendUint64(m.encode(), m.Saved.Term), m.Saved.Index))
}

const encodedSize = 40

func (m Milestone) encode() []byte {
	record := binary.LittleEndian.AppendUint64(make([]byte, 0, encodedSize+16), xxh3.HashString(m.Cluster))
	for _, number := range [...]uint64{m.Group.Epoch, m.Group.ID, m.Applied.Term, m.Applied.Index} {
		record = binary.LittleEndian.AppendUint64(record, number)
	}
	return record
}

// Furthest is the latest of all.
func (places Places) Furthest() Milestone {
	saved, _ := places.ReadFile() // each is only a further bound
	for _, memory := range places.Namesakes {
		saved = saved.OrLater(Places{Memory: memory, Cluster: places.Cluster}.Recall())
	}
	return saved.OrLater(places.Recall())
}

// OrLater returns other if that is a step forward.
func (m Milestone) OrLater(other Milestone) Milestone {
	if m.Reaches(other) {
		return m
	}
	return other
}

// Save records in the file what the voter's disk had of a milestone, which no power loss takes back.
func (places Places) Save(m Milestone, waived ...string) error {
	m.Applied = m.OnDisk()
	data, err := json.Marshal(file{m, new(m.checksum()), waived})
	if err != nil {
		return err
	}
	return atomicfile.Write(places.File, data, 0o644)
}

// RecallNote gives the zero note if there is none.
func (places Places) RecallNote() consensus.Note {
	if places.Note == nil {
		return consensus.Note{}
	}
	encoded, _ := places.Note.Read()
	return consensus.DecodeNote(encoded)
}

// KeepNote leaves no note if it fails, which only makes the next start wait.
func (places Places) KeepNote(note consensus.Note) {
	if places.Note != nil {
		_ = places.Note.Write(note.Encode())
	}
}
