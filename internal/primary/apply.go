package primary

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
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

// runJob is the only code that changes the store's refs and notes, and one task runs all jobs.
func (g *Group) runJob(ctx context.Context, j job) {
	if j.copyFrom == "" {
		g.applyAll(ctx, j.entries)
		return
	}
	err := g.download(&g.copying, j.copyFrom, func() error { return g.catchUp(ctx, j.copyFrom) })
	kind := status.Resynced
	if isDiskFull(err) {
		kind = status.Disk
	}
	if g.failed(troubleApply, kind, err) {
		parallel.Sleep(ctx, retryInterval)
	}
	g.tell(g.restored)
}

// restored tells the core of a snapshot. The caller holds mu.
func (g *Group) restored() {
	g.core.SetLacksHistory(g.lacksHistory())
	g.core.Restored(g.machine.checkpoint)
	g.applied.Raise()
}

func (g *Group) applyAll(ctx context.Context, entries []consensus.Committed) {
	outcomes := make([]outcome, 0, len(entries))
	finish := func(next func()) {
		g.troubles.set(troubleApply, status.Disk, nil)
		g.rememberProgress(g.machine.checkpoint)
		g.tell(func() {
			for i, o := range outcomes {
				g.settle(entries[i].ID, o)
			}
			next()
		})
		g.reroute()
	}
	donors := &donors{group: g}
	for pace := (pullPace{before: g.pulledToApply}); len(outcomes) < len(entries); {
		if pace.isTooSlow(g.pulledToApply, len(entries)-len(outcomes)) && g.skipAhead(ctx) {
			finish(g.restored)
			return
		}
		o, resynced, err := g.applyEntry(ctx, entries[len(outcomes)], donors)
		switch {
		case err != nil:
			g.failed(troubleApply, status.Disk, err)
			if !parallel.Sleep(ctx, retryInterval) {
				return
			}
		case resynced:
			finish(g.restored)
			return
		default:
			outcomes = append(outcomes, o)
		}
	}
	finish(g.core.Applied)
	g.applied.Raise()
}

// applyEntry applies e, fetching what it lacks; or if the others have pruned that too, takes a snapshot beyond it.
func (g *Group) applyEntry(
	ctx context.Context, e consensus.Committed, donors *donors,
) (o outcome, resynced bool, err error) {
	p := g.prepared.find(e.ID)
	o, err = g.machine.apply(ctx, e, p)
	if p != nil && o.position != 0 {
		for _, shipment := range p.contents.Shipments {
			g.transfer.Landed(shipment.ID, o.position)
		}
	}
	if err == nil && e.Membership != nil {
		// After a restart a voter waits for every member that its disk names, so the disk must not lag.
		_ = g.store.Sync(ctx) // a failure shows in the store's own status
		g.recordMilestone(g.machine.checkpoint)
	}
	if !chunk.IsMissing(err) {
		return o, false, err
	}
	sources := donors.inOrder(e.Index)
	for _, name := range sources {
		began := time.Now()
		if lease, err := donors.fetch(ctx, name, e); err == nil {
			defer lease.Release()
			g.pulledToApply.count++
			g.pulledToApply.took += time.Since(began)
			o, err := g.machine.apply(ctx, e, nil)
			return o, false, err
		}
	}
	for _, name := range sources {
		// This helps a full disk too, since the chunks that did not fit may have been deleted since.
		err = g.download(&g.applying, name, func() error {
			return g.takeSnapshot(ctx, name, g.store.Head().Position+1)
		})
		if err == nil || isDiskFull(err) {
			return outcome{}, err == nil, err
		}
	}
	return outcome{}, false, fmt.Errorf("no other voter could give the chunks of Raft entry %d: %w", e.Index, err)
}

// takeSnapshot replaces the store's refs and notes with another voter's, if those have reached a position.
func (g *Group) takeSnapshot(ctx context.Context, from string, atLeast reflog.Position) error {
	before, epoch := g.store.Head().Position, g.standing().Group.Epoch
	notes := []string{noteApplied, noteGroup, noteRoster, noteCounters}
	err := g.transfer.Snapshot(ctx, g.links.address(from), notes, func(head reflog.Head) error {
		switch {
		case head.Epoch.Number != epoch || head.Position < atLeast:
			return fmt.Errorf("it is at position %d of epoch %d", head.Position, head.Epoch.Number)
		case protocol.Diverged(g.store, head.Mark) || head.Position < before:
			return fmt.Errorf("this node has entries up to %d that are not in its history: %s", before,
				protocol.SetDataAside)
		}
		return nil
	})
	if err != nil {
		return fmt.Errorf("copy from %s: %w", from, err)
	}
	if err := g.machine.reload(); err != nil || g.machine.checkpoint.Group.IsZero() {
		return errors.Join(fmt.Errorf("%w: %s was copied when it had no Raft state", store.ErrCorrupt, from), err)
	}
	g.opts.Logger.Info("copied the state of another voter",
		"from", from, "was_at", before, "position", g.store.Head().Position)
	return nil
}
