package store

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// An archive is a store whose log reaches below the cluster's floor, so no other node can give that part back. It
// loses an entry, and the chunks that the entry reaches, only to a collection that names a higher floor.

// IsArchive reports what Options.Archives does.
func (s *Store) IsArchive() bool { return s.opts.Archives != nil && s.opts.Archives() }

// markResynced is markLog for the history before the last resync. Some of its targets may be absent.
func (p *pass) markResynced(ctx context.Context) error {
	segments := p.view.state.saved.Resynced
	if p.result.DryRun {
		segments = segmentsAfter(slices.Clone(segments), p.result.Floor)
	}
	for _, seg := range segments {
		for item, err := range paced(p, seg.Items(seg.After)) {
			if err != nil {
				return err
			}
			for _, c := range item.Event().Changes {
				if err := p.mark(ctx, holderOf(c.Ref, c.Incarnation), c.Old, c.New); err != nil {
					return err
				}
			}
		}
	}
	return nil
}

// forgo takes the entries up to last out of the unbroken log, since their chunks will not be fetched. Pruning them would
// cost an archive all that it has, so there they join the history before the last resync.
func (s *Store) forgo(ctx context.Context, last reflog.Position) error {
	if !s.IsArchive() {
		return s.collector.pruneLog(ctx, &Collected{Floor: last}, nil)
	}
	if err := s.Sync(ctx); err != nil {
		return err
	}
	s.logStart.Lock()
	defer s.logStart.Unlock()
	view := s.View()
	defer view.Release()
	saved := view.state.saved
	// The history has the entries up to kept already.
	kept := saved.oldest()
	if n := len(saved.Resynced); n > 0 {
		kept = saved.Resynced[n-1].Last
	}
	var moved []segment.Segment
	if last > kept {
		// A file belongs to one list, so the entries of the segment that the log goes on with are copied.
		shared := segmentAt(saved.Log, last-1)
		moved = segmentsAfter(slices.Clone(saved.Log[:shared]), kept)
		copied, err := s.copyEntries(view, max(kept, saved.Log[shared].After), last)
		if err != nil {
			return err
		}
		defer copied.File.Release()
		moved = append(moved, copied)
	}
	return s.flusher.commit(ctx, func(next *catalog) {
		next.Log, next.Resynced = segmentsAfter(next.Log, last), append(next.Resynced, moved...)
	})
}

// copyEntries writes the entries in (after, last] as a segment, whose file the caller holds.
func (s *Store) copyEntries(view *View, after, last reflog.Position) (segment.Segment, error) {
	var entries []*reflog.Entry
	for item, err := range whileOpen(view, view.state.entries(after)) {
		if err != nil {
			return segment.Segment{}, err
		} else if item.Entry.Position > last {
			break
		}
		entries = append(entries, item.Entry)
	}
	copied, err := s.writeSegment(func(w *segment.Writer) {
		for _, entry := range entries {
			w.AppendStep(entry.Position, segment.Step{Entry: entry})
		}
	})
	copied.After, copied.Last = after, last
	return copied, err
}
