package store

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"math/rand/v2"
	"path/filepath"
	"slices"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/store/files"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Open opens or creates a data directory, and locks it. Names in it that are not the store's are left alone.
func Open(opts Options) (*Store, error) { return open(opts, defaultLimits()) }

func open(opts Options, limits limits) (*Store, error) {
	opts.FS, opts.Logger = cmp.Or(opts.FS, disk.System), cmp.Or(opts.Logger, slog.Default())
	if opts.ReadOnly {
		opts.FS, opts.HistoryAsFound = disk.ReadOnly(opts.FS), true
	}
	dir, err := files.Lock(opts.FS, opts.Dir)
	if err != nil {
		return nil, err
	}
	s := &Store{opts: opts, limits: limits, dir: dir, resuming: semaphore.NewWeighted(1)}
	s.recent = newRecentEdits(opts.RecentBytes)
	s.flusher = flusher{store: s, turn: semaphore.NewWeighted(1), eagerness: 0.4 + 0.6*rand.Float64()}
	s.collector = collector{store: s, turn: semaphore.NewWeighted(1)}
	s.opener, s.merger, s.repairer = opener{store: s}, merger{store: s}, repairer{store: s}
	s.merger.ended.L = &s.merger.planning
	s.barrier = writeBarrier{mu: &s.mu, leases: map[*Lease]struct{}{}}
	s.space = space{store: s, wanted: make(chan struct{}, 1)}
	s.gaps = gaps{opened: make(chan struct{}, 1)}
	s.life, s.end = context.WithCancel(context.Background())
	s.collector.lastFull.Store(new(time.Now()))
	if err := s.recover(); err != nil {
		err = errors.Join(err, s.release())
		return nil, fmt.Errorf("open %s: %w", opts.Dir, err)
	}
	return s, nil
}

func (s *Store) recover() error {
	saved, err := s.loadCatalog()
	if err != nil {
		return err
	}
	if s.opts.HistoryAsFound {
		s.opts.KeepHistory = saved.History
	}
	held := &fileSet{}
	held.holders.Store(1)
	now := stateOf(saved, held)
	s.state.Store(now)
	if err := saved.open(s.dir, held, s.limits.openFiles, s.opts.Salvage); err != nil {
		return err
	}
	if !s.opts.ReadOnly {
		err = cmp.Or(s.removeStrays(held), s.dir.Settle(held.files))
	} else if s.opts.Salvage {
		err = s.reindex()
	}
	if err != nil {
		return err
	}
	if saved.Appending {
		if err := now.replay(); errors.Is(err, ErrCorrupt) && s.opts.Salvage {
			s.opts.Logger.Warn("the end of the log cannot be read", "after", now.head.Position, "error", err)
		} else if err != nil {
			return err
		}
	}
	s.wasClosed = now.head.Position == saved.checkpointed && now.flushed.Len() == 0
	s.gaps.lastLacking = now.head.Position
	s.lastDropped.Store(uint64(now.head.Position))
	if err := s.loadKeeps(); err != nil || s.opts.ReadOnly {
		return err
	}
	if s.opts.KeepHistory && !saved.History {
		// The directory did not keep the chunks that its log reaches, so followers cannot be served from that log.
		floor, view := s.historyStart(now), s.View()
		last := view.eventAt(floor)
		view.Release()
		return s.flusher.commit(s.life, func(next *catalog) {
			next.prune(floor)
			next.LastPruned = last
			if now.hasGap() {
				next.Notes = withNotes(next.Notes, map[string][]byte{noteGap: encodePosition(0)})
			}
		})
	}
	// The replayed bytes may exist only in the page cache, so they count as durable once they are written again.
	// If that fails now, the store still serves reads, and keeps trying.
	_ = s.Sync(s.life)
	return nil
}

