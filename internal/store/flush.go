package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// retryInterval is the pause after a failed flush.
const retryInterval = 200 * time.Millisecond

// flusher makes steps durable, and is the only part that changes the catalog.
//
// It writes in an order that any crash may cut: first chunks, then the steps that name them, and then the runs and the
// manifest of a checkpoint. Each is synced before the next can count.
type flusher struct {
	store *Store
	// eagerness is the share of its time and size limits at which this store flushes. Nodes that share a disk get the
	// same entries at the same moment, and would stall it by flushing together, so each draws its own share.
	eagerness float64
	// timer starts the next flush in the background. Store.mu guards it, so that it follows the published states.
	timer *time.Timer
	// failure is the error of the latest flush, or nil.
	failure atomic.Pointer[error]

	// turn is held for a whole flush, and guards the fields below.
	turn    *semaphore.Weighted
	tail    tail
	records recordWriter
	// hasSpare says that the file spareName may exist.
	hasSpare bool
}

// tail is the pack and the log segment that flushes append to. A failed write or sync cannot be trusted to succeed on a
// second try, so a failure abandons both files, and the same steps then go to new ones.
type tail struct {
	pack *files.Writer
	log  *segment.Writer
	// logged is the bytes of log since the last checkpoint.
	logged int64
	// doubtful keeps the files of each manifest whose write failed, since a crash might still find that manifest.
	doubtful []*fileSet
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
	return s.flusher.syncStep(ctx, waiting[len(waiting)-1])
}

// SyncAdmitted makes durable the chunks that stages have admitted. It does no I/O if they are durable already.
func (s *Store) SyncAdmitted(ctx context.Context) error {
	return s.flusher.syncStep(ctx, s.state.Load().lastAdmitted)
}

func (f *flusher) syncStep(ctx context.Context, p *step) error {
	if p == nil {
		return nil
	}
	return f.save(ctx, nil, func(now *state) bool { return slices.Contains(now.waiting, p) })
}

// checkpoint writes everything that was applied so far into runs, unless it is there already.
func (f *flusher) checkpoint(ctx context.Context) error {
	return f.save(ctx, func(*catalog) {}, func(now *state) bool { return !now.isCheckpointed() })
}

// commit makes a checkpoint and an edit of the catalog in one durable step. If it fails, readers do not see the edit,
// although a start after a crash may find it. The caller must have synced any file that the edit adds, and must hold
// that file until commit returns.
func (f *flusher) commit(ctx context.Context, edit func(next *catalog)) error {
	return f.save(ctx, edit, func(*state) bool { return true })
}

// awaitCapacity flushes while too much is waiting for a step whose chunks have a size. If the disk fails it keeps trying,
// unless the store does nothing in the background: then it returns the error.
func (f *flusher) awaitCapacity(ctx context.Context, size int) error {
	s := f.store
	isFull := func(now *state) bool { return s.limits.loadWith(now, size) >= s.limits.waitingBytes }
	for isFull(s.state.Load()) {
		err := f.save(ctx, nil, isFull)
		if err == nil {
			continue
		}
		if s.opts.SyncInterval == 0 {
			return err
		}
		select {
		case <-time.After(retryInterval):
		case <-s.life.Done():
			return ErrClosed
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the disk: %w", ctx.Err(), err)
		}
	}
	return nil
}

// loadWith is the bytes that count against the limit when a step of a size comes. A light step does not wait for one big
// one, and a big step does not wait for a few light ones. But big ones share the limit, since each may exceed it alone.
func (l *limits) loadWith(now *state, size int) int {
	switch big := l.waitingBytes / 4; {
	case l.isLight(size) && now.heaviest > big:
		return now.waitingBytes - now.heaviest
	case size > big && now.waitingBytes > big:
		return now.waitingBytes + size
	}
	return now.waitingBytes
}

// planFlush arranges the flush of a step that took the store from before to after. The caller holds Store.mu.
func (f *flusher) planFlush(before, after *state) {
	switch early := scaled(f.store.limits.flushBytes, f.eagerness); {
	case before.waitingBytes < early && after.waitingBytes >= early:
		f.flushAfter(0)
	case len(before.waiting) == 0:
		f.flushAfter(f.interval())
	}
}

func scaled[T int | time.Duration](limit T, share float64) T { return T(float64(limit) * share) }

