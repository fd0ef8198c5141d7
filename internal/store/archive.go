package store

import (
	"context"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/refs"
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
	if last <= saved.oldest() {
		return nil
	}
	var made heldFiles
	defer made.release()
	past, err := s.pastBeforeLog(view, &made)
	if err != nil {
		return err
	}
	// A file belongs to one list, so the entries of the segment that the log goes on with are copied.
	shared := segmentAt(saved.Log, last-1)
	copied, err := s.copyEntries(view, saved.Log[shared].After, last)
	if err != nil {
		return err
	}
	made.add(copied.File)
	past = append(slices.Concat(past, segmentsAfter(slices.Clone(saved.Log[:shared]), saved.oldest())), copied)
	dataless, err := view.findDataless(ctx, past)
	if err != nil {
		return err
	}
	return s.flusher.commit(ctx, func(next *catalog) {
		next.Log, next.Resynced, next.Dataless = segmentsAfter(next.Log, last), past, dataless
		next.Footholds = nil
	})
}

// pastBeforeLog returns catalog.Resynced, cut off where the log begins. So the entries that were filled in after a
// resync take the place of that part of its jump.
func (s *Store) pastBeforeLog(view *View, made *heldFiles) (past []segment.Segment, err error) {
	oldest := view.state.saved.oldest()
	for _, seg := range view.state.saved.Resynced {
		if seg.After >= oldest {
			break
		}
		if seg.Resync && seg.Last > oldest {
			if seg, err = s.shortenJump(view, seg, made); err != nil {
				return nil, err
			}
		}
		seg.Last = min(seg.Last, oldest)
		past = append(past, seg)
	}
	return past, nil
}

// shortenJump writes a jump anew, to end where the log begins.
func (s *Store) shortenJump(view *View, jump segment.Segment, made *heldFiles) (segment.Segment, error) {
	event := reflog.Event{After: jump.After, Position: view.state.saved.oldest()}
	// A ref's first change after either end says what it was there.
	before, after, atLast := refStates{}, refStates{}, refStates{}
	for item, err := range whileOpen(view, jump.Items(jump.After)) {
		if err != nil {
			return jump, err
		}
		before.noteFirst(item.Event().Changes, atLast)
	}
	for item, err := range whileOpen(view, view.state.entries(event.Position)) {
		if err != nil {
			return jump, err
		} else if item.Entry.Position > jump.Last {
			break
		} else if event.Time.IsZero() {
			event.Time = item.Entry.Time
		}
		after.noteFirst(item.Entry.Changes, atLast)
	}
	for _, ref := range slices.SortedFunc(maps.Keys(atLast), reflog.Ref.Compare) {
		event.Changes = refs.AppendChanges(event.Changes, ref, before.or(ref, atLast), after.or(ref, atLast))
	}
	return s.writeJump(event, true, made)
}

// refStates has the zero State for a ref that is known to be absent.
type refStates map[reflog.Ref]reflog.State

// noteFirst adds what changes find in the refs that are still unknown, and puts what they leave in left.
func (r refStates) noteFirst(changes []reflog.Change, left refStates) {
	for _, c := range changes {
		if _, known := r[c.Ref]; !known {
			r[c.Ref] = c.Before()
		}
		left[c.Ref] = c.After()
	}
}

func (r refStates) or(ref reflog.Ref, other refStates) reflog.State {
	if state, known := r[ref]; known {
		return state
	}
	return other[ref]
}

// OldestEntry is the position after which the store has every entry. On an archive that may be before Oldest, since
// some of those entries may lack their chunks.
func (s *Store) OldestEntry() reflog.Position { return s.state.Load().saved.oldestEntry() }

func (c *catalog) oldestEntry() reflog.Position {
	for _, seg := range slices.Backward(c.Resynced) {
		if seg.Resync && seg.After < c.oldest() {
			return min(seg.Last, c.oldest())
		}
	}
	return c.oldestEvent()
}

// PastRecords is Records from OldestEntry on.
func (s *Store) PastRecords(after reflog.Position, maxBytes int) ([]Record, error) {
	view := s.View()
	defer view.Release()
	saved, entries := view.state.saved, view.state.entries(after)
	if saved.oldestEntry() <= after && after < saved.oldest() {
		entries = func(yield func(segment.Item, error) bool) {
			yieldSegments(saved.Resynced, after, saved.oldest(), yield)
		}
	}
	return firstRecords(whileOpen(view, entries), maxBytes)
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
	copied, err := s.writeSegment(func(w *segment.Writer) error {
		for _, entry := range entries {
			w.AppendStep(entry.Position, segment.Step{Entry: entry})
		}
		return nil
	})
	copied.After, copied.Last = after, last
	return copied, err
}
