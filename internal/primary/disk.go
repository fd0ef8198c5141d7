package primary

import (
	"context"
	"fmt"
	"runtime/debug"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

const (
	defaultRaftLogBytes = 32 << 20
	// The log is in memory too, so a group that is whole and has been quiet for quietAfter keeps only quietLogBytes.
	quietLogBytes = 1 << 20
	quietAfter    = 10 * time.Second
	tidyInterval  = 100 * time.Millisecond
)

// runWrites is the one task that appends to the log.
func (rl *raftLog) runWrites(ctx context.Context) {
	for ctx.Err() == nil {
		select {
		case record := <-rl.writes:
			rl.writeLog(ctx, record)
		case e := <-rl.erasures:
			e.done <- rl.log.Erase(min(e.upTo, rl.erasable()))
		case <-ctx.Done():
		}
	}
}

// writeLog keeps trying while the disk fails. The core then lets the others go on without it.
func (rl *raftLog) writeLog(ctx context.Context, record consensus.Record) {
	if rl.seat.retryOnDisk(ctx, troubleLog, func() error { return rl.appendRecord(ctx, record) }) {
		rl.seat.tell((*consensus.Core).Written)
	}
}

// appendRecord makes all that the entries reach durable. A chunk that came with an earlier entry is in the Raft log
// until the store has it on disk. Any other came by a stage, and may be present but not yet flushed.
func (rl *raftLog) appendRecord(ctx context.Context, record consensus.Record) (err error) {
	defer func() {
		if err != nil {
			rl.seat.tell((*consensus.Core).WriteFailed)
		}
	}()
	if err := rl.seat.displaced(); err != nil {
		return err
	}
	if len(record.Entries) > 0 {
		if err := rl.store.SyncAdmitted(ctx); err != nil {
			return err
		}
	}
	if err := rl.log.Append(record); err != nil {
		return fmt.Errorf("write the Raft log: %w", err)
	}
	return nil
}

// tidyLog drops old entries once the store has their effects on disk.
func (rl *raftLog) tidyLog(ctx context.Context) {
	var compacted uint64
	var busyAt time.Time
	var sizeWhenBusy int64
	for parallel.Sleep(ctx, tidyInterval) {
		keep := rl.opts.RaftLogBytes
		var index uint64
		var surplus int64
		// A voter that is out of touch, or is taking a snapshot, will need the whole of the log that is kept.
		s := rl.seat.standing()
		needed := !s.current || slices.ContainsFunc(s.others(), rl.links.isDown) || rl.spooling.Load() > 0
		rl.seat.tell(func(core *consensus.Core) {
			_, size := core.Surplus(0)
			if size < sizeWhenBusy || size > sizeWhenBusy+quietLogBytes || needed {
				busyAt, sizeWhenBusy = time.Now(), size
			}
			if time.Since(busyAt) > quietAfter {
				keep = min(keep, quietLogBytes)
			}
			index, surplus = core.Surplus(keep)
		})
		if surplus >= min(keep, wal.SegmentSize) && rl.store.Sync(ctx) == nil {
			rl.seat.tell(func(core *consensus.Core) { core.Compact(index) })
			compacted = index
			if keep < rl.opts.RaftLogBytes && surplus >= 2*wal.SegmentSize {
				// A rush is over. By itself Go would take half a minute to give its memory back.
				debug.FreeOSMemory()
			}
		}
		if rl.seat.displaced() == nil && rl.seat.failed(troubleTidy, status.Disk, rl.log.Tidy(compacted)) {
			parallel.Sleep(ctx, 5*time.Second)
		}
	}
}
