package store

import (
	"context"
	"fmt"
	"iter"
	"slices"
	"sort"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Record is an entry as the log keeps it.
type Record struct {
	Entry *reflog.Entry
	// Bundle is the encoded chunks that travel with the entry.
	Bundle []byte
}

// weight is roughly the memory that the record holds.
func (r Record) weight() int {
	if r.Entry == nil {
		return 0
	}
	const entryOverhead, changeOverhead = 256, 192
	return entryOverhead + len(r.Entry.Bytes()) + changeOverhead*len(r.Entry.Changes) + len(r.Bundle)
}

// latestRecords returns a copy of those flushed records that stay in memory, for followers that are a moment behind.
func latestRecords(records []Record) []Record {
	start := len(records)
	for room := 512 << 10; start > 0; start-- {
		room -= records[start-1].weight()
		if room < 0 {
			break
		}
	}
	return slices.Clone(records[start:])
}

// Oldest is the position after which the log is unbroken up to the head.
func (s *Store) Oldest() reflog.Position { return s.state.Load().saved.oldest() }

// KeepsHistory reports whether the store has the chunks that its log reaches.
func (s *Store) KeepsHistory() bool { return s.opts.KeepHistory }

// Records returns the records that follow after. At the head there are none. Otherwise there is at least one, and they
// stop at about maxBytes. Below Oldest it fails with a *reflog.PrunedError.
func (s *Store) Records(after reflog.Position, maxBytes int) ([]Record, error) {
	view := s.View()
	defer view.Release()
	return firstRecords(whileOpen(view, view.state.entries(after)), maxBytes)
}

func firstRecords(entries iter.Seq2[segment.Item, error], maxBytes int) (records []Record, _ error) {
	for item, err := range entries {
		if err != nil {
			return nil, err
		}
		maxBytes -= len(item.Entry.Bytes()) + len(item.Bundle)
		if maxBytes < 0 && len(records) > 0 {
			break
		}
		records = append(records, Record{item.Entry, item.Bundle})
		if maxBytes <= 0 {
			break
		}
	}
	return records, nil
}

// HashAt returns the hash of the entry at a position from Oldest to the head, inclusive, and in no hole.
func (s *Store) HashAt(position reflog.Position) (reflog.Hash, bool) {
	if head := s.Head(); position == head.Position {
		return head.Hash, true
	} else if position > head.Position {
		return reflog.Hash{}, false
	}
	next, err := s.Records(position, 0)
	if err != nil || next[0].Entry.After() != position {
		return reflog.Hash{}, false
	}
	return next[0].Entry.Prev, true
}

// entries yields the unbroken log after a position.
func (st *state) entries(after reflog.Position) iter.Seq2[segment.Item, error] {
	return func(yield func(segment.Item, error) bool) {
		if oldest := st.saved.oldest(); after < oldest {
			yield(segment.Item{}, &reflog.PrunedError{After: after, Oldest: oldest})
			return
		}
		inMemory := st.head.Position
		if len(st.recent) > 0 {
			inMemory = st.recent[0].Entry.After()
		}
		if after < inMemory && !yieldSegments(st.saved.Log, after, inMemory, yield) {
			return
		}
		for _, r := range st.recentAfter(after) {
			if !yield(segment.Item{Entry: r.Entry, Bundle: r.Bundle}, nil) {
				return
			}
		}
	}
}

// recentAfter returns the records in memory that follow a position.
func (st *state) recentAfter(after reflog.Position) []Record {
	return st.recent[sort.Search(len(st.recent), func(i int) bool { return st.recent[i].Entry.Position > after }):]
}

// segmentAt finds the first segment that goes beyond a position.
func segmentAt(segments []segment.Segment, after reflog.Position) int {
	return sort.Search(len(segments), func(i int) bool { return segments[i].Last > after })
}

// yieldSegments yields the items from after up to last, and reports whether it got there.
func yieldSegments(segments []segment.Segment, after, last reflog.Position, yield func(segment.Item, error) bool) bool {
	for _, seg := range segments[segmentAt(segments, after):] {
		seg.Last = min(seg.Last, last)
		for item, err := range seg.Items(max(after, seg.After)) {
			if !yield(item, err) || err != nil {
				return false
			}
		}
		if seg.Last == last {
			break
		}
	}
	return true
}

// Prepend extends the log backwards. The records are in rising order, and the last must be the entry at Oldest. With
// KeepHistory it first calls obtain for their old and new targets, or opens a gap if obtain is nil. Each call makes a
// file and a checkpoint, so give it megabytes at a time.
func (s *Store) Prepend(ctx context.Context, records []Record, obtain Obtain) error {
	if len(records) == 0 {
		return nil
	}
	if s.opts.KeepHistory {
		weight := 0
		for _, r := range records {
			weight += r.weight()
		}
		if err := s.space.claim(ctx, weight); err != nil {
			return err
		}
	}
	if s.opts.KeepHistory && obtain != nil {
		targets, err := s.neededTargets(records)
		if err != nil {
			return err
		}
		lease, err := obtain(ctx, targets)
		if err != nil {
			return err
		}
		defer lease.Release()
	}
	s.logStart.Lock()
	defer s.logStart.Unlock()
	if err := s.checkLeadsToOldest(records); err != nil {
		return err
	}
	earlier, err := s.writeSegment(func(w *segment.Writer) error {
		for _, r := range records {
			logged := segment.Step{Entry: r.Entry}
			if s.opts.KeepHistory {
				logged.Bundle = r.Bundle
			}
			w.AppendStep(r.Entry.Position, logged)
		}
		return nil
	})
	if err != nil {
		return err
	}
	defer earlier.File.Release()
	if s.opts.KeepHistory && obtain == nil {
		if err := s.openGap(nil); err != nil {
			return err
		}
	}
	earlier.After, earlier.Last = records[0].Entry.After(), records[len(records)-1].Entry.Position
	return s.flusher.commit(ctx, func(next *catalog) { next.Log = slices.Insert(next.Log, 0, earlier) })
}

func (s *Store) checkLeadsToOldest(records []Record) error {
	position := s.Oldest()
	hash, ok := s.HashAt(position)
	if !ok {
		return fmt.Errorf("prepend: the log after position %d cannot be read", position)
	}
	for _, r := range slices.Backward(records) {
		if r.Entry.Position != position {
			return fmt.Errorf("%w: entry %d cannot be prepended where %d belongs", reflog.ErrNotNext, r.Entry.Position,
				position)
		}
		if r.Entry.Hash != hash {
			return fmt.Errorf("%w: entry %d is %s, and this log follows %s", reflog.ErrFork, position, r.Entry.Hash,
				hash)
		}
		position, hash = r.Entry.After(), r.Entry.Prev
	}
	return nil
}

// writeSegment makes a durable segment, whose file the caller holds and whose positions it must set.
func (s *Store) writeSegment(fill func(*segment.Writer) error) (segment.Segment, error) {
	w, err := segment.Create(s.dir)
	if err != nil {
		return segment.Segment{}, err
	}
	if err = fill(w); err == nil {
		err = w.Sync()
	}
	if err != nil {
		w.Release()
		return segment.Segment{}, err
	}
	return segment.Segment{File: w.File, Size: w.Offset(), Signs: &segment.Signs{}}, nil
}
