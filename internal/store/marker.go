package store

import (
	"context"
	"errors"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store/index"
)

// manyMarked is the count at which a Marker changes from a map to one bit for each chunk, which takes some work to set
// up.
const manyMarked = 1 << 14

// Marker lets one walk over a stage meet each of its chunks once, in memory that hardly grows with them.
type Marker struct {
	stage *Stage
	first map[chunk.Addr]struct{}
	// later has the chunks that came after the first ones, among the runs of onDisk.
	later  *index.Marks
	onDisk *spill
}

// NewMarker returns a Marker, which must be released. Nothing may be put in the stage until then.
func (st *Stage) NewMarker() *Marker {
	return &Marker{stage: st, first: make(map[chunk.Addr]struct{}, st.small.len())}
}

// Mark reports whether the stage holds a chunk that was not marked before, and if so whether it is known to be a leaf.
func (m *Marker) Mark(ctx context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	if _, marked := m.first[addr]; marked {
		return false, false, nil
	}
	if m.later == nil && len(m.first) >= manyMarked && m.stage.spilled.Load() {
		if m.onDisk, err = m.stage.snapshot(ctx, false); err != nil {
			return false, false, err
		}
		m.later = index.NewMarks(m.onDisk.runs)
	}
	if m.later != nil {
		entry, outcome, err := m.later.Mark(addr)
		return outcome == index.Marked, entry.Leaf, err
	}
	fresh, leaf, err = m.stage.find(addr)
	if fresh {
		m.first[addr] = struct{}{}
	}
	return fresh, leaf, err
}

// Get reads a chunk as the stage does.
func (m *Marker) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return m.stage.Get(ctx, addr)
}

// GetPacked reads a chunk of the stage itself. It is safe beside any other call.
func (m *Marker) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	packed, held, err := m.stage.Peek(addr)
	if !held {
		return nil, errors.Join(err, chunk.Missing(addr))
	}
	return packed, err
}

// Release ends the walk.
func (m *Marker) Release() {
	if m.onDisk != nil {
		m.onDisk.release()
	}
}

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
	if !isRecent && len(m.state.openings) > 0 {
		isRecent = !m.state.surelyHas(addr) && m.state.hasOpened(addr)
	}
	if isRecent {
		fresh, m.recent[addr] = !m.recent[addr], true
		return fresh, entry.Leaf, nil
	}
	entry, outcome, err := m.inRuns.Mark(addr)
	isHidden := m.state.sweep != nil && !m.state.surelyHas(addr)
	return outcome == index.Marked && !isHidden, entry.Leaf, m.store.noteDamage(err)
}

// GetPacked reads a chunk of the view. It may run beside any other call.
func (m *ViewMarker) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	return m.View.GetPacked(m.life, addr)
}