// flushAfter arranges a flush in the background. The caller holds Store.mu.
func (f *flusher) flushAfter(delay time.Duration) {
	switch {
	case f.store.opts.SyncInterval == 0 || f.store.life.Err() != nil:
	case f.timer == nil:
		f.timer = time.AfterFunc(delay, f.flushInBackground)
	default:
		f.timer.Reset(delay)
	}
}

// flushInBackground drops its errors, because save has put them in Stats and has arranged the next try.
func (f *flusher) flushInBackground() {
	if f.failure.Load() != nil {
		_ = f.commit(f.store.life, func(*catalog) {})
	} else {
		f.awaitLull()
		_ = f.store.Sync(f.store.life)
	}
}

// interval is how long a step waits for a flush in the background, which may then wait for a lull.
func (f *flusher) interval() time.Duration {
	return scaled(f.store.opts.SyncInterval-f.lullPatience(), f.eagerness)
}

func (f *flusher) lullPatience() time.Duration { return f.store.opts.SyncInterval / 8 }

// awaitLull lets the openings end at their own pace, while memory allows. A flush would put them on many cores just as their
// first readers come, and on every node at once.
func (f *flusher) awaitLull() {
	s, deadline := f.store, time.Now().Add(f.lullPatience())
	for now := s.state.Load(); len(now.openings) > 0 && now.waitingBytes < s.limits.waitingBytes/2; now = s.state.Load() {
		first := now.openings[0]
		if parallel.AwaitFor(s.life, first.tried, time.Until(deadline)); !first.isOver.Load() {
			return
		}
	}
}

// save waits for its turn, and then flushes if needed says so of the present state. It also makes a checkpoint if it is
// given an edit, or if one is due.
func (f *flusher) save(ctx context.Context, edit func(*catalog), needed func(*state) bool) error {
	if err := f.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	cut := f.store.state.Load()
	var err error
	if cut.held == nil {
		err = ErrClosed
	} else if needed(cut) {
		err = f.saveCut(cut, edit)
	}
	f.turn.Release(1)
	if err == nil && f.store.state.Load().held != cut.held {
		f.store.merger.tidy()
	}
	return err
}

// saveCut flushes cut, which is the state at the moment when the flush began, and publishes the outcome.
func (f *flusher) saveCut(cut *state, edit func(*catalog)) error {
	s := f.store
	started := time.Now()
	var made heldFiles
	defer made.release()
	next, err := f.write(cut, edit, &made)
	if err != nil {
		f.tail.pack, f.tail.log = nil, nil
		if errors.Is(err, syscall.ENOSPC) {
			s.AskForRoom()
		}
		err = fmt.Errorf("write to %s: %w", s.opts.Dir, err)
		if f.failure.Swap(&err) == nil {
			s.opts.Logger.Error("the store cannot write, and will keep trying", "error", err)
		}
		s.mu.Lock()
		defer s.mu.Unlock()
		f.flushAfter(retryInterval)
		return err
	}
	if f.failure.Swap(nil) != nil {
		s.opts.Logger.Info("the store can write again", "dir", s.opts.Dir)
	}
	f.adopt(next, cut, started)
	if next.held != cut.held {
		f.tail.releaseDoubtful()
		cut.held.release()
	}
	return nil
}

// write makes cut durable, and returns it as a state in which nothing waits.
func (f *flusher) write(cut *state, edit func(*catalog), made *heldFiles) (*state, error) {
	cut, err := cut.opened()
	if err := cmp.Or(err, f.store.Displaced(), f.store.dir.CheckNamed(nil)); err != nil {
		return nil, err
	}
	saved := cut.saved.clone()
	saved.History, saved.Head, saved.RefCount, saved.Notes = f.store.opts.KeepHistory, cut.head, cut.refCount, cut.notes
	stored, err := f.appendChunks(cut, saved, made)
	if err != nil {
		return nil, err
	}
	saved.countStored(stored)
	if err := f.appendSteps(cut, stored, saved, made); err != nil {
		return nil, err
	}
	// A start reads only the files that the manifest names, so a flush that has begun a file must make a checkpoint.
	if edit == nil && len(*made) == 0 && !f.isCheckpointDue(cut) {
		next := stateOf(saved, cut.held)
		next.refs, next.flushed = cut.refs, cut.flushed
		next.addFlushed(stored)
		return next, nil
	}
	if err := f.writeRuns(saved, append(cut.flushed.AppendValues(nil), stored...), cut.refs, made); err != nil {
		return nil, err
	}
	return f.writeCatalog(saved, edit)
}

