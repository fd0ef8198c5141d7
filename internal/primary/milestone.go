package primary

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/base/atomicfile"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// milestone is a Raft entry that a voter has applied. It is kept outside the data directory, and so shows that the
// directory has been replaced by an older copy even if all other voters' have been too. It is only ever a further
// reason to wait: a voter goes on if it is lost, or cannot be written.
type milestone struct {
	Cluster string
	Group   consensus.Group
	Applied consensus.Point
}

// reaches reports whether recording another milestone would be no step forward.
func (m milestone) reaches(other milestone) bool {
	return other.Group.IsZero() || other.Group.Epoch < m.Group.Epoch ||
		other.Group == m.Group && other.Applied.Index <= m.Applied.Index
}

// Milestones are the two places in which a voter records how far it has come. Its zero value has none.
type Milestones struct {
	// File outlasts a reboot, and goes back with the machine's disks.
	File string
	// Memory, unless it is nil, goes back with no disk, and ends with a reboot.
	Memory  *volatile.Record
	Cluster string
}

// readFile gives the zero milestone if there is none of this cluster.
func (places Milestones) readFile() (m milestone, err error) {
	data, err := os.ReadFile(places.File)
	if err == nil {
		err = json.Unmarshal(data, &m)
	}
	if errors.Is(err, fs.ErrNotExist) || err == nil && m.Cluster != places.Cluster {
		return milestone{}, nil
	}
	return m, err
}

// recall gives the zero milestone if the memory has none of this cluster. It is five numbers of 8 bytes.
func (places Milestones) recall() milestone {
	if places.Memory == nil {
		return milestone{}
	}
	record, err := places.Memory.Read()
	r := codec.NewReader(record)
	isOurs := r.Uint64() == xxh3.HashString(places.Cluster)
	m := milestone{
		Cluster: places.Cluster, Group: consensus.Group{Epoch: r.Uint64(), ID: r.Uint64()},
		Applied: consensus.Point{Term: r.Uint64(), Index: r.Uint64()},
	}
	if err != nil || r.Close() != nil || !isOurs {
		return milestone{}
	}
	return m
}

func (places Milestones) remember(m milestone) error {
	record := binary.LittleEndian.AppendUint64(make([]byte, 0, 40), xxh3.HashString(m.Cluster))
	for _, number := range [...]uint64{m.Group.Epoch, m.Group.ID, m.Applied.Term, m.Applied.Index} {
		record = binary.LittleEndian.AppendUint64(record, number)
	}
	return places.Memory.Write(record)
}

// furthest is the later of the two.
func (places Milestones) furthest() milestone {
	saved, _ := places.readFile() // each is only a further bound
	if recalled := places.recall(); !saved.reaches(recalled) {
		return recalled
	}
	return saved
}

// milestoneInterval is how far the file may lag after a crash. A change of members is recorded at once.
const milestoneInterval = time.Second

// milestoneKeeper writes a voter's milestones, and never moves one back.
type milestoneKeeper struct {
	*surroundings
	machine *machine
	seat    *seat

	places Milestones
	// remembers says that the voter would know if its disk had gone back, or that the hearing is over.
	remembers atomic.Bool
	// Each place has a lock of its own, so that no write waits for the file's disk.
	file, memory keptMilestone
}

// keptMilestone is what one place holds. No other lock is taken under its own.
type keptMilestone struct {
	mu sync.Mutex
	milestone
	failing bool
}

// save records a checkpoint in the file.
func (k *milestoneKeeper) save(applied consensus.Checkpoint) {
	if k.places.File == "" {
		return
	}
	k.advance(&k.file, applied, func(m milestone) error {
		data, err := json.Marshal(m)
		if err != nil {
			return err
		}
		return atomicfile.Write(k.places.File, data, 0o644)
	})
}

// remember records a checkpoint in memory, which is cheap enough to do before each write is confirmed.
func (k *milestoneKeeper) remember(applied consensus.Checkpoint) {
	if k.places.Memory != nil {
		k.advance(&k.memory, applied, k.places.remember)
	}
}

func (k *milestoneKeeper) advance(kept *keptMilestone, applied consensus.Checkpoint, write func(milestone) error) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	next := milestone{Cluster: k.places.Cluster, Group: applied.Group, Applied: applied.Applied}
	if kept.reaches(next) {
		return
	}
	kept.milestone = next
	err := write(next)
	if err != nil && !kept.failing {
		k.opts.Logger.Warn("cannot record how far this voter has come, so an old copy of its data may go unnoticed",
			"error", err)
	}
	kept.failing = err != nil
}

// checkDiskAge returns the entry that the voter must have before it trusts its log.
func (k *milestoneKeeper) checkDiskAge(log consensus.Record) consensus.Point {
	own := k.machine.checkpoint.Group
	if own.IsZero() { // an empty voter takes whichever group has it, and its milestones with that
		return consensus.Point{}
	}
	var err error
	if k.file.milestone, err = k.places.readFile(); err != nil {
		k.opts.Logger.Warn("cannot tell whether the data directory is an old copy", "error", err)
	}
	k.memory.milestone = k.places.recall()
	if k.places.Memory == nil || k.memory.Group == own || log.Sound && k.isFirstStart() {
		k.remembers.Store(true)
	} else {
		k.seat.waiting.Store(new(whyWaiting(nil)))
	}
	switch furthest := k.places.furthest(); {
	case own == furthest.Group:
		return furthest.Applied
	case own.Epoch < furthest.Group.Epoch:
		k.seat.halted.Store(new(fmt.Sprintf("%s was in epoch %d, and now has a data directory from epoch %d. To go on from "+
			"that, promote it. To join a living group, empty it", k.name, furthest.Group.Epoch, own.Epoch)))
	}
	return consensus.Point{}
}

// rememberProgress writes nothing while the voter's disk is in doubt, or its next process would take that for a memory.
func (k *milestoneKeeper) rememberProgress(applied consensus.Checkpoint) {
	if k.remembers.Load() {
		k.remember(applied)
	}
}

func (k *milestoneKeeper) recordMilestone(applied consensus.Checkpoint) {
	k.rememberProgress(applied)
	k.save(applied)
}

func (k *milestoneKeeper) keepMilestone(ctx context.Context) {
	var recorded reflog.Position
	for parallel.Sleep(ctx, milestoneInterval) {
		if position := k.store.Head().Position; position != recorded {
			recorded = position
			k.recordMilestone(k.seat.standing().Checkpoint)
		}
	}
}

// Epoch is that of the voter's group, which it knows before it has the data. It reports false if it knows none.
func (g *Group) Epoch() (_ uint64, known bool) {
	group := g.seat.standing().Group
	return group.Epoch, !group.IsZero()
}

func (k *milestoneKeeper) startedPath() string {
	return filepath.Join(raftDir(k.opts.Dir), startedName)
}

// isFirstStart reports whether the voter cannot have a memory yet, since its group has just been founded or promoted, or
// has run only under a release that kept none.
func (k *milestoneKeeper) isFirstStart() bool {
	_, err := k.opts.FS.Stat(k.startedPath())
	return errors.Is(err, fs.ErrNotExist)
}

func (k *milestoneKeeper) noteStart() error {
	if !k.isFirstStart() {
		return nil
	}
	k.rememberProgress(k.seat.standing().Checkpoint)
	file, err := k.opts.FS.Create(k.startedPath())
	if err != nil {
		return err
	}
	return errors.Join(file.Sync(), file.Close())
}
