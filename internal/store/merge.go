package store

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// merge replaces neighbouring runs, either of the index or of the refs, by one.
type merge struct {
	index []*index.Run
	refs  []*refs.Run
	// view is the store as it was when the runs were chosen.
	view  *View
	hurry bool
}

// size is the number of items to merge.
func (m *merge) size() uint64 {
	size := index.Count(m.index...)
	for _, run := range m.refs {
		size += run.Count
	}
	return size
}

func (m *merge) run(ctx context.Context) error {
	pacer := m.view.store.newPacer().Unless(func() bool { return m.hurry || m.isBehind() })
	if len(m.refs) > 0 {
		return m.mergeRefs(ctx, pacer)
	}
	return m.mergeIndex(ctx, pacer)
}

// isBehind reports that so many runs have gathered since the merge began that they cost reads more than haste would.
func (m *merge) isBehind() bool {
	const tooMany = 8
	then, now := m.view.state.saved, m.view.store.state.Load().saved
	return max(len(now.Index)-len(then.Index), len(now.Refs)-len(then.Refs)) >= tooMany
}

// newPacer returns nil for a store that does nothing in the background, since its caller waits for all work.
func (s *Store) newPacer() *pace.Pacer {
	if s.opts.SyncInterval == 0 {
		return nil
	}
	return new(pace.Pacer)
}

// mergeIndex replaces neighbouring runs by one. It also joins the small packs that only these runs use, so that the
// number of files grows with the data, and not with the number of stages and restarts.
func (m *merge) mergeIndex(ctx context.Context, pacer *pace.Pacer) error {
	s, saved, runs := m.view.store, m.view.state.saved, m.index
	out := s.newRepacker(runs, pacer)
	defer out.release()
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
func (m *merge) mergeRefs(ctx context.Context, pacer *pace.Pacer) error {
	s, runs := m.view.store, m.refs
	records := refs.NewSet(runs...).Records(reflog.Ref{})
	if runs[0] == m.view.state.saved.Refs[0] {
		records = sorted.Filter(records, reflog.LiveRef.Exists)
	}
	merged, err := refs.Write(ctx, s.dir, runs[len(runs)-1].Until, pace.Each(pacer, records))
	if err != nil {
		return err
	}
	defer merged.File.Release()
	return s.flusher.commit(ctx, func(next *catalog) {
		// A resync may have replaced them meanwhile.
		if start := slices.Index(next.Refs, runs[0]); start >= 0 {
			next.Refs = slices.Replace(next.Refs, start, start+len(runs), merged)
		}
	})
}
