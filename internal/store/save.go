package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"syscall"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// retryInterval is the pause after a failed flush.
const retryInterval = 200 * time.Millisecond

// tail is the files that flushes append to. A failure abandons both, and the same steps then go to new files:
// a failed write or sync is never tried again in place.
type tail struct {
	pack *files.Writer
	log  *segment.Writer
	// logged is the bytes of log since the last checkpoint.
	logged int64
	// doubtful hold the files of manifests that may or may not have reached the disk.
	doubtful []*fileSet
	packed   []byte
}

func (t *tail) releaseDoubtful() {
	for _, held := range t.doubtful {
		held.release()
	}
	t.doubtful = nil
}

// Sync makes all that was applied, admitted or noted so far durable.
func (s *Store) Sync(ctx context.Context) error {
	waiting := s.state.Load().waiting
	if len(waiting) == 0 {
		return nil
	}
	return s.syncStep(ctx, waiting[len(waiting)-1])
}

// SyncAdmitted is Sync for the chunks that stages have admitted. If those are durable already it costs next to nothing.
func (s *Store) SyncAdmitted(ctx context.Context) error {
	return s.syncStep(ctx, s.state.Load().lastAdmitted)
}

func (s *Store) syncStep(ctx context.Context, p *step) error {
	if p == nil {
		return nil
	}
	return s.save(ctx, nil, func(now *state) bool { return slices.Contains(now.waiting, p) })
}

// checkpoint puts all that was applied so far in runs.
func (s *Store) checkpoint(ctx context.Context) error {
	return s.save(ctx, func(*catalog) {}, func(now *state) bool { return !now.isCheckpointed() })
}

// commit makes a checkpoint, and with it an edit of the catalog, in one durable step. If it fails the edit is not
// shown, although it may survive a crash. New files must be synced, and held until it returns.
func (s *Store) commit(ctx context.Context, edit func(next *catalog)) error {
	return s.save(ctx, edit, func(*state) bool { return true })
}

// planFlush arranges the flush of a step that took the store from before to after. The caller holds mu.
func (s *Store) planFlush(before, after *state) {
	switch early := scaled(s.limits.flushBytes, s.eagerness); {
	case before.waitingBytes < early && after.waitingBytes >= early:
		s.flushAfter(0)
	case len(before.waiting) == 0:
		s.flushAfter(scaled(s.opts.SyncInterval, s.eagerness))
	}
}

func scaled[T int | time.Duration](limit T, share float64) T { return T(float64(limit) * share) }

// flushAfter arranges a flush in the background. The caller holds mu.
func (s *Store) flushAfter(delay time.Duration) {
	switch {
	case s.opts.SyncInterval == 0 || s.life.Err() != nil:
	case s.timer == nil:
		s.timer = time.AfterFunc(delay, s.flushInBackground)
	default:
		s.timer.Reset(delay)
	}
}

// flushInBackground has nobody to tell of a failure: that shows in Stats, and arranges the next try.
func (s *Store) flushInBackground() {
	if s.failure.Load() != nil {
		_ = s.commit(s.life, func(*catalog) {})
	} else {
		_ = s.Sync(s.life)
	}
}

// save flushes, if that is still needed when its turn comes. With an edit, or if one is due, it makes a checkpoint too.
func (s *Store) save(ctx context.Context, edit func(*catalog), needed func(*state) bool) error {
	if err := s.writing.Acquire(ctx, 1); err != nil {
		return err
	}
	cut := s.state.Load()
	var err error
	if cut.held == nil {
		err = ErrClosed
	} else if needed(cut) {
		err = s.saveCut(cut, edit)
	}
	s.writing.Release(1)
	if err == nil && s.state.Load().held != cut.held {
		s.tidy()
	}
	return err
}