func (s *Store) loadCatalog() (*catalog, error) {
	saved, err := s.readManifestOrSpare()
	if s.opts.ReadOnly {
		return saved, err
	} else if errors.Is(err, fs.ErrNotExist) {
		if found, err := s.dir.List(); err != nil {
			return nil, err
		} else if len(found) > 0 {
			return nil, fmt.Errorf("%w: it has data files and no %s", ErrCorrupt, manifestName)
		} else if _, err := s.opts.FS.Stat(filepath.Join(s.opts.Dir, UnfinishedRestore)); err == nil {
			return nil, fmt.Errorf("a restore into it has not finished: run that again, or remove %s to start empty", UnfinishedRestore)
		}
		saved = &catalog{Cluster: s.opts.Cluster, History: s.opts.KeepHistory}
		_, err := writeManifest(s.dir, saved)
		return saved, err
	} else if err != nil {
		return nil, err
	}
	if saved.Cluster != s.opts.Cluster {
		return nil, fmt.Errorf("it belongs to cluster %q, not %q", saved.Cluster, s.opts.Cluster)
	}
	// The last process may have ended before its manifest was durable.
	return saved, s.dir.Restate(manifestName)
}

func (s *Store) removeStrays(held *fileSet) error {
	found, err := s.dir.List()
	if err != nil {
		return err
	}
	named := map[files.Name]bool{}
	for _, f := range held.files {
		named[f.Name] = true
	}
	for _, name := range found {
		if !named[name] {
			if err := s.dir.Remove(name.String()); err != nil {
				return err
			}
		}
	}
	return nil
}

// replay adds the steps that were flushed after the last checkpoint. Their chunks stay where they are.
func (st *state) replay() error {
	last := st.saved.Log[len(st.saved.Log)-1]
	steps, err := last.Replay()
	if err != nil {
		return err
	}
	for _, logged := range steps {
		if slices.ContainsFunc(logged.Chunks, func(e index.Entry) bool { return st.saved.pack(e.Pack) == nil }) {
			// A flush that starts a pack counts only once its manifest is written, and this flush did not get that far.
			break
		}
		head := st.head
		if logged.Entry != nil {
			if head, err = head.Extend(logged.Entry, st.refs); err != nil {
				return last.File.Damaged("replay: %v", err)
			}
		}
		st.saved.countStored(logged.Chunks)
		st.addFlushed(logged.Chunks)
		st.add(&step{
			Step: segment.Step{Entry: logged.Entry, Bundle: logged.Bundle, Notes: cloneNotes(logged.Notes)}, head: head,
			admitted: logged.Entry == nil && len(logged.Chunks) > 0,
		})
	}
	return nil
}

// Close makes everything durable and unlocks the directory. Views that are open stay readable.
func (s *Store) Close() error {
	s.mu.Lock()
	again := s.life.Err() != nil
	s.end()
	if s.flusher.timer != nil {
		s.flusher.timer.Stop()
	}
	s.mu.Unlock()
	if again {
		return nil
	}
	ctx := context.Background()
	_ = s.collector.turn.Acquire(ctx, 1)
	defer s.collector.turn.Release(1)
	s.merger.pause()
	defer s.merger.resume()
	var err error
	if !s.opts.ReadOnly { // which leaves what it replayed in the log
		err = s.flusher.checkpoint(ctx)
	}
	_ = s.flusher.turn.Acquire(ctx, 1)
	defer s.flusher.turn.Release(1)
	return errors.Join(err, s.release())
}

// release lets go of all files. It closes the directory first, because releasing a file would otherwise remove it.
func (s *Store) release() error {
	s.end()
	err := s.dir.Close()
	s.flusher.tail.releaseDoubtful()
	s.mu.Lock()
	defer s.mu.Unlock()
	if last := s.state.Load(); last != nil {
		closed := *last
		closed.held = nil
		s.state.Store(&closed)
		last.held.release()
	}
	return err
}

func empty(dir *files.Dir) error {
	found, err := dir.List()
	if err != nil {
		return err
	}
	if err := errors.Join(dir.Remove(spareName), dir.Remove(manifestName)); err != nil {
		return err
	}
	for _, name := range found {
		if err := dir.Remove(name.String()); err != nil {
			return err
		}
	}
	return dir.Sync()
}
