package store

import (
	"context"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// ViewMarker is a Marker for all the chunks of a view. It is valid as long as the view.
type ViewMarker struct {
	*View
	life   context.Context
	inRuns *index.Marks
	recent map[chunk.Addr]bool
}

// NewMarker returns a marker whose repairs end with life.
func (v *View) NewMarker(life context.Context) *ViewMarker {
	return &ViewMarker{View: v, life: life, inRuns: index.NewMarks(v.state.saved.Index), recent: map[chunk.Addr]bool{}}
}

// Mark reports whether the view has a chunk that was not marked before, and if so whether it is known to be a leaf.
func (m *ViewMarker) Mark(_ context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	if m.released.Load() {
		return false, false, ErrClosed
	}
	entry, isRecent := m.state.flushed.Get(addr)
	if !isRecent {
		_, isRecent = m.state.unflushed.Get(addr)
	}
	if isRecent {
		fresh, m.recent[addr] = !m.recent[addr], true
		return fresh, entry.Leaf, nil
	}
	entry, outcome, err := m.inRuns.Mark(addr)
	isHidden := m.state.sweep != nil && !m.state.surelyHas(addr)
	return outcome == index.Marked && !isHidden, entry.Leaf, m.store.noteDamage(err)
}

// GetPacked is safe beside any other call.
func (m *ViewMarker) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	return m.View.GetPacked(m.life, addr)
}

// Landmarks lists the commits that are present, of those that the refs point at or have left since the store was whole.
// They tell another node what this one has.
func (v *View) Landmarks() (present []chunk.Addr, _ error) {
	now := v.state
	add := func(target chunk.Addr) {
		if now.surelyHas(target) {
			present = append(present, target)
		}
	}
	for live, err := range v.All() {
		if err != nil {
			return nil, err
		}
		add(live.Target)
	}
	after := max(now.wholeAt(), now.saved.oldest())
	if resyncs := now.saved.Resynced; len(resyncs) > 0 && now.isUnanchored() {
		after = resyncs[len(resyncs)-1].After
	}
	for event, err := range v.Events(after) {
		if err != nil {
			break // a shorter list costs only bytes
		}
		for _, change := range event.Changes {
			add(change.Old)
		}
	}
	return present, nil
}

// LeasedView opens a view, and keeps what its refs reach present for later views too.
func (s *Store) LeasedView() (*View, *Lease, error) {
	defer s.holdOffSweeps()()
	view := s.View()
	targets, err := view.Landmarks()
	if err != nil {
		view.Release()
		return nil, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.barrier.shade(targets...)
	return view, s.lease(targets), nil
}
