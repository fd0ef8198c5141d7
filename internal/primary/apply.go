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
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

// retryInterval is the pause after a failure of the disk or of a copy.
const retryInterval = 200 * time.Millisecond

// job is entries to apply, or else a voter to take a snapshot from.
type job struct {
	entries    []consensus.Committed
	resyncFrom string
}

// runJob is the only code that changes the store's refs and notes, and one task runs all jobs.
func (g *Group) runJob(ctx context.Context, j job) {
	if j.resyncFrom == "" {
		g.applyAll(ctx, j.entries)
		return
	}
	err := g.download(&g.resyncing, j.resyncFrom, func() error { return g.catchUp(ctx, j.resyncFrom) })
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
	g.tenure.Add(1) // a snapshot does not show who the voters were meanwhile
	g.core.SetLacksHistory(g.lacksHistory())
	g.core.Restored(g.machine.checkpoint)
}

func (g *Group) applyAll(ctx context.Context, entries []consensus.Committed) {
	outcomes, before := make([]outcome, 0, len(entries)), g.machine.state.Load()
	finish := func(next func()) {
		g.machine.advanced.Raise()
		g.troubles.set(troubleApply, status.Disk, nil)
		g.tell(func() {
			for i, o := range outcomes {
				g.waiters.settle(entries[i].ID, o)
			}
			next()
		})
		if g.machine.state.Load() != before {
			g.reroute()
		}
	}
	for len(outcomes) < len(entries) {
		o, resynced, err := g.applyEntry(ctx, entries[len(outcomes)])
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
			if o.position != 0 { // a writer need not wait for the rest of the batch, or for the core to hear of it
				g.waiters.settle(entries[len(outcomes)].ID, o)
			}
			outcomes = append(outcomes, o)
		}
	}
	finish(g.core.Applied)
}

// applyEntry applies e, fetching what it lacks; or if the others have pruned that too, takes a snapshot beyond it.
func (g *Group) applyEntry(ctx context.Context, e consensus.Committed) (o outcome, resynced bool, err error) {
	p := g.prepared.find(e.ID)
	if p == nil && isWrite(e.Data) && e.Data[0]&withShipment != 0 {
		if w, err := decodeWrite(e.Data); err == nil { // else the machine reports it
			g.forward(w)
		}
	}
	defer func() {
		for _, shipment := range o.shipments {
			g.transfer.Landed(shipment.ID, o.position)
		}
	}()
	o, err = g.machine.apply(ctx, e, p)
	if err == nil && e.Membership != nil {
		g.noteVoters(e.Membership.Voters())
		// After a restart a voter waits for every member that its disk names, so the disk must not lag.
		_ = g.store.Sync(ctx) // a failure shows in the store's own status
	}
	if !chunk.IsMissing(err) {
		return o, false, err
	}
	if lease, err := g.fetchFromAny(ctx, e.Command); err == nil {
		defer lease.Release()
		o, err := g.machine.apply(ctx, e, nil)
		return o, false, err
	}
	for _, name := range g.standing().inDirectReach() {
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
	err := g.transfer.Snapshot(ctx, g.links.address(from), notes, func(offered transfer.SnapshotHeader) error {
		if head := offered.Head; head.Epoch.Number != epoch || head.Position < atLeast {
			return fmt.Errorf("it is at position %d of epoch %d", head.Position, head.Epoch.Number)
		}
		return checkNotBehind(offered, g.store, g.machine.checkpoint.Applied.Index)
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

// checkNotBehind refuses a snapshot that would take a voter back, as one through a detour may. The position does not
// tell, since many Raft entries leave it as it is. Going back would cost the voter its Raft log, and so its vote.
func checkNotBehind(offered transfer.SnapshotHeader, st *store.Store, applied uint64) error {
	theirs, err := parseApplied(offered.Notes[noteApplied], offered.Head.Mark)
	switch own, diverged := st.Head().Position, protocol.Diverged(st, offered.Head.Mark); {
	case err != nil:
		return err
	case !diverged && theirs.checkpoint.Applied.Index < applied:
		return fmt.Errorf("it has applied Raft entry %d, and this voter %d", theirs.checkpoint.Applied.Index, applied)
	case diverged || offered.Head.Position < own:
		return fmt.Errorf("this node has entries up to %d that are not in its history: stop this node, move its "+
			"data to another place, since it may be the only copy of those, and start it again", own)
	}
	return nil
}
