package store

import (
	"context"
	"errors"
	"slices"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
)

// partialCopy is what Stage.Save has made durable of a stage that takes long to fill. Its chunks are not present.
//
// It shares no file with the rest of the catalog, because only one stage at a time has its packs, and the step that
// admits them also drops the partial copy.
type partialCopy struct {
	// From is the store's head when the stage was saved. Once the store is whole at another head, the copy is dropped.
	From  reflog.Position
	Packs []packFile
	Index []*index.Run
}

// ResumeStage starts a stage that can be saved. It waits until any other such stage has closed, and begins with the
// chunks that were last saved. Those may be incomplete: Admit walks all of them, and reports what is missing.
func (s *Store) ResumeStage(ctx context.Context) (*Stage, error) {
	if err := s.resuming.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	if err := s.dropCheckpoint(ctx); err != nil { // its stage may still use those files
		s.resuming.Release(1)
		return nil, err
	}
	st := &Stage{store: s, resumable: true}
	view := s.View()
	defer view.Release()
	if partial := view.state.saved.Partial; partial != nil && !view.released.Load() {
		st.spill, st.inherited = partial.reopen(s), index.Count(partial.Index...)
		st.spilled.Store(true)
	}
	return st, nil
}

func (p *partialCopy) reopen(s *Store) *spill {
	sp := newSpill(s)
	sp.runs = slices.Clone(p.Index)
	for _, saved := range p.Packs {
		// The earlier stage may have written more than it saved, and the file's size will count that.
		sp.packs[saved.File.ID], sp.adopted = saved.File, append(sp.adopted, saved.File)
	}
	sp.hold()
	return sp
}

// Save makes the chunks of a resumable stage durable, so that they outlast the stage and the process. It may run beside
// puts, but not beside Admit. It returns false, and saves nothing, if the stage has not grown since it was resumed.
func (st *Stage) Save(ctx context.Context) (grown bool, err error) {
	if !st.resumable || st.admitted.Load() {
		return false, errors.New("only a resumable stage can be saved, and only until it is admitted")
	}
	return st.save(ctx)
}

func (st *Stage) save(ctx context.Context) (grown bool, err error) {
	onDisk, err := st.snapshot(ctx, true)
	if err != nil {
		return false, err
	}
	defer onDisk.release()
	if index.Count(onDisk.runs...) <= st.inherited {
		return false, nil
	}
	partial := &partialCopy{Index: onDisk.runs, Packs: onDisk.synced}
	return true, st.store.flusher.commit(ctx, func(next *catalog) {
		partial.From, next.Partial = next.Head.Position, partial
	})
}

// Checkpoint saves any stage against a crash, unless another is saved or resumable. Nothing waits for such a stage: the
// next ResumeStage of this process drops what it has saved. It may run beside puts, but not beside Admit.
func (st *Stage) Checkpoint(ctx context.Context) error {
	s := st.store
	if st.Size() == 0 || st.admitted.Load() || !s.resuming.TryAcquire(1) {
		return nil
	}
	defer s.resuming.Release(1)
	if st.findsPlaceTaken() {
		return nil
	}
	s.checkpointed.Store(st)
	_, err := st.save(ctx)
	return err
}

func (st *Stage) findsPlaceTaken() bool { return st.store.HasSavedStage() && !st.isCheckpointed() }

func (st *Stage) isCheckpointed() bool { return st.store.checkpointed.Load() == st }

// DropCheckpoint gives back the room of what Checkpoint has saved.
func (st *Stage) DropCheckpoint(ctx context.Context) error {
	s := st.store
	if !st.isCheckpointed() || !s.resuming.TryAcquire(1) {
		return nil
	}
	defer s.resuming.Release(1)
	if !st.isCheckpointed() {
		return nil
	}
	return s.dropCheckpoint(ctx)
}

// dropCheckpoint is called with resuming held.
func (s *Store) dropCheckpoint(ctx context.Context) error {
	if s.checkpointed.Load() == nil {
		return nil
	}
	err := s.DropSavedStage(ctx)
	if err == nil {
		s.checkpointed.Store(nil)
	}
	return err
}

// Bequeath saves any stage for the next ResumeStage, unless a stage is saved already or may be about to be. Nothing may
// use the stage meanwhile, and it must be closed next.
func (st *Stage) Bequeath(ctx context.Context) error {
	if st.resumable || st.Size() == 0 || !st.store.resuming.TryAcquire(1) {
		return nil
	}
	st.mu.Lock()
	st.resumable = true
	st.mu.Unlock()
	if st.findsPlaceTaken() {
		return nil
	}
	st.store.checkpointed.Store(nil)
	_, err := st.Save(ctx)
	return err
}

// HasSavedStage reports whether ResumeStage would begin with anything.
func (s *Store) HasSavedStage() bool { return s.state.Load().saved.Partial != nil }

// DropSavedStage gives up what Stage.Save has kept.
func (s *Store) DropSavedStage(ctx context.Context) error {
	return s.flusher.save(ctx, func(next *catalog) { next.Partial = nil }, func(now *state) bool {
		return now.saved.Partial != nil
	})
}

func (s *Store) dropOutdatedStage(ctx context.Context) error {
	if !s.resuming.TryAcquire(1) {
		return nil
	}
	defer s.resuming.Release(1)
	if now := s.state.Load(); now.saved.Partial == nil || now.hasGap() || now.saved.Partial.From == now.head.Position {
		return nil
	}
	return s.DropSavedStage(ctx)
}
