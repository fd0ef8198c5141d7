package primary

import (
	"context"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/room"
)

// A voter that has missed many shipments pulls their commits one by one, at some round trips each. From far away that is
// slower than they are made, and their entries are too small ever to outgrow the Raft log. A snapshot streams them.
const (
	// A voter skips ahead if longBacklog entries wait, and its last samplePulls say that they would take longCatchUp.
	longBacklog = 32
	samplePulls = 4
	longCatchUp = 2 * readPatience
)

// pullTotals sums up the pulls that applying entries has needed.
type pullTotals struct {
	count int
	took  time.Duration
}

// pullPace measures the pulls of one job.
type pullPace struct {
	before pullTotals
	// entries counts those that were tried since before.
	entries int
}

// isTooSlow is called once before each entry.
func (p *pullPace) isTooSlow(now pullTotals, waiting int) bool {
	if now.count-p.before.count < samplePulls {
		p.entries++
		return false
	}
	expected := (now.took - p.before.took) / time.Duration(p.entries) * time.Duration(waiting)
	*p = pullPace{before: now, entries: 1}
	return waiting >= longBacklog && expected >= longCatchUp
}

// skipAhead reports whether it took a snapshot. If not, the entries can still be applied.
func (a *applier) skipAhead(ctx context.Context) bool {
	return a.skipTo(ctx, a.seat.standing().inDirectReach())
}

// waitsPerSnapshot leaves time for a collection between two snapshots of a voter that waits for room.
const waitsPerSnapshot = int(2 * time.Second / room.Interval)

// hasRoomFor reports whether a committed entry may be applied now. One that makes no chunks always may.
func (a *applier) hasRoomFor(e consensus.Committed) bool {
	if !a.rooms.Allowance.IsSpent() || !command.IsWrite(e.Data) {
		return true
	}
	w, err := command.DecodeWrite(e.Data)
	return err != nil || len(w.Bundle) == 0 || makesRoom(w)
}

// skipWhatDoesNotFit takes a snapshot from a voter whose data would fit, since the rest of a backlog may have been deleted.
func (a *applier) skipWhatDoesNotFit(ctx context.Context) bool {
	isTooBig := func(name string) bool { return !a.rooms.Applying.IsDue(name, a.store.Head().Position) }
	return a.skipTo(ctx, slices.DeleteFunc(a.seat.standing().inDirectReach(), isTooBig))
}

// skipDamage replaces damaged refs with a snapshot. The voter keeps its vote meanwhile, so unlike a fresh copy this needs
// no majority without it. A damaged chunk is no case for it, since a snapshot would take that for present.
func (a *applier) skipDamage(ctx context.Context) bool {
	return a.store.Stats().Damage != nil && slices.ContainsFunc(a.seat.standing().inDirectReach(), func(name string) bool {
		return a.skipTo(ctx, []string{name})
	})
}

// skipTo takes a snapshot from the first of some voters, if there is any.
func (a *applier) skipTo(ctx context.Context, sources []string) bool {
	if len(sources) == 0 {
		return false
	}
	err := a.rooms.Applying.Run(sources[0], func() error {
		return a.takeSnapshot(ctx, sources[0], a.seat.standing().Leader, a.store.Head().Position+1)
	})
	return !a.seat.failed(troubleApply, status.Resynced, err)
}
