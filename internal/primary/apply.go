package primary

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"runtime"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/room"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

// retryInterval is the pause after a failure of the disk or of a copy.
const retryInterval = 200 * time.Millisecond

// job is entries to apply, or else a voter to take a snapshot from.
type job struct {
	entries  []consensus.Committed
	copyFrom string
}

// applier drives the machine: it applies what is committed, and gets the chunks or the snapshots that this takes.
type applier struct {
	*surroundings
	machine    *machine.Machine
	prepared   *preparedWrites
	rooms      *room.Watch
	seat       *seat
	links      *links
	milestones *milestoneKeeper
	history    *history
	routing    *routing
	supply     *supply

	// The core hands out one job at a time, so sending never blocks.
	jobs          chan job
	pulledToApply pullTotals
	tail          unpreparedTail
}

// runJob is the only code that changes the store's refs and notes, and one task runs all jobs.
func (a *applier) runJob(ctx context.Context, j job) {
	if j.copyFrom == "" {
		a.applyAll(ctx, j.entries)
		return
	}
	err := a.rooms.Copying.Run(j.copyFrom, func() error { return a.catchUp(ctx, j.copyFrom) })
	kind := status.Resynced
	if isDiskFull(err) {
		kind = status.Disk
	}
	if a.seat.failed(troubleApply, kind, err) {
		parallel.Sleep(ctx, retryInterval)
	}
	a.seat.tell(a.restored)
}

// restored tells the core of a snapshot.
func (a *applier) restored(core *consensus.Core) {
	core.SetLacksHistory(a.history.lacksHistory())
	core.Restored(a.machine.Checkpoint())
	a.seat.applied.Raise()
}

func (a *applier) applyAll(ctx context.Context, entries []consensus.Committed) {
	outcomes := make([]machine.Outcome, 0, len(entries))
	finish := func(next func(*consensus.Core)) {
		a.seat.troubles.set(troubleApply, status.Disk, nil)
		a.milestones.rememberProgress(a.machine.Checkpoint())
		a.seat.tell(func(core *consensus.Core) {
			for i, o := range outcomes {
				a.seat.settle(entries[i].ID, o)
			}
			next(core)
		})
		a.routing.reroute()
	}
	donors := &donors{supply: a.supply}
	var waitsForRoom int
	var failing bool
	for pace := (pullPace{before: a.pulledToApply}); len(outcomes) < len(entries); {
		if !a.hasRoomFor(entries[len(outcomes)]) {
			if waitsForRoom++; waitsForRoom%waitsPerSnapshot == 0 && a.skipWhatDoesNotFit(ctx) {
				finish(a.restored)
				return
			}
			if !parallel.Sleep(ctx, room.Interval) {
				return
			}
			continue
		}
		if pace.isTooSlow(a.pulledToApply, len(entries)-len(outcomes)) && a.skipAhead(ctx) {
			finish(a.restored)
			return
		}
		o, resynced, err := a.applyEntry(ctx, entries[len(outcomes)], donors)
		if failing || err != nil {
			failing = a.seat.failed(troubleApply, status.Disk, err)
		}
		switch {
		case failing:
			if !parallel.Sleep(ctx, retryInterval) {
				return
			}
		case resynced:
			finish(a.restored)
			return
		default:
			outcomes = append(outcomes, o)
		}
	}
	if len(entries) == 1 && a.prepared.count() == 1 {
		// A lone entry's senders have just been woken. Its writer would run first, while they wait for another thread.
		runtime.Gosched()
	}
	finish((*consensus.Core).Applied)
	a.seat.applied.Raise()
}

// applyEntry applies e, fetching what it lacks; or if the others have pruned that too, takes a snapshot beyond it.
func (a *applier) applyEntry(
	ctx context.Context, e consensus.Committed, donors *donors,
) (o machine.Outcome, resynced bool, err error) {
	p, before := a.prepared.find(e.ID), a.machine.State()
	o, err = a.machine.Apply(ctx, e, a.prepared.forMachine(p))
	a.rooms.Allowance.Charge(o.ChunkBytes)
	if p != nil && o.Position != 0 {
		for _, shipment := range p.shipments {
			a.transfer.Landed(shipment.ID, o.Position)
		}
	}
	if err == nil && e.Membership != nil {
		// After a restart a voter waits for every member that its disk names, so the disk must not lag.
		a.milestones.syncAndRecord(ctx)
	} else if after := a.machine.State(); err == nil && after != before && !maps.Equal(after.Decided.Waivers, before.Decided.Waivers) {
		// A join waits until each voter has saved its waiver. A failure shows in the store's own status.
		a.spawn(func(ctx context.Context) { _ = a.store.Sync(ctx) })
		a.milestones.recordMilestone(a.machine.Checkpoint(), a.seat.standing().Saved)
	}
	if errors.Is(err, store.ErrCorrupt) && a.skipDamage(ctx) {
		return machine.Outcome{}, true, nil
	}
	if !chunk.IsMissing(err) {
		return o, false, err
	}
	sources := donors.inOrder(e.Index)
	for _, name := range sources {
		began := time.Now()
		if lease, err := donors.fetch(ctx, name, e); err == nil {
			defer lease.Release()
			a.pulledToApply.count++
			a.pulledToApply.took += time.Since(began)
			o, err := a.machine.Apply(ctx, e, machine.Prepared{})
			return o, false, err
		}
	}
	for _, name := range sources {
		// This helps a full disk too, since the chunks that did not fit may have been deleted since.
		err = a.rooms.Applying.Run(name, func() error {
			return a.takeSnapshot(ctx, name, a.seat.standing().Leader, a.store.Head().Position+1)
		})
		if err == nil || isDiskFull(err) {
			return machine.Outcome{}, err == nil, err
		}
	}
	return machine.Outcome{}, false, fmt.Errorf("no other voter could give the chunks of Raft entry %d: %w", e.Index, err)
}

// takeSnapshot replaces the store's refs and notes with another voter's, if those have reached a position. It gives up once
// neither that voter leads, nor the leader under which it was chosen. The next snapshot goes on from what was saved.
func (a *applier) takeSnapshot(ctx context.Context, from, leader string, atLeast reflog.Position) error {
	before, epoch := a.store.Head().Position, a.seat.standing().Group.Epoch
	wanted, cancel := a.seat.endingWhen(ctx, 0, func(s standing) bool { return s.isLedByOtherThan(leader, from) })
	defer cancel()
	err := a.transfer.Snapshot(ctx, wanted, a.links.address(from), machine.Notes(), func(head reflog.Head) error {
		switch {
		case head.Epoch.Number != epoch || head.Position < atLeast:
			return fmt.Errorf("it is at position %d of epoch %d", head.Position, head.Epoch.Number)
		case protocol.Diverged(a.store, head.Mark) || head.Position < before:
			return fmt.Errorf("this node has entries up to %d that are not in its history: %s", before,
				protocol.SetDataAside)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("copy from %s: %w", from, err)
	}
	if err := a.machine.Reload(); err != nil || a.machine.Checkpoint().Group.IsZero() {
		err = errors.Join(fmt.Errorf("%w: %s was copied when it had no Raft state", store.ErrCorrupt, from), err)
		a.end(err) // the voter's own data is gone already
		return err
	}
	a.opts.Logger.Info("copied the state of another voter",
		"from", from, "was_at", before, "position", a.store.Head().Position)
	return nil
}
