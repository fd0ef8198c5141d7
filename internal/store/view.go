package store

import (
	"iter"
	"slices"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
)

// View is the store at one moment, and implements repo.View. It keeps its files, whatever is collected meanwhile.
type View struct {
	store    *Store
	state    *state
	released atomic.Bool
	// isOptional says that nobody needs what the view's sequences read, so their damage is not held against the store.
	isOptional bool
	// readsTheDisk makes it read a flushed chunk even if that is still in memory.
	readsTheDisk bool
}

var _ repo.View = (*View)(nil)

// View opens the present state, without I/O or a lock. On a closed store the view's reads fail with ErrClosed.
func (s *Store) View() *View {
	for {
		v := &View{store: s, state: s.state.Load()}
		if v.state.held == nil {
			v.released.Store(true)
			return v
		}
		if v.state.held.join() {
			return v
		}
	}
}

// Again opens the same state once more, for a reader that may outlast this view's. That must still be open.
func (v *View) Again() *View {
	again := &View{store: v.store, state: v.state}
	again.released.Store(v.released.Load() || !v.state.held.join())
	return again
}

// Release ends the view, once its reads have returned. It may be called more than once.
func (v *View) Release() {
	if !v.released.Swap(true) {
		v.state.held.release()
	}
}

// Head is the prefix that the view shows.
func (v *View) Head() reflog.Head { return v.state.head }

// Unproven is false: freshness is not the store's concern.
func (v *View) Unproven() bool { return false }

// Note returns a note as it was when the view was opened.
func (v *View) Note(name string) []byte { return v.state.notes[name] }

// Ref implements reflog.Refs.
func (v *View) Ref(ref reflog.Ref) (reflog.State, error) {
	if v.released.Load() {
		return reflog.State{}, ErrClosed
	}
	state, err := v.state.refs.Ref(ref)
	return state, v.store.noteDamage(err)
}

// Refs implements reflog.Refs.
func (v *View) Refs(database, prefix string) iter.Seq2[reflog.LiveRef, error] {
	return whileOpen(v, v.state.refs.Refs(database, prefix))
}

// All yields every live ref, by database and then name.
func (v *View) All() iter.Seq2[reflog.LiveRef, error] {
	return whileOpen(v, v.state.refs.From(reflog.Ref{}))
}

// Databases implements repo.View.
func (v *View) Databases() ([]string, error) {
	if v.released.Load() {
		return nil, ErrClosed
	}
	names, err := v.state.refs.Databases()
	isCluster := func(name string) bool { return name == reflog.ClusterDatabase }
	return slices.DeleteFunc(names, isCluster), v.store.noteDamage(err)
}

// whileOpen wraps a sequence that reads the view's refs, log or index. It holds the view's files while the sequence
// runs, notes any damage, and ends at the first error.
func whileOpen[T any](v *View, sequence iter.Seq2[T, error]) iter.Seq2[T, error] {
	return func(yield func(T, error) bool) {
		if v.released.Load() || !v.state.held.join() {
			var none T
			yield(none, ErrClosed)
			return
		}
		defer v.state.held.release()
		for item, err := range sequence {
			if !v.isOptional {
				err = v.store.noteDamage(err)
			}
			if !yield(item, err) || err != nil {
				return
			}
		}
	}
}

// Landmarks lists commits that the store has: the targets of the refs, and the targets that they have left since the
// store was last whole. From these another node can tell what this one does not need.
func (v *View) Landmarks() (present []chunk.Addr, _ error) {
	now := v.state
	add := func(target chunk.Addr) {
		if now.surelyHas(target) || now.hasOpened(target) {
			present = append(present, target)
		}
	}
	for live, err := range v.All() {
		if err != nil {
			return nil, err
		}
		add(live.Target)
	}
	for _, foothold := range now.saved.Footholds {
		add(foothold.Target)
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

// LeasedView opens a view, with a lease that keeps what its refs reach present in later views too.
func (s *Store) LeasedView() (*View, *Lease, error) {
	defer s.barrier.holdOffSweeps()()
	view := s.View()
	targets, err := view.Landmarks()
	if err != nil {
		view.Release()
		return nil, nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return view, s.barrier.lease(targets), nil
}