func (f *flusher) isCheckpointDue(cut *state) bool {
	// A start writes the log since the last checkpoint again, so that must fit.
	spare, reserve := f.store.space.spare()
	return cut.flushed.Len()+cut.unflushed.Len() >= f.store.limits.checkpointChunks ||
		cut.refs.Unsaved() >= f.store.limits.checkpointRefs ||
		f.tail.logged >= min(f.store.limits.checkpointBytes, max(spare, 0)+reserve/16)
}

// appendChunks makes the waiting chunks durable in a pack.
func (f *flusher) appendChunks(cut *state, saved *catalog, made *heldFiles) (stored []index.Entry, err error) {
	if cut.unflushed.Len() == 0 {
		return nil, nil
	}
	t := &f.tail
	started := func(file *files.File) {
		made.add(file)
		saved.addPack(packFile{File: file})
	}
	stored, err = f.records.write(&View{store: f.store, state: cut}, func() (_ *files.Writer, err error) {
		t.pack, err = f.store.packWithRoom(f.store.dir, t.pack, started)
		return t.pack, err
	})
	if err != nil {
		return nil, err
	}
	return stored, t.pack.Sync()
}

// A full disk logs no bundle of over smallBundle bytes, which is enough to name some shipments. A follower that is sent
// an entry without its bundle fetches the chunks.
const smallBundle = 128

// appendSteps makes the waiting steps durable in the log. stored has the places of their chunks, in order.
func (f *flusher) appendSteps(cut *state, stored []index.Entry, saved *catalog, made *heldFiles) (err error) {
	if len(cut.waiting) == 0 {
		return nil
	}
	t := &f.tail
	if t.log == nil || t.log.Offset() >= f.store.limits.segmentBytes {
		if t.log, err = segment.Create(f.store.dir); err != nil {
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
	position, isFull := cut.saved.Head.Position, f.store.opts.KeepHistory && f.store.space.isReserveInUse()
	for _, p := range cut.waiting {
		logged := p.Step
		logged.Chunks, stored = stored[:len(p.fresh)], stored[len(p.fresh):]
		if isFull && len(logged.Bundle) > smallBundle {
			logged.Bundle = nil
		}
		if p.Entry != nil {
			position = p.Entry.Position
			if !f.store.opts.KeepHistory {
				saved.Orphans += countOrphans(p.Entry.Changes)
			}
		}
		t.log.AppendStep(position, logged)
	}
	t.logged += t.log.Offset() - start
	last := &saved.Log[len(saved.Log)-1]
	last.Size, last.Last = t.log.Offset(), cut.head.Position
	if err = t.log.Sync(); err != nil {
		t.log.CutOff(start) // a start reads the log to its end, and cannot tell an unreadable one from damage
	}
	return err
}

// writeRuns writes the chunks and refs that changed since the last checkpoint as runs, and adds those to saved.
func (f *flusher) writeRuns(saved *catalog, stored []index.Entry, set refs.Set, made *heldFiles) error {
	ctx := context.Background()
	if len(stored) > 0 {
		run, err := index.WriteUnsorted(ctx, f.store.dir, stored)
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
		run, err := refs.Write(ctx, f.store.dir, saved.Head.Position, set.Changes())
		if err != nil {
			return err
		}
		made.add(run.File)
		saved.Refs = append(saved.Refs, run)
	}
	return nil
}

// writeCatalog applies edit to saved, and writes the result as the manifest. If the edit clears Appending, later
// flushes go to new files.
func (f *flusher) writeCatalog(saved *catalog, edit func(*catalog)) (*state, error) {
	t := &f.tail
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
	swapped, err := writeManifest(f.store.dir, saved)
	if err == nil {
		err = f.keepSpare(saved)
	}
	if err != nil && swapped {
		t.doubtful = append(t.doubtful, held)
		return nil, err
	} else if err != nil {
		held.release()
		return nil, err
	}
	return stateOf(saved, held), nil
}

// adopt publishes next, the durable form of cut, after adding the steps that were applied during the flush.
func (f *flusher) adopt(next, cut *state, started time.Time) {
	s := f.store
	if next.head.Mark == cut.head.Mark {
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
	if next.waitingBytes >= scaled(s.limits.flushBytes, f.eagerness) {
		f.flushAfter(0)
	} else if len(next.waiting) > 0 {
		f.flushAfter(f.interval() - time.Since(started))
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
