package store

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
)

// partialCopy is what has been made durable of a stage that takes long to fill. Its chunks are not present.
//
// It shares no file with the rest of the catalog, because only its owner has its packs, and the step that admits them or
// saves them again also drops the partial copy.
type partialCopy struct {
	// From is the store's head when the stage was saved. Once the store is whole at another head, the copy is dropped.
	From reflog.Position
	// Awaits, unless it is zero, is the shipment whose entry had yet to come. No fill takes the copy until that is due.
	Awaits uint64 `json:",omitempty"`
	Packs  []packFile
	Index  []*index.Run

	// owner is the open stage that has saved or resumed it, or nil. It stays set once the copy has left the catalog.
	owner atomic.Pointer[Stage]
	isDue atomic.Bool
}

func (p *partialCopy) isLeft() bool      { return p.owner.Load() == nil }
func (p *partialCopy) isResumable() bool { return p.isLeft() && (p.Awaits == 0 || p.isDue.Load()) }

func (st *Stage) owns(p *partialCopy) bool { return p.owner.Load() == st }

// ResumeStage starts a stage for a fill. It waits until any other such stage has closed, and begins with all that closed
// stages have saved. Those chunks may be incomplete: Admit walks all of them, and reports what is missing.
func (s *Store) ResumeStage(ctx context.Context) (*Stage, error) {
	if err := s.resuming.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	st, inherited := &Stage{store: s, resumable: true}, newSpill(s)
	view := s.View()
	defer view.Release()
	for _, partial := range view.state.saved.Partials {
		if view.released.Load() || !partial.isResumable() {
			continue
		}
		partial.owner.Store(st)
		inherited.runs = append(inherited.runs, partial.Index...)
		for _, saved := range partial.Packs {
			// The earlier stage may have written more than it saved, and the file's size will count that.
			inherited.packs[saved.File.ID], inherited.adopted = saved.File, append(inherited.adopted, saved.File)
		}
	}
	if st.inherited = index.Count(inherited.runs...); st.inherited > 0 {
		inherited.hold()
		st.spill = inherited
		st.spilled.Store(true)
	}
	return st, nil
}

// Save makes the chunks of a stage durable, so that they outlast the stage and the process. It may run beside puts, but
// not beside Admit or Close. It returns false, and saves nothing, if the stage has not grown since it was resumed.
func (st *Stage) Save(ctx context.Context) (grown bool, err error) { return st.SaveUntilDue(ctx, 0) }

// SaveUntilDue is Save for a shipment whose entry has yet to come. See ShipmentIsDue.
func (st *Stage) SaveUntilDue(ctx context.Context, shipment uint64) (grown bool, err error) {
	if st.admitted.Load() {
		return false, errors.New("a stage can be saved only until it is admitted")
	}
	onDisk, err := st.snapshot(ctx, true)
	if err != nil {
		return false, err
	}
	defer onDisk.release()
	if index.Count(onDisk.runs...) <= st.inherited {
		return false, nil
	}
	partial := &partialCopy{Awaits: shipment, Index: onDisk.runs, Packs: onDisk.synced}
	partial.owner.Store(st)
	return true, st.store.flusher.commit(ctx, func(next *catalog) {
		partial.From, next.Partials = next.Head.Position, append(slices.DeleteFunc(next.Partials, st.owns), partial)
	})
}

// DropSaved gives back the room of what the stage has saved.
func (st *Stage) DropSaved(ctx context.Context) error { return st.store.dropPartials(ctx, st.owns) }

// leaveSaved is the stage's last step, and lets another resume what it has saved.
func (st *Stage) leaveSaved() {
	for _, partial := range st.store.partials() {
		partial.owner.CompareAndSwap(st, nil)
	}
}

func (s *Store) partials() []*partialCopy { return s.state.Load().saved.Partials }

// HasSavedStage reports whether ResumeStage would begin with anything.
func (s *Store) HasSavedStage() bool {
	return slices.ContainsFunc(s.partials(), (*partialCopy).isResumable)
}

// SavedAmong returns those of addrs that ResumeStage would begin with.
func (s *Store) SavedAmong(addrs ...chunk.Addr) []chunk.Addr {
	view := s.View()
	defer view.Release()
	var runs []*index.Run
	for _, partial := range view.state.saved.Partials {
		if !view.released.Load() && partial.isResumable() {
			runs = append(runs, partial.Index...)
		}
	}
	return slices.DeleteFunc(slices.Clone(addrs), func(addr chunk.Addr) bool {
		_, found, _ := index.Find(runs, nil, addr, index.Checked)
		return !found
	})
}

// HasPartOf reports whether a closed stage has saved some of a shipment, before its entry had come.
func (s *Store) HasPartOf(shipment uint64) bool {
	return slices.ContainsFunc(s.partials(), func(p *partialCopy) bool { return p.isLeft() && p.Awaits == shipment })
}

// ShipmentIsDue says that a shipment's entry has come, so that the next fill takes what was saved of it.
func (s *Store) ShipmentIsDue(shipment uint64) {
	for _, partial := range s.partials() {
		if partial.Awaits == shipment {
			partial.isDue.Store(true)
		}
	}
}

// DropSavedStage gives up all that closed stages have saved.
func (s *Store) DropSavedStage(ctx context.Context) error {
	return s.dropPartials(ctx, (*partialCopy).isLeft)
}

func (s *Store) dropOutdatedStage(ctx context.Context) error {
	if !s.resuming.TryAcquire(1) {
		return nil
	}
	defer s.resuming.Release(1)
	now := s.state.Load()
	return s.dropPartials(ctx, func(p *partialCopy) bool {
		return p.isLeft() && !now.hasGap() && p.From != now.head.Position
	})
}

func (s *Store) dropPartials(ctx context.Context, unwanted func(*partialCopy) bool) error {
	if !slices.ContainsFunc(s.partials(), unwanted) {
		return nil
	}
	return s.flusher.commit(ctx, func(next *catalog) { next.Partials = slices.DeleteFunc(next.Partials, unwanted) })
}
