package store

import (
	"context"
	"errors"
	"sync"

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
	return &Marker{stage: st, first: map[chunk.Addr]struct{}{}}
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

// ViewMarker is a Marker for all the chunks of a view. It is valid as long as the view, and safe for concurrent use.
type ViewMarker struct {
	*View
	life   context.Context
	inRuns *index.Marks
	// recent has the addresses of the marked chunks that no run has yet.
	recent sync.Map
}

// NewMarker returns a marker whose repairs end with life.
func (v *View) NewMarker(life context.Context) *ViewMarker {
	return &ViewMarker{View: v, life: life, inRuns: index.NewMarks(v.state.saved.Index)}
}

// Mark reports whether the view has a chunk that was not marked before, and if so whether it is known to be a leaf.
func (m *ViewMarker) Mark(_ context.Context, addr chunk.Addr) (fresh, leaf bool, err error) {
	at, found, err := m.locate(addr)
	isHidden := m.state.sweep != nil && !m.state.surelyHas(addr)
	return found && !isHidden && m.set(at), at.Leaf, err
}

// place is where a view has a chunk. It has no slot if no run has the chunk yet, and no pack if it is only in memory.
type place struct {
	index.Entry
	slot index.Slot
}

func (m *ViewMarker) locate(addr chunk.Addr) (at place, found bool, err error) {
	if m.released.Load() {
		return at, false, ErrClosed
	}
	if _, found := m.state.unflushed.Get(addr); found {
		return place{Entry: index.Entry{Addr: addr}}, true, nil
	}
	if entry, found := m.state.flushed.Get(addr); found {
		return place{Entry: entry}, true, nil
	}
	// A wrong place fails the record's checksum, and a wrong flag only leaves chunks out of a walk that saves time.
	if at.Entry, at.slot, _ = m.inRuns.Locate(addr, index.Quick); at.slot == (index.Slot{}) {
		at.Entry, at.slot, err = m.inRuns.Locate(addr, index.Checked)
	}
	return at, at.slot != index.Slot{}, m.store.noteDamage(err)
}

// has reports whether a chunk is marked. Any marker of the view may have located it.
func (m *ViewMarker) has(at place) bool {
	if at.slot != (index.Slot{}) {
		return m.inRuns.Has(at.slot)
	}
	_, marked := m.recent.Load(at.Addr)
	return marked
}

// set marks a chunk, and reports whether it was unmarked.
func (m *ViewMarker) set(at place) bool {
	if at.slot != (index.Slot{}) {
		return m.inRuns.Set(at.slot)
	}
	_, marked := m.recent.LoadOrStore(at.Addr, nil)
	return !marked
}

// GetPacked reads a chunk of the view. It may run beside any other call.
func (m *ViewMarker) GetPacked(addr chunk.Addr) (chunk.Packed, error) {
	return m.View.GetPacked(m.life, addr)
}
