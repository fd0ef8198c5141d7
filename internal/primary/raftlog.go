package primary

import (
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

// raftLog writes and trims the Raft log on disk.
type raftLog struct {
	*surroundings
	machine *machine.Machine
	seat    *seat
	links   *links

	log *wal.Log
	// The core hands out one record at a time, so sending never blocks.
	writes chan consensus.Record
	// erasures are for the task that takes writes.
	erasures chan erasure
	// spooling counts the voters that are taking a snapshot from this one.
	spooling atomic.Int32
}

// openLog starts afresh if damage has cost the log an entry that is not applied. The voter is then blank, and trusts
// only a leader. A lone voter will never have one, so it fails and leaves the log alone.
func (rl *raftLog) openLog() (record consensus.Record, err error) {
	filesystem, dir, checkpoint := rl.opts.FS, wal.DirIn(rl.opts.Dir), rl.machine.Checkpoint()
	if rl.log, record, err = wal.Open(filesystem, dir, checkpoint.Applied.Index); !errors.Is(err, wal.ErrDamaged) {
		return record, err
	}
	if rl.machine.IsAlone(rl.name) {
		return record, fmt.Errorf("%w; this is the only primary, so promote it or a follower that has more "+
			"(docs/guides/runbook.md)", err)
	}
	rl.opts.Logger.Error("setting the Raft log aside; this voter must catch up from the others", "error", err)
	if err := wal.SetAside(filesystem, dir); err != nil {
		return record, err
	}
	rl.log, record, err = wal.Open(filesystem, dir, 0)
	return record, err
}
