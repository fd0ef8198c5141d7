package store

import (
	"context"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"iter"
	"maps"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A follower's store may show refs whose targets it does not have. That never weakens Has: a chunk is still present
// only with everything under it. There are two causes. A ref may be outside the selection that the store keeps, or
// the store may have a gap: it was whole at an earlier position than it shows, and is filling in what came since.
//
// Notes record both, so they are durable together with the entries and chunks that they describe.
const (
	// noteGap exists while there is a gap, and holds the position at which the store was last whole. That is zero if
	// its log has no such position, as after a snapshot.
	noteGap = "store.gap"
	// noteFilled holds the head at which the latest gap was closed. Up to there, a chunk may have been stored later
	// than a ref that reaches it.
	noteFilled = "store.filled"
	// noteKeep has the selection as JSON, unless that is all refs.
	noteKeep = "store.keep"
)

// ErrNotWhole is the error of an operation that needs all the data, on a store that lacks some.
var ErrNotWhole = errors.New("this node does not have all the data")

// gaps is what the store remembers of its selection and its gap beside the notes. It changes together with the state,
// and so under the store's own locks.
type gaps struct {
	// keeps is the decoded noteKeep.
	keeps atomic.Pointer[reflog.Selection]
	// resets counts the times that every kept target became suspect. A fill that began before the latest of them must
	// not close the gap. It changes under Store.logStart.
	resets atomic.Uint64
	// lastLacking is the latest entry that was applied without its targets. Store.mu guards it.
	lastLacking reflog.Position
	opened      chan struct{}
}

func encodePosition(position reflog.Position) []byte {
	return binary.AppendUvarint(nil, uint64(position))
}

func decodePosition(note []byte) reflog.Position {
	position, _ := binary.Uvarint(note)
	return reflog.Position(position)
}

func (st *state) hasGap() bool { return st.notes[noteGap] != nil }

// wholeAt is the latest position at which the store had the targets of all refs that it keeps.
func (st *state) wholeAt() reflog.Position {
	if st.hasGap() {
		return decodePosition(st.notes[noteGap])
	}
	return st.head.Position
}

// isUnanchored reports whether there is a gap that the log does not reach back across. The store then cannot tell which
// chunks the refs will need, so any chunk may be one of them.
func (st *state) isUnanchored() bool {
	return st.hasGap() && st.wholeAt() < max(1, st.saved.oldest())
}

// HasGap reports whether the store shows kept refs whose targets it may lack.
func (s *Store) HasGap() bool { return s.state.Load().hasGap() }

// GapOpened wakes one goroutine whenever HasGap has become true.
func (s *Store) GapOpened() <-chan struct{} { return s.gaps.opened }

// WholeAt is the latest position at which the store had all that it keeps. It is zero during a first copy.
func (s *Store) WholeAt() reflog.Position { return s.state.Load().wholeAt() }

// DurablyWholeAt is the lowest that WholeAt is now, or would be after a power loss.
func (s *Store) DurablyWholeAt() reflog.Position {
	now := s.state.Load()
	return min(now.wholeAt(), (&state{head: now.saved.Head, notes: now.saved.Notes}).wholeAt())
}

// ProvenWholeAt is WholeAt without the entries whose chunks are still being made, and which may yet open a gap.
func (s *Store) ProvenWholeAt() reflog.Position {
	now := s.state.Load()
	if len(now.openings) > 0 {
		return min(now.wholeAt(), now.openings[0].step.Entry.After())
	}
	return now.wholeAt()
}

// HasAll reports whether the view has the target of every ref.
func (v *View) HasAll() bool { return !v.state.hasGap() && v.state.notes[noteKeep] == nil }

// RequireAll fails with ErrNotWhole, and the reason, unless the store has the target of every ref.
func (s *Store) RequireAll() error { return requireAll(s.state.Load().notes) }

func requireAll(notes map[string][]byte) error {
	switch {
	case notes[noteKeep] != nil:
		return fmt.Errorf("%w: its setting keep names only some refs", ErrNotWhole)
	case notes[noteGap] != nil:
		return fmt.Errorf("%w: it is still filling in; see `relaychain wait --whole`", ErrNotWhole)
	}
	return nil
}

// Keeps returns the refs whose data the store holds.
func (s *Store) Keeps() reflog.Selection { return *s.gaps.keeps.Load() }

func (s *Store) loadKeeps() error {
	var keeps reflog.Selection
	s.gaps.keeps.Store(&keeps)
	if note := s.Note(noteKeep); note != nil {
		return json.Unmarshal(note, &keeps)
	}
	return nil
}

// Keep changes which refs the store holds the data of. What it now lacks becomes a gap, and what it no longer needs is
// garbage for the next full pass.
func (s *Store) Keep(ctx context.Context, keeps reflog.Selection) (err error) {
	if keeps.Equal(s.Keeps()) {
		return nil
	}
	var note []byte
	if keeps.Partial {
		if note, err = json.Marshal(keeps); err != nil {
			return err
		}
	}
	// No pass may be under way. It would go on marking by the old selection, and could remove what the new one needs
	// after the gap has been filled.
	if err := s.collector.turn.Acquire(ctx, 1); err != nil {
		return err
	}
	defer s.collector.turn.Release(1)
	s.logStart.Lock()
	defer s.logStart.Unlock()
	if err := s.openGap(map[string][]byte{noteKeep: note}); err != nil {
		return err
	}
	s.gaps.keeps.Store(&keeps)
	return s.flusher.commit(ctx, func(next *catalog) { next.Orphans += s.state.Load().chunkCount() })
}

// openGap records that any kept target may be absent, and sets notes in the same step. The caller holds logStart.
func (s *Store) openGap(notes map[string][]byte) error {
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil {
		return err
	}
	s.gaps.resets.Add(1)
	p := &step{}
	p.Notes = map[string][]byte{noteGap: encodePosition(0)}
	maps.Copy(p.Notes, notes)
	s.enqueue(now, p)
	return nil
}

// Gap is what a store needs in order to be whole at a position.
type Gap struct {
	Until reflog.Position
	// Targets may have repeats, and chunks that are present.
	Targets []chunk.Addr

	resets uint64
	// forgone is the last entry whose targets were left out for being below the floor.
	forgone reflog.Position
}

// Gap lists the targets of the kept refs that have changed since the store was whole. With KeepHistory it adds those
// of the log, as far as that is above floor.
func (s *Store) Gap(floor reflog.Position) (Gap, error) {
	s.logStart.Lock()
	gap, keeps, view := Gap{resets: s.gaps.resets.Load()}, s.Keeps(), s.View()
	s.logStart.Unlock()
	defer view.Release()
	now := view.state
	gap.Until = now.head.Position
	add := func(target chunk.Addr) {
		if n := len(gap.Targets); !target.IsZero() && (n == 0 || gap.Targets[n-1] != target) {
			gap.Targets = append(gap.Targets, target)
		}
	}
	if now.isUnanchored() {
		for live, err := range view.All() {
			if err != nil {
				return gap, err
			}
			if keeps.Has(live.Ref) {
				add(live.Target)
			}
		}
	}
	lost, err := view.lostTargets()
	if err != nil {
		return gap, err
	}
	for logged, err := range view.changesAfter(max(now.wholeAt(), now.saved.oldest()), keeps) {
		if err != nil {
			return gap, err
		}
		if s.opts.KeepHistory && logged.position > floor {
			if !lost.excuses(logged.Old, logged.position) {
				add(logged.Old)
			}
			if !lost.excuses(logged.New, logged.position) {
				add(logged.New)
				continue
			}
		} else if s.opts.KeepHistory {
			gap.forgone = logged.position
		}
		if current, err := view.Ref(logged.Ref); err != nil {
			return gap, err
		} else if current.Target == logged.New {
			add(logged.New)
		}
	}
	return gap, nil
}

// CloseGap records that the store is whole at gap.Until. The caller holds a lease on gap.Targets. CloseGap does nothing
// if a snapshot, an older log or a new selection has added to the gap since it was listed.
func (s *Store) CloseGap(gap Gap) error {
	// A whole store must have the targets of its whole log, so the entries whose targets were left out leave it first.
	if gap.forgone > 0 {
		if err := s.forgo(s.life, gap.forgone); err != nil {
			return err
		}
	}
	s.logStart.Lock()
	defer s.logStart.Unlock()
	s.mu.Lock()
	defer s.mu.Unlock()
	now, err := s.writable()
	if err != nil || !now.hasGap() || gap.resets != s.gaps.resets.Load() {
		return err
	}
	p := &step{}
	p.Notes = map[string][]byte{noteGap: encodePosition(gap.Until)}
	if gap.Until >= s.gaps.lastLacking {
		p.Notes = map[string][]byte{noteGap: nil, noteFilled: encodePosition(now.head.Position)}
	}
	s.barrier.shade(gap.Targets...)
	s.enqueue(now, p)
	return nil
}

type loggedChange struct {
	reflog.Change
	position reflog.Position
}

// changesAfter yields the log's changes to selected refs.
func (v *View) changesAfter(after reflog.Position, selected reflog.Selection) iter.Seq2[loggedChange, error] {
	return func(yield func(loggedChange, error) bool) {
		for item, err := range whileOpen(v, v.state.entries(after)) {
			if err != nil {
				yield(loggedChange{}, err)
				return
			}
			for _, change := range item.Entry.Changes {
				if selected.Has(change.Ref) && !yield(loggedChange{change, item.Entry.Position}, nil) {
					return
				}
			}
		}
	}
}
