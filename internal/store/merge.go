package store

import (
	"context"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// merger keeps the runs of the index and of the refs few. It merges only neighbours, so the runs stay in order of age,
// and it never changes which chunks or refs the store has.
type merger struct {
	store *Store
	// mu is held to replace runs, or to choose those that a pass will replace. It guards lastInPass.
	mu sync.Mutex
	// lastInPass is the newest run of the pass that is under way, or nil. Only later runs may be merged meanwhile.
	lastInPass *index.Run
}

// tidy merges runs until few are left, unless a merge is under way. After a failure, the next checkpoint tries again.
func (m *merger) tidy() {
	if !m.mu.TryLock() {
		return
	}
	work := func() {
		defer m.mu.Unlock()
		if err := m.mergeWhileDue(m.store.life); err != nil {
			m.store.opts.Logger.Debug("runs were not merged", "error", err)
		}
	}
	if m.store.opts.SyncInterval == 0 {
		work()
	} else {
		go work()
	}
}

// newPacer returns nil for a store that does nothing in the background, since its caller waits for all work.
func (s *Store) newPacer() *pace.Pacer {
	if s.opts.SyncInterval == 0 {
		return nil
	}
	return new(pace.Pacer)
}

// mergeWhileDue merges until no merge is due. The caller holds mu, which keeps Close waiting.
func (m *merger) mergeWhileDue(ctx context.Context) (err error) {
	for merged := true; merged && err == nil && m.store.life.Err() == nil; {
		merged, err = m.mergeOnce(ctx)
	}
	return m.store.noteDamage(err)
}

func (m *merger) mergeOnce(ctx context.Context) (merged bool, err error) {
	view := m.store.View()
	defer view.Release()
	saved := view.state.saved
	if runs := sorted.Crowded(saved.Refs, func(r *refs.Run) uint64 { return r.Count }); len(runs) > 0 {
		return true, m.mergeRefs(ctx, runs, len(runs) == len(saved.Refs), m.store.newPacer())
	}
	// The runs of a pass that is under way are left alone, and young runs are never merged with old ones.
	free := slices.Index(saved.Index, m.lastInPass) + 1
	young, old := saved.Index[max(saved.Old, free):], saved.Index[min(max(saved.Shared, free), saved.Old):saved.Old]
	for _, generation := range [][]*index.Run{young, old} {
		if runs := sorted.Crowded(generation, func(r *index.Run) uint64 { return r.Count }); len(runs) > 0 {
			return true, m.mergeIndex(ctx, saved, runs)
		}
	}
	for _, run := range saved.Index[free:] {
		if run.Degraded() {
			return true, m.mergeIndex(ctx, saved, []*index.Run{run})
		}
	}
	return false, nil
}

// mergeIndex replaces neighbouring runs by one. It also joins the small packs that only these runs use, so that the
// number of files grows with the data, and not with the number of stages and restarts.
func (m *merger) mergeIndex(ctx context.Context, saved *catalog, runs []*index.Run) error {
	s := m.store
	out := s.newRepacker(runs, s.newPacer())
	defer out.made.release()
	for _, run := range runs {
		for entry, err := range pace.Each(out.pacer, run.All()) {
			if err != nil {
				return err
			}
			out.gain[entry.Pack] -= int64(entry.Length)
		}
	}
	joinable := slices.DeleteFunc(slices.Clone(saved.Packs), func(p packFile) bool {
		return p.File.ID == saved.openPack || p.Live+out.gain[p.File.ID] != 0 ||
			slices.Index(saved.Index, runs[0]) < saved.Shared
	})
	if err := out.join(ctx, joinable); err != nil {
		return err
	}
	merged, err := out.writeRun(ctx, runs, index.Count(runs...), pace.Each(out.pacer, index.Entries(runs)))
	if err != nil {
		return err
	}
	err = s.flusher.commit(ctx, func(next *catalog) {
		next.replaceRuns(runs, next.stakesIn(runs...), merged)
		out.updatePacks(next)
	})
	if err == nil {
		s.repairer.countHealed(runs...)
	}
	return err
}

// mergeRefs replaces neighbouring runs of refs by one. If they begin with the oldest run it drops the deletions, since
// no older record is left for those to hide.
func (m *merger) mergeRefs(ctx context.Context, runs []*refs.Run, oldest bool, pacer *pace.Pacer) error {
	records := refs.NewSet(runs...).Records(reflog.Ref{})
	if oldest {
		records = sorted.Filter(records, reflog.LiveRef.Exists)
	}
	merged, err := refs.Write(ctx, m.store.dir, runs[len(runs)-1].Until, pace.Each(pacer, records))
	if err != nil {
		return err
	}
	defer merged.File.Release()
	return m.store.flusher.commit(ctx, func(next *catalog) {
		// A resync may have replaced them meanwhile.
		if start := slices.Index(next.Refs, runs[0]); start >= 0 {
			next.Refs = slices.Replace(next.Refs, start, start+len(runs), merged)
		}
	})
}

// mergeAllRefs merges the refs into one run, which removes every record of a deletion.
func (m *merger) mergeAllRefs(ctx context.Context, pacer *pace.Pacer) error {
	m.mu.Lock()
	defer m.mu.Unlock()
	view := m.store.View()
	defer view.Release()
	runs := view.state.saved.Refs
	if len(runs) == 0 || len(runs) == 1 && runs[0].Count == view.state.saved.RefCount {
		return nil
	}
	return m.store.noteDamage(m.mergeRefs(ctx, runs, true, pacer))
}
