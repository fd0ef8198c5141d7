// Package milestone records how far a voter has come, outside its data directory.
package milestone

import (
	"encoding/binary"
	"encoding/json"
	"errors"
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
}

// Reaches reports whether recording another milestone would be no step forward.
func (m Milestone) Reaches(other Milestone) bool {
	return other.Group.IsZero() || other.Group.Epoch < m.Group.Epoch ||
		other.Group == m.Group && other.Applied.Index <= m.Applied.Index
}

// Places are the two places in which a voter records how far it has come. Its zero value has none.
type Places struct {
	// File outlasts a reboot, and goes back with the machine's disks.
	File string
	// Memory, unless it is nil, goes back with no disk, and ends with a reboot.
	Memory  *volatile.Record
	Cluster string
}

// ReadFile gives the zero milestone if there is none of this cluster.
func (places Places) ReadFile() (m Milestone, err error) {
	data, err := os.ReadFile(places.File)
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && m.Cluster != places.Cluster {
		return Milestone{}, nil
	}
	return m, err
}

// Recall gives the zero milestone if the memory has none of this cluster. It is five numbers of 8 bytes.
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
	if err != nil || r.Close() != nil || !isOurs {
		return Milestone{}
	}
	return m
}

// Remember records a milestone in the memory, which must not be nil.
func (places Places) Remember(m Milestone) error {
	record := binary.LittleEndian.AppendUint64(make([]byte, 0, 40), xxh3.HashString(m.Cluster))
	for _, number := range [...]uint64{m.Group.Epoch, m.Group.ID, m.Applied.Term, m.Applied.Index} {
		record = binary.LittleEndian.AppendUint64(record, number)
	}
	return places.Memory.Write(record)
}

// Furthest is the later of the two.
func (places Places) Furthest() Milestone {
	saved, _ := places.ReadFile() // each is only a further bound
	if recalled := places.Recall(); !saved.Reaches(recalled) {
		return recalled
	}
	return saved
}

// Save records a milestone in the file.
func (places Places) Save(m Milestone) error {
	data, err := json.Marshal(m)
	if err != nil {
		return err
	}
	return atomicfile.Write(places.File, data, 0o644)
}