func (s *Store) saveCut(cut *state, edit func(*catalog)) error {
	started := time.Now()
	var made scratch
	defer made.release()
	next, err := s.write(cut, edit, &made)
	if err != nil {
		s.tail.pack, s.tail.log = nil, nil
		if errors.Is(err, syscall.ENOSPC) {
			s.AskForRoom()
		}
		err = fmt.Errorf("write to %s: %w", s.opts.Dir, err)
		if s.failure.Swap(&err) == nil {
			s.opts.Logger.Error("the store cannot write, and will keep trying", "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		s.flushAfter(retryInterval)
		return err
	}
	if s.failure.Swap(nil) != nil {
		s.opts.Logger.Info("the store can write again", "dir", s.opts.Dir)
	}
	s.adopt(next, cut, started)
	if next.held != cut.held {
		s.tail.releaseDoubtful()
		cut.held.release()
	}
	return nil
}

// write makes cut durable, and returns it as a state in which nothing waits.
func (s *Store) write(cut *state, edit func(*catalog), made *scratch) (*state, error) {
	saved := cut.saved.clone()
	saved.History, saved.Head, saved.RefCount, saved.Notes = s.opts.KeepHistory, cut.head, cut.refCount, cut.notes
	stored, err := s.appendChunks(cut, saved, made)
	if err != nil {
		return nil, err
	}
	saved.countStored(stored)
	if err := s.appendSteps(cut, stored, saved, made); err != nil {
		return nil, err
	}
	// A file counts only once a manifest names it.
	if edit == nil && len(*made) == 0 && !s.isCheckpointDue(cut) {
		next := stateOf(saved, cut.held)
		next.refs, next.flushed = cut.refs, cut.flushed
		next.addFlushed(stored)
		return next, nil
	}
	if err := s.writeRuns(saved, append(cut.flushed.AppendValues(nil), stored...), cut.refs, made); err != nil {
		return nil, err
	}
	return s.writeCatalog(saved, edit)
}

func (s *Store) isCheckpointDue(cut *state) bool {
	return cut.flushed.Len()+cut.unflushed.Len() >= s.limits.checkpointChunks ||
		cut.refs.Unsaved() >= s.limits.checkpointRefs || s.tail.logged >= s.limits.checkpointBytes
}

// appendChunks makes the waiting chunks durable in a pack.
func (s *Store) appendChunks(cut *state, saved *catalog, made *scratch) (stored []index.Entry, err error) {
	if cut.unflushed.Len() == 0 {
		return nil, nil
	}
	t, records := &s.tail, s.newRecordWriter(cut)
	started := func(f *files.File) {
		made.add(f)
		saved.addPack(packFile{File: f})
	}
	stored = make([]index.Entry, 0, cut.unflushed.Len())
	for _, p := range cut.waiting {
		for _, c := range p.fresh {
			if t.pack, err = s.packWithRoom(t.pack, started); err != nil {
				return nil, err
			}
			stored = append(stored, records.append(t, c))
		}
	}
	if cap(t.packed) > s.limits.flushBytes {
		t.packed = nil
	}
	return stored, t.pack.Sync()
}

// packWithRoom returns w, unless it is nil or full. Then it syncs w and starts a pack, whose hold it gives to started.
func (s *Store) packWithRoom(w *files.Writer, started func(*files.File)) (*files.Writer, error) {
	if w != nil {
		if w.Offset() < s.limits.packBytes {
			return w, w.Err()
		}
		if err := w.Sync(); err != nil {
			return w, err
		}
	}
	fresh, err := s.dir.Create(files.Pack)
	if err != nil {
		return w, err
	}
	started(fresh.File)
	return fresh, nil
}

// appendSteps makes the waiting steps durable in the log. Their chunks are stored.
func (s *Store) appendSteps(cut *state, stored []index.Entry, saved *catalog, made *scratch) (err error) {
	if len(cut.waiting) == 0 {
		return nil
	}
	t := &s.tail
	if t.log == nil || t.log.Offset() >= s.limits.segmentBytes {
		if t.log, err = segment.Create(s.dir); err != nil {
			return err
		}
		made.add(t.log.File)
		saved.Log = slices.DeleteFunc(saved.Log, func(seg segment.Segment) bool { return seg.After == seg.Last })
		saved.Log = append(saved.Log, segment.Segment{
			File: t.log.File, After: cut.saved.Head.Position, Signs: &segment.Signs{},
		})
	}
	start := t.log.Offset()
	t.log.BeginFlush()
	position := cut.saved.Head.Position
	for _, p := range cut.waiting {
		logged := p.Step
		logged.Chunks, stored = stored[:len(p.fresh)], stored[len(p.fresh):]
		if p.Entry != nil {
			position++
			if !s.opts.KeepHistory {
				saved.Orphans += countOrphans(p.Entry.Changes)
			}
		}
		t.log.AppendStep(position, logged)
	}
	t.logged += t.log.Offset() - start
	last := &saved.Log[len(saved.Log)-1]
	last.Size, last.Last = t.log.Offset(), cut.head.Position
	return t.log.Sync()
}

// writeRuns adds what changed since the last checkpoint to saved.
func (s *Store) writeRuns(saved *catalog, stored []index.Entry, set refs.Set, made *scratch) error {
	ctx := context.Background()
	if len(stored) > 0 {
		run, err := index.WriteUnsorted(ctx, s.dir, stored)
		if err != nil {
			return err
		}
		made.add(run.File)
		if err := run.File.Sync(); err != nil {
			return err
		}
		run.After, run.Until = saved.checkpointed, saved.Head.Position
		saved.Index = append(saved.Index, run)
	}
	if set.Unsaved() > 0 {
		run, err := refs.Write(ctx, s.dir, saved.Head.Position, set.Changes())
		if err != nil {
			return err
		}
		made.add(run.File)
		saved.Refs = append(saved.Refs, run)
	}
	return nil
}

// writeCatalog edits saved and makes it the manifest. An edit seals the tail by clearing Appending.
func (s *Store) writeCatalog(saved *catalog, edit func(*catalog)) (*state, error) {
	t := &s.tail
	saved.Appending = true
	if edit != nil {
		edit(saved)
	}
	if t.pack != nil && (!saved.Appending || saved.pack(t.pack.ID) == nil) {
		t.pack = nil
	}
	if t.log != nil && (!saved.Appending || len(saved.Log) == 0 || saved.Log[len(saved.Log)-1].File != t.log.File) {
		t.log = nil
	}
	saved.Appending, saved.checkpointed, t.logged = t.log != nil, saved.Head.Position, 0
	saved.openPack = 0
	if t.pack != nil {
		saved.openPack = t.pack.ID
	}
	held := saved.hold()
	if swapped, err := writeManifest(s.dir, saved); err != nil && swapped {
		t.doubtful = append(t.doubtful, held)
		return nil, err
	} else if err != nil {
		held.release()
		return nil, err
	}
	return stateOf(saved, held), nil
}

// adopt publishes next, which is cut made durable, with the steps that were applied meanwhile.
func (s *Store) adopt(next, cut *state, started time.Time) {
	if next.head == cut.head {
		next.recent = latestRecords(cut.recent)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	now := s.state.Load()
	next.refs, next.sweep = next.refs.Fork(), now.sweep
	for _, p := range now.waiting[len(cut.waiting):] {
		next.add(p)
	}
	s.publish(next)
	if next.waitingBytes >= scaled(s.limits.flushBytes, s.eagerness) {
		s.flushAfter(0)
	} else if len(next.waiting) > 0 {
		s.flushAfter(scaled(s.opts.SyncInterval, s.eagerness) - time.Since(started))
	}
}

// countOrphans counts the changes that may leave chunks unreachable.
func countOrphans(changes []reflog.Change) (count uint64) {
	for _, c := range changes {
		if c.Kind == reflog.Delete || c.Kind == reflog.Force {
			count++
		}
	}
	return count
}
