package primary

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/status"
)

const (
	defaultRaftLogBytes = 32 << 20
	tidyInterval        = 100 * time.Millisecond
)

// writeLog sits out a failing disk. The core sees a slow write, and keeps out of the group's way.
func (g *Group) writeLog(ctx context.Context) {
	for {
		select {
		case record := <-g.writes:
			for g.failed(troubleLog, status.Disk, g.appendRecord(ctx, record)) {
				if !sleep(ctx, retryInterval) {
					return
				}
			}
			g.tell(g.core.Written)
		case <-ctx.Done():
			return
		}
	}
}

// appendRecord makes all that the entries reach durable. A chunk that came with an earlier entry is in the Raft log
// until the store has it on disk. Any other came by a stage, and may be present but not yet flushed.
func (g *Group) appendRecord(ctx context.Context, record consensus.Record) error {
	if len(record.Entries) > 0 {
		if err := g.store.SyncAdmitted(ctx); err != nil {
			return err
		}
	}
	if err := g.log.Append(record); err != nil {
		return fmt.Errorf("write the Raft log: %w", err)
	}
	return nil
}

// tidyLog drops old entries once the store has their effects on disk.
func (g *Group) tidyLog(ctx context.Context) {
	keep := cmp.Or(g.opts.RaftLogBytes, defaultRaftLogBytes)
	var compacted uint64
	for sleep(ctx, tidyInterval) {
		var index uint64
		var surplus int64
		g.tell(func() { index, surplus = g.core.Surplus(keep) })
		if surplus >= min(keep, wal.SegmentSize) && g.store.Sync(ctx) == nil {
			g.tell(func() { g.core.Compact(index) })
			compacted = index
		}
		if g.failed(troubleTidy, status.Disk, g.log.Tidy(compacted)) {
			sleep(ctx, 5*time.Second)
		}
	}
}
