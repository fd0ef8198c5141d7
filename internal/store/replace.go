package store

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/segment"
)

// Obtain makes targets present, and leases them.
type Obtain func(ctx context.Context, targets []chunk.Addr) (*Lease, error)

// Replace swaps all refs for those of a snapshot, in one durable step. live must be in order, and must match head's
// digest. Once Replace has read the refs it calls obtain for their targets, or opens a gap if obtain is nil.
//
// The store never moves backwards: a head behind its own fails with reflog.ErrNotNext. Unless the store was empty,
// Events shows the jump as a resync. That is dated no earlier than headTime, the time of head's entry, however slow
// this node's clock is. If headTime is zero the jump is undated. Notes that are not named stay as they are.
func (s *Store) Replace(
	ctx context.Context, head reflog.Head, headTime time.Time, live iter.Seq2[reflog.LiveRef, error],
	notes map[string][]byte, obtain Obtain,
) error {
	run, err := refs.Write(ctx, s.dir, head.Position, matchingDigest(live, head.Digest))
	if err != nil {
		return err
	}
	defer run.File.Release()
	if obtain != nil {
		lease, err := obtainTargets(ctx, refs.NewSet(run), obtain)
		if err != nil {
			return err
		}
		defer lease.Release()
	}
	// The runs of a first copy become old at once, so that no routine pass reads them. No pass or merge may run
	// meanwhile.
	firstCopy := s.Head().Position == 0 && obtain != nil
	if firstCopy {
		if err := s.collector.turn.Acquire(ctx, 1); err != nil {
			return err
		}
		defer s.collector.turn.Release(1)
		s.merger.pause()
		defer s.merger.resume()
	}
	s.logStart.Lock()
	defer s.logStart.Unlock()
	s.logEnd.Lock()
	defer s.logEnd.Unlock()
	// With both locks held, the view then has all entries of the log in its files.
	if err := s.Sync(ctx); err != nil {
		return err
	}
	view := s.View()
	defer view.Release()
	before := view.Head()
	if head.Position < before.Position {
		return fmt.Errorf("%w: a snapshot at %d is behind position %d", reflog.ErrNotNext, head.Position,
			before.Position)
	}
	if head.Position == before.Position {
		if head.Hash != before.Hash {
			return fmt.Errorf("%w: a snapshot at %d has %s, and this node has %s", reflog.ErrFork, head.Position,
				head.Hash, before.Hash)
		}
		return s.flusher.commit(ctx, func(next *catalog) { next.Notes = withNotes(next.Notes, cloneNotes(notes)) })
	}
	var past []segment.Segment
	var made heldFiles
	defer made.release()
	var dataless []Stretch
	if before.Position > 0 {
		if past, err = s.pastAfterResync(view, head, headTime, refs.NewSet(run), &made); err != nil {
			return err
		}
	}
	if s.IsArchive() {
		if dataless, err = view.findDataless(ctx, past); err != nil {
			return err
		}
	}
	if obtain == nil {
		if err := s.openGap(nil); err != nil {
			return err
		}
	}
	return s.flusher.commit(ctx, func(next *catalog) {
		if before.Position > 0 {
			next.Orphans += head.Holes().Count(next.oldest(), head.Position)
		}
		next.Log, next.Resynced, next.Dataless, next.Footholds = nil, past, dataless, nil
		next.Head, next.Refs, next.RefCount = head, []*refs.Run{run}, run.Count
		next.Notes = withNotes(next.Notes, cloneNotes(notes))
		if firstCopy {
			next.Old = len(next.Index)
		}
	})
}

// pastAfterResync returns what catalog.Resynced becomes: what it has, then the log, and then the jump to a snapshot.
func (s *Store) pastAfterResync(
	view *View, head reflog.Head, headTime time.Time, later refs.Set, made *heldFiles,
) ([]segment.Segment, error) {
	if view.released.Load() {
		return nil, ErrClosed
	}
	changes, err := view.state.refs.Diff(later)
	if errors.Is(s.noteDamage(err), ErrCorrupt) && !s.IsArchive() {
		return nil, nil // what has changed cannot be told, so the past ends at the snapshot
	} else if err != nil {
		return nil, err
	}
	past, log := view.state.saved.Resynced, view.state.saved.Log
	if s.IsArchive() {
		if past, err = s.pastBeforeLog(view, made); err != nil {
			return nil, err
		}
	} else if n := len(past); n > 0 {
		log = segmentsAfter(slices.Clone(log), past[n-1].Last)
	}
	event := reflog.Event{After: view.Head().Position, Position: head.Position, Time: time.Now(), Changes: changes}
	if event.Time.Before(headTime) {
		event.Time = headTime
	}
	jump, err := s.writeJump(event, !headTime.IsZero(), made)
	return append(slices.Concat(past, log), jump), err
}

func (s *Store) writeJump(event reflog.Event, isDated bool, made *heldFiles) (segment.Segment, error) {
	event.Resync = true
	jump, err := s.writeSegment(func(w *segment.Writer) error {
		w.AppendResync(event)
		return nil
	})
	if err == nil {
		made.add(jump.File)
	}
	jump.After, jump.Last, jump.Resync, jump.Dated = event.After, event.Position, true, isDated
	return jump, err
}

func obtainTargets(ctx context.Context, set refs.Set, obtain Obtain) (*Lease, error) {
	var targets []chunk.Addr
	for ref, err := range set.From(reflog.Ref{}) {
		if err != nil {
			return nil, err
		}
		targets = append(targets, ref.Target)
	}
	return obtain(ctx, slices.Compact(targets))
}

// matchingDigest passes on refs, and fails if they are out of order or do not add up to want.
func matchingDigest(live iter.Seq2[reflog.LiveRef, error], want reflog.Digest) iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		var digest reflog.Digest
		var previous reflog.LiveRef
		for ref, err := range live {
			if err == nil && (!ref.Exists() || refs.Compare(&previous, &ref) >= 0 ||
				strings.ContainsRune(ref.Database, 0)) {
				err = fmt.Errorf("ref %q is impossible, or out of order after %q", ref.Ref, previous.Ref)
			}
			if !yield(ref, err) || err != nil {
				return
			}
			digest, previous = digest.Add(ref.Ref, ref.State), ref
		}
		if digest != want {
			yield(reflog.LiveRef{}, fmt.Errorf("%w: they do not add up to the head's digest", reflog.ErrMismatch))
		}
	}
}
