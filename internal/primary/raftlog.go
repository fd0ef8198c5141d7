package primary

import (
	"errors"
	"fmt"
	"path/filepath"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

func raftDir(dir string) string { return filepath.Join(dir, "raft") }

// raftLog writes and trims the Raft log on disk.
type raftLog struct {
	*surroundings
	machine *machine
	seat    *seat
	links   *links

	log *wal.Log
	// The core hands out one record at a time, so sending never blocks.
	writes chan consensus.Record
	// spooling counts the voters that are taking a snapshot from this one.
	spooling atomic.Int32
}

// openLog starts afresh if damage has cost the log an entry that is not applied. The voter is then blank, and trusts
// only a leader. A lone voter will never have one, so it fails and leaves the log alone.
func (rl *raftLog) openLog() (record consensus.Record, err error) {
	filesystem, dir, checkpoint := rl.opts.FS, raftDir(rl.opts.Dir), rl.machine.checkpoint
	if rl.log, record, err = wal.Open(filesystem, dir, checkpoint.Applied.Index); !errors.Is(err, wal.ErrDamaged) {
		return record, err
	}
	if rl.machine.isAlone(rl.name) {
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

// isAlone reports whether the voter of that name is the only one, and so commits all that it logs.
func (m *machine) isAlone(name string) bool {
	return slices.Equal(m.checkpoint.Voters(), []string{name})
}

func readLog(filesystem disk.FS, dir string, applied uint64) (consensus.Record, error) {
	log, record, err := wal.Open(filesystem, dir, applied)
	if err != nil {
		return record, err
	}
	return record, log.Close()
}

// tail is what a voter's Raft log has beyond its store.
type tail struct {
	// entries are in order, and lack only what damage has taken.
	entries []consensus.Committed
	// commit is an index up to which they are known to be committed.
	commit uint64
	// damage says why entries may be missing.
	damage error
}

func (t tail) hasWrites() bool {
	return slices.ContainsFunc(t.entries, func(e consensus.Committed) bool { return isWrite(e.Data) })
}

// readTail reads the Raft log of a voter that is not running. A blank one may have set its real log aside.
func readTail(filesystem disk.FS, dir string, checkpoint consensus.Checkpoint) (t tail, _ error) {
	if checkpoint.Group.IsZero() {
		return t, nil
	}
	record, err := readLog(filesystem, raftDir(dir), checkpoint.Applied.Index)
	if t = tailOf(record, checkpoint); err == nil && !record.Sound && len(t.entries) == 0 {
		record, err = readLog(filesystem, wal.Aside(raftDir(dir)), checkpoint.Applied.Index)
		t = tailOf(record, checkpoint)
	}
	damage, isDamage := errors.AsType[*wal.DamageError](err)
	if !isDamage {
		return t, err
	}
	t.damage = damage
	for _, stretch := range damage.Sound {
		if stretch.Group != checkpoint.Group.ID {
			continue
		}
		// A lost record may have replaced entries, so only those that a stretch itself calls committed are sure.
		if len(t.entries) == 0 && len(stretch.After(checkpoint.Applied)) > 0 {
			t.commit = min(stretch.Commit, stretch.Entries[len(stretch.Entries)-1].GetIndex())
		}
		for _, e := range stretch.Entries {
			for n := len(t.entries); n > 0 && t.entries[n-1].Index >= e.GetIndex(); n-- {
				t.entries = t.entries[:n-1]
			}
			if e.GetIndex() > checkpoint.Applied.Index {
				t.entries = append(t.entries, consensus.Decode(e))
			}
		}
	}
	return t, nil
}

// tailOf takes the entries of a Raft log that continue a checkpoint.
func tailOf(log consensus.Record, checkpoint consensus.Checkpoint) (t tail) {
	if checkpoint.Group.IsZero() || log.Group != checkpoint.Group.ID {
		return t
	}
	for _, e := range log.After(checkpoint.Applied) {
		t.entries = append(t.entries, consensus.Decode(e))
	}
	t.commit = log.Commit
	return t
}

// SpareForRaftLog keeps the store of a node that is not running from collecting, if the Raft log in dir may have a
// write that the store has yet to apply. The chunks of such a write look like garbage. It also says why that log may
// lack entries.
func SpareForRaftLog(st *store.Store, filesystem disk.FS, dir string) (damage, _ error) {
	progress, _, err := readNotes(st)
	if err != nil {
		return nil, err
	}
	t, err := readTail(filesystem, dir, progress.checkpoint)
	if t.damage != nil || t.hasWrites() {
		st.Spare(errors.New("the Raft log has writes that may need any chunk: start the node, and verify it then"))
	}
	return t.damage, err
}
