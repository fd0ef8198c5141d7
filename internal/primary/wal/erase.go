package wal

import (
	"errors"
	"fmt"
	"io/fs"
	"path/filepath"
	"slices"

	pb "go.etcd.io/raft/v3/raftpb"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/primary/consensus"
)

// Erase leaves no byte of an entry up to index in any file, nor of one that was replaced. The state machine must have
// those entries on disk, and no failed Append may be waiting for its next try. After a failure Append may go on.
//
// It says the rest of the log again in a file of zeros, and only then removes the others.
func (l *Log) Erase(index uint64) error {
	if err := errors.Join(l.restate(), l.Tidy(index)); err != nil {
		return err
	}
	l.tidying.Lock()
	defer l.tidying.Unlock()
	if len(l.segments) == 0 { // only Append and Tidy change them
		return nil
	}
	r, err := read(l.fs, l.dir, index)
	if err != nil {
		return err
	}
	if err := r.Close(); err != nil {
		return err
	} else if r.sequence != l.sequence {
		return fmt.Errorf("%w: it ends at record %d of %d", ErrDamaged, r.sequence, l.sequence)
	}
	if l.offset == int64(headerSize) { // Tidy counts on a State in one of the last two segments
		l.restating = []consensus.Record{{State: r.merged.State}}
	}
	if err := errors.Join(l.restate(), l.wipeUnused(), l.checkLast()); err != nil {
		return err
	}
	old := len(l.segments)
	if err := l.startSegment(); err != nil {
		return err
	}
	rest := r.merged
	rest.Reset, rest.Entries = true, slices.DeleteFunc(rest.Entries, func(e *pb.Entry) bool { return e.GetIndex() <= index })
	// Damage to a last record passes for a torn write. This one is the whole log, so it is there twice.
	l.restating = []consensus.Record{rest, rest}
	if err := l.restate(); err != nil {
		return err
	}
	for range old {
		if err := l.fs.Remove(l.path(l.segments[0].number)); err != nil {
			return err
		}
		l.mu.Lock()
		l.segments = l.segments[1:]
		l.mu.Unlock()
		if err := disk.SyncDir(l.fs, l.dir); err != nil { // so that they vanish in order
			return err
		}
	}
	return nil
}

func (l *Log) restate() error {
	for ; len(l.restating) > 0; l.restating = l.restating[1:] {
		if err := l.append(l.restating[0]); err != nil {
			return err
		}
	}
	l.restating = nil
	return nil
}

// wipeUnused leaves only zeros in the files that can become segments. The caller holds tidying.
func (l *Log) wipeUnused() error {
	if err := l.fs.Remove(filepath.Join(l.dir, emptyName)); err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	// An earlier failure may have left the file a segment's name on the disk.
	err := disk.SyncDir(l.fs, l.dir)
	if err == nil {
		err = l.fill(filepath.Join(l.dir, recycledName))
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	l.hasRecycled = err == nil
	return err
}
