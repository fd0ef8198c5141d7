package primary

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/milestone"
)

// milestoneInterval is how far the file may lag after a crash. A change of members or waivers is recorded at once.
const milestoneInterval = time.Second

// milestoneKeeper writes a voter's milestones, and never moves one back.
type milestoneKeeper struct {
	*surroundings
	machine *machine.Machine
	seat    *seat

	places milestone.Places
	// remembers says that the voter would know if its disk had gone back, or that the hearing is over.
	remembers atomic.Bool
	// isCopy says that the data directory has been copied since its last hearing, or filled from another voter's.
	isCopy bool
	// Each place has a lock of its own, so that no write waits for the file's disk.
	file, memory keptMilestone
}

// keptMilestone is what one place holds. No other lock is taken under its own.
type keptMilestone struct {
	mu sync.Mutex
	milestone.Milestone
	failing bool
}

// save records a checkpoint in the file.
func (k *milestoneKeeper) save(applied consensus.Checkpoint, saved consensus.Point) {
	if k.places.File == "" {
		return
	}
	k.advance(&k.file, applied, saved, func(m milestone.Milestone) error {
		return k.places.Save(m, slices.Sorted(maps.Keys(k.machine.State().Decided.Waivers))...)
	})
}

// remember records a checkpoint in memory, which is cheap enough to do before each write is confirmed. It writes nothing
// while the voter's disk is in doubt, or its next process would take that for a memory.
func (k *milestoneKeeper) remember(applied consensus.Checkpoint, saved consensus.Point) {
	if k.places.Memory != nil && k.remembers.Load() {
		k.advance(&k.memory, applied, saved, k.places.Remember)
	}
}

// advance is for a voter whose disk has the committed entries up to saved.
func (k *milestoneKeeper) advance(
	kept *keptMilestone, applied consensus.Checkpoint, saved consensus.Point, write func(milestone.Milestone) error,
) {
	kept.mu.Lock()
	defer kept.mu.Unlock()
	if kept.Group == applied.Group && saved.Before(kept.OnDisk()) {
		saved = kept.OnDisk()
	}
	next := milestone.Milestone{
		Cluster: k.places.Cluster, Group: applied.Group, Applied: applied.Applied, Size: milestone.SizeOf(applied.Membership, k.name),
	}.SavedThrough(saved)
	if kept.Reaches(next) {
		return
	}
	kept.Milestone = next
	err := write(next)
	if err != nil && !kept.failing {
		k.opts.Logger.Warn("cannot record how far this voter has come, so an old copy of its data may go unnoticed",
			"error", err)
	}
	kept.failing = err != nil
}

// checkDiskAge returns the milestone that the voter must have reached before it trusts its log.
func (k *milestoneKeeper) checkDiskAge(log consensus.Record) milestone.Milestone {
	own := k.machine.Checkpoint().Group
	if own.IsZero() { // an empty voter takes whichever group has it, and its milestones with that
		k.isCopy = true
		return milestone.Milestone{}
	}
	var err error
	if k.file.Milestone, err = k.places.ReadFile(); err != nil {
		k.opts.Logger.Warn("cannot tell whether the data directory is an old copy", "error", err)
	}
	if saved := k.file.Group; saved.ID == own.ID && saved.Epoch != own.Epoch { // it is damaged, and has no checksum yet
		k.file.Milestone = milestone.Milestone{}
	}
	k.memory.Milestone, k.isCopy = k.places.Recall(), milestone.IsCopy(k.startedPath())
	hasOwnMemory := k.memory.Group == own && (!k.isCopy || !k.places.HasLaterMemory(k.startedPath()))
	if k.places.Memory == nil || hasOwnMemory || log.Sound && k.isFirstStart() {
		k.remembers.Store(true)
	} else {
		k.seat.waiting.Store(new(whyWaiting(nil, k.opts.Self.HTTP)))
	}
	switch furthest := k.file.OrLater(k.memory.Milestone); {
	case own == furthest.Group:
		return furthest
	case own.Epoch < furthest.Group.Epoch:
		k.seat.halted.Store(new(fmt.Sprintf("%s was in epoch %d, and now has a data directory from epoch %d. To go on from "+
			"that, promote it. To join a living group, empty it", k.name, furthest.Group.Epoch, own.Epoch)))
	}
	return milestone.Milestone{}
}

func (k *milestoneKeeper) rememberProgress(applied consensus.Checkpoint) {
	k.remember(applied, k.seat.standing().Saved)
}

func (k *milestoneKeeper) recordMilestone(applied consensus.Checkpoint, saved consensus.Point) {
	k.remember(applied, saved)
	k.save(applied, saved)
}

// syncAndRecord puts all that is applied on the disk and in both places, however far the Raft log lags. Only the applier may call it.
func (k *milestoneKeeper) syncAndRecord(ctx context.Context) {
	applied := k.machine.Checkpoint()
	saved := applied.Applied
	if k.store.Sync(ctx) != nil { // that shows in the store's own status
		saved = k.seat.standing().Saved
	}
	k.recordMilestone(applied, saved)
}

func (k *milestoneKeeper) keepMilestone(ctx context.Context) {
	var recorded reflog.Position
	for parallel.Sleep(ctx, milestoneInterval) {
		if position := k.store.Head().Position; position != recorded {
			s := k.seat.standing()
			if k.recordMilestone(s.Checkpoint, s.Saved); !s.Saved.Before(s.Applied) {
				recorded = position
			}
		}
	}
}

// Epoch is that of the voter's group, which it knows before it has the data. It reports false if it knows none.
func (g *Group) Epoch() (_ uint64, known bool) {
	group := g.seat.standing().Group
	return group.Epoch, !group.IsZero()
}

// Size counts the voters of the group.
func (g *Group) Size() milestone.Size { return milestone.SizeOf(g.seat.standing().Membership, g.name) }

func (k *milestoneKeeper) startedPath() string { return milestone.MarkIn(k.opts.Dir) }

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
	var mark []byte
	if k.isCopy && k.store.Head().Position > 0 {
		mark = []byte(milestone.CopyMark)
	}
	return disk.Replace(k.opts.FS, k.startedPath(), mark)
}
