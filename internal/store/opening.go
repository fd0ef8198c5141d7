package store

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store/index"
)

// A patch of 20 kB may stand for thousands of chunks. Its entry is shown, and so passed on, before they are made. A view
// makes those that it reads, while the opener makes and checks them all (opener.go). To anyone but the store, such a
// step is like any other:
//
//   - Whoever asks for a chunk that is not found waits for the openings, and so never takes it for absent.
//   - A flush waits for them too. It writes the chunks as those of the entry's own step.
//
// journal/show-first.md has the alternatives.

// opening is the chunks of a step that has been published without them.
type opening struct {
	step    *step
	targets []chunk.Addr
	mayLack bool
	size    int
	// It has a bundle, or else chunks that are made already. readyAt finds those.
	bundle  []byte
	ready   patch.Result
	readyAt func() map[chunk.Addr]int
	pace    openingPace
	// sum is zero unless the scripts of the bundle's leaves are to be kept. leaves has those that readers have made.
	sum    reflog.BundleSum
	leaves madeLeaves

	// before is the store without the step. It is nil once all chunks have been made.
	before *View
	// opened is set by the first call of patch, unless that fails.
	opened  atomic.Pointer[patch.Opening]
	once    sync.Once
	openErr error

	// tried is closed after the first try, which waits for no other node. failure may be read from then on. isOver says
	// that the step has its chunks or its gap. After a failure that may take further tries.
	tried   chan struct{}
	failure error
	isOver  atomic.Bool
}

// CanShowFirst reports whether the store probably has all that a patch builds on, and room for its chunks.
func (s *Store) CanShowFirst() bool { return !s.HasGap() && !s.Keeps().Partial && !s.space.isShort() }

func (o *opening) patch() (*patch.Opening, error) {
	o.once.Do(func() {
		opened, err := bundle.Open(o.before.store.opts.Format, (*bases)(o), o.bundle, o.sum)
		o.opened.Store(opened)
		o.openErr = err
	})
	return o.opened.Load(), o.openErr
}

// get returns a chunk, or the script that is kept for it, if it is at the top or its parent has been read, or after finish.
func (o *opening) get(addr chunk.Addr) ([]byte, patch.Script) {
	if o.bundle != nil {
		if opened, err := o.patch(); err == nil {
			data, script := opened.Get(addr)
			if opened.Demanded() > fewDemanded {
				o.hurry()
			}
			return data, script
		}
	}
	if i, found := o.readyAt()[addr]; found {
		return o.ready.Chunks[i].Data, nil
	}
	return nil, nil
}

func (o *opening) has(addr chunk.Addr) bool {
	data, script := o.get(addr)
	return data != nil || script != nil
}

func (o *opening) placeReady() map[chunk.Addr]int {
	places := make(map[chunk.Addr]int, len(o.ready.Chunks))
	for i, c := range o.ready.Chunks {
		places[c.Addr] = i
	}
	return places
}

func (o *opening) finish() (patch.Result, error) {
	if o.bundle == nil {
		return o.ready, nil
	}
	opened, err := o.patch()
	if err != nil {
		return patch.Result{}, err
	}
	return opened.Finish()
}

// expects reports, without making anything, whether a chunk is known to be present once the opening has succeeded.
func (o *opening) expects(addr chunk.Addr) bool {
	opened := o.opened.Load()
	return slices.Contains(o.targets, addr) || opened != nil && opened.Expects(addr) || o.bundle == nil && o.has(addr)
}

// bases reads what an opening's chunks are made from. It asks for no repair.
type bases opening

func (b *bases) Get(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	return b.GetInto(ctx, addr, nil)
}

func (b *bases) GetInto(_ context.Context, addr chunk.Addr, buf []byte) ([]byte, error) {
	return b.before.getLocal(addr, buf)
}

// expectsAll reports whether err is for want of chunks, all of which the openings will bring.
func (st *state) expectsAll(err error) bool {
	missing, ok := errors.AsType[*chunk.MissingError](err)
	return ok && !slices.ContainsFunc(missing.Addrs, func(addr chunk.Addr) bool {
		return !slices.ContainsFunc(st.openings, func(o *opening) bool { return o.expects(addr) })
	})
}

// open returns a chunk of the view's first openings. For a reader that has come down from the top it makes only a few.
func (v *View) open(openings []*opening, addr chunk.Addr) ([]byte, error) {
	for _, finishes := range [...]bool{false, true} {
		for i, o := range openings {
			if finishes {
				o.hurry()
				_, _ = o.finish() // the opener deals with a failure
			}
			if data, script := o.get(addr); data != nil {
				return data, nil
			} else if script != nil {
				maker := newLeafMaker(v)
				maker.openings = openings[:i]
				return o.leaves.get(maker, patch.Leaf{Addr: addr, Script: script})
			}
		}
	}
	return nil, chunk.Missing(addr)
}

// awaitOpenings waits for the first try of each, and returns the first failure.
func (st *state) awaitOpenings() error {
	st.hurry()
	for _, o := range st.openings {
		if <-o.tried; o.failure != nil {
			return o.failure
		}
	}
	return nil
}

// hasOpened is has for the chunks of the openings. It waits until they are known to have all under them.
func (st *state) hasOpened(addr chunk.Addr) bool {
	st.hurry()
	return slices.ContainsFunc(st.openings, func(o *opening) bool {
		<-o.tried
		return o.failure == nil && o.has(addr)
	})
}

// opened waits for the openings, and returns the state as it would be if their steps had come complete.
func (st *state) opened() (*state, error) {
	if len(st.openings) == 0 {
		return st, nil
	}
	st.hurry()
	for _, o := range st.openings {
		if <-o.tried; !o.isOver.Load() {
			return nil, o.failure
		}
	}
	next := *st
	next.openings, next.unflushed = nil, index.Map[unflushedChunk]{}
	for _, p := range st.waiting {
		next.addUnflushed(p.fresh)
	}
	next.replayGaps()
	return &next, nil
}

// openedView is View of a state that has no openings left.
func (s *Store) openedView() (*View, error) {
	view := s.View()
	if view.released.Load() {
		return nil, ErrClosed
	}
	opened, err := view.state.opened()
	if err != nil {
		view.Release()
		return nil, err
	}
	view.state = opened
	return view, nil
}

// replayGaps takes in a gap that a waiting step has opened after it was published.
func (st *state) replayGaps() {
	for _, p := range st.waiting {
		if gap, noted := p.Notes[noteGap]; noted {
			st.notes = withNotes(st.notes, map[string][]byte{noteGap: gap})
		}
	}
}

// fetchUnmade gets a chunk that the view lacks from another node, if the view was taken for whole and is not.
func (v *View) fetchUnmade(ctx context.Context, addr chunk.Addr) ([]byte, error) {
	failure := v.state.awaitOpenings()
	if failure == nil {
		return nil, chunk.Missing(addr)
	}
	if data, err := v.store.repairer.mendedCopy(addr); err == nil {
		return data, nil
	}
	c, err := v.store.repairer.fetch(ctx, addr)
	if err != nil {
		// Neither error is wrapped, or the chunk would look like one that never was.
		return nil, fmt.Errorf("%w: %s, and no other node gave them: %s", repo.ErrStale, failure.Error(), err.Error())
	}
	return c.Data, nil
}
