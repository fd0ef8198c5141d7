package machine

import (
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/wal"
	"github.com/relaychain/relaychain/internal/store"
)

// Tail is what a voter's Raft log has beyond its store.
type Tail struct {
	// Entries are in order, and lack only what damage has taken.
	Entries []consensus.Committed
	// Commit is an index up to which they are known to be committed.
	Commit uint64
	// Damage says why entries may be missing.
	Damage error
}

func (t Tail) HasWrites() bool {
	return slices.ContainsFunc(t.Entries, func(e consensus.Committed) bool { return command.IsWrite(e.Data) })
}

// ReadTail reads the Raft log of a voter that is not running. A blank one may have set its real log aside.
func ReadTail(filesystem disk.FS, dir string, checkpoint consensus.Checkpoint) (t Tail, _ error) {
	if checkpoint.Group.IsZero() {
		return t, nil
	}
	record, err := wal.Read(filesystem, wal.DirIn(dir), checkpoint.Applied.Index)
	if t = TailOf(record, checkpoint); err == nil && !record.Sound && len(t.Entries) == 0 {
		record, err = wal.Read(filesystem, wal.Aside(wal.DirIn(dir)), checkpoint.Applied.Index)
		t = TailOf(record, checkpoint)
	}
	damage, isDamage := errors.AsType[*wal.DamageError](err)
	if !isDamage {
		return t, err
	}
	t.Damage = damage
	for _, stretch := range damage.Sound {
		if stretch.Group != checkpoint.Group.ID {
			continue
		}
		// A lost record may have replaced entries, so only those that a stretch itself calls committed are sure.
		if len(t.Entries) == 0 && len(stretch.After(checkpoint.Applied)) > 0 {
			t.Commit = min(stretch.Commit, stretch.Entries[len(stretch.Entries)-1].GetIndex())
		}
		for _, e := range stretch.Entries {
			for n := len(t.Entries); n > 0 && t.Entries[n-1].Index >= e.GetIndex(); n-- {
				t.Entries = t.Entries[:n-1]
			}
			if e.GetIndex() > checkpoint.Applied.Index {
				t.Entries = append(t.Entries, consensus.Decode(e))
			}
		}
	}
	return t, nil
}

// TailOf takes the entries of a Raft log that continue a checkpoint.
func TailOf(log consensus.Record, checkpoint consensus.Checkpoint) (t Tail) {
	if checkpoint.Group.IsZero() || log.Group != checkpoint.Group.ID {
		return t
	}
	for _, e := range log.After(checkpoint.Applied) {
		t.Entries = append(t.Entries, consensus.Decode(e))
	}
	t.Commit = log.Commit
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
	t, err := ReadTail(filesystem, dir, progress.checkpoint)
	if t.Damage != nil || t.HasWrites() {
		st.Spare(errors.New("the Raft log has writes that may need any chunk: start the node, and verify it then"))
	}
	return t.Damage, err
}
