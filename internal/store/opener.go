package store

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

const (
	maxOpenings = 64
	// After hopelessTries in a row that fail for a chunk that no node has, the directory counts as damaged.
	hopelessTries = 25
)

// errUnmade does not wrap its cause, or those who meet it would take a missing chunk for one of their own.
var errUnmade = errors.New("cannot make the chunks")

// opener gives the openings their chunks, one after another. Its goroutine runs while there are any.
type opener struct {
	store *Store
	// stuck is why the first opening has failed, if it may not open a gap. No step is taken until that is mended.
	// Store.mu guards it.
	stuck error
	// addrs is memory that the goroutine's checks reuse.
	addrs []chunk.Addr
}

// begin makes p an opening, or else returns one that must be tried first. The caller holds Store.mu until it has
// published p.
func (op *opener) begin(p *step, b Batch, targets []chunk.Addr) (first *opening) {
	now := op.store.state.Load()
	earlier := now.openings
	o := &opening{step: p, targets: targets, mayLack: b.MayLack, size: b.Size(), pace: newOpeningPace()}
	o.ready, o.readyAt = patch.Result{Chunks: b.Chunks, Edits: b.Edits}, sync.OnceValue(o.placeReady)
	size := o.size
	for _, other := range earlier {
		o.mayLack, size = o.mayLack || other.mayLack, size+other.size
	}
	if len(earlier) >= maxOpenings/4 || size > op.store.limits.waitingBytes/4 && !op.store.limits.isLight(o.size) {
		now.hurry() // or else they would pile up
	}
	switch {
	case len(earlier) == maxOpenings:
		return earlier[maxOpenings-1]
	case len(earlier) > 0 && size > op.store.limits.waitingBytes && !op.store.limits.isLight(o.size):
		return earlier[0]
	case b.ShowFirst && len(b.Chunks) == 0:
		o.bundle = b.Bundle
		if b.KeepScripts {
			o.sum = b.Entry.BundleSum
		}
	}
	o.before, o.tried, p.opening = op.store.View(), make(chan struct{}), o
	if len(earlier) == 0 {
		go op.run(o)
	}
	return nil
}

func (op *opener) run(o *opening) {
	for o != nil {
		o.makeAtItsPace()
		made, err := o.finishAndLetGo()
		var scripts []freshChunk
		if err == nil {
			made.Chunks, scripts, err = boundChains(op.store, made)
		}
		if err == nil && o.mayLack {
			err = op.store.space.claimFor(op.store.life, made.Chunks, scripts)
		}
		next := o
		if err == nil {
			next, err = op.complete(o, made, scripts)
		}
		if err != nil {
			next = op.fail(o, fmt.Errorf("%w of entry %d: %s", errUnmade, o.step.head.Position, err.Error()))
		}
		o = next
	}
}

// finishAndLetGo is for the opener's goroutine. Nothing reads the bases afterwards.
func (o *opening) finishAndLetGo() (patch.Result, error) {
	made, err := o.finish()
	if o.before != nil {
		o.before.Release()
		o.before = nil
	}
	return made, err
}

// complete checks the chunks of the first opening, gives them to its step, and returns the next opening. The check runs
// beside Apply.
func (op *opener) complete(o *opening, made patch.Result, scripts []freshChunk) (*opening, error) {
	s := op.store
	defer s.barrier.holdOffSweeps()()
	view := s.View()
	defer view.Release()
	if view.released.Load() {
		return nil, ErrClosed
	}
	// A crash may cut the log after this step, so it cannot rest on the chunks of later ones.
	var used []chunk.Addr
	check := wholeness{
		store: s, now: view.state, later: addrsOf(view.state.stepsAfter(o.step)), addrs: &op.addrs,
		shade: func(addrs ...chunk.Addr) { used = append(used, addrs...) },
	}
	fresh, err := check.check(made.Chunks, made.Edits, scripts, o.targets)
	if err != nil {
		return nil, err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.barrier.shade(used...)
	next, weight := *s.state.Load(), o.step.weight()
	o.step.fresh = fresh
	dropRepeats(next.stepsAfter(o.step), fresh)
	next.addUnflushed(fresh)
	next.waitingBytes, next.heaviest = next.waitingBytes+o.step.weight()-weight, max(next.heaviest, o.step.weight())
	return op.end(&next, 1, nil), nil
}

func (st *state) stepsAfter(p *step) []*step { return st.waiting[slices.Index(st.waiting, p)+1:] }

// addrsOf returns the chunks that are present only through some steps.
func addrsOf(steps []*step) map[chunk.Addr]bool {
	addrs := map[chunk.Addr]bool{}
	for _, p := range steps {
		for _, c := range p.fresh {
			addrs[c.Addr] = !c.mended
		}
	}
	return addrs
}

// dropRepeats takes from some steps the chunks that an earlier one has turned out to bring.
func dropRepeats(later []*step, brought []freshChunk) {
	kept := addrsOf(later)
	count := len(kept)
	for i := 0; i < len(brought) && len(kept) > 0; i++ {
		delete(kept, brought[i].Addr)
	}
	for i := 0; i < len(later) && len(kept) < count; i++ {
		later[i].fresh = slices.DeleteFunc(later[i].fresh, func(c freshChunk) bool { return !kept[c.Addr] && !c.mended })
	}
}

// end publishes next without its first count openings, and returns the one that follows. The caller holds Store.mu.
func (op *opener) end(next *state, count int, failure error) *opening {
	s, ended := op.store, next.openings[:count]
	before := s.state.Load()
	next.openings = slices.Concat(next.openings[count:])
	s.publish(next)
	s.flusher.planFlush(before, next)
	for _, o := range ended {
		o.step.opening = nil
		o.isOver.Store(true)
		o.endTry(failure)
	}
	if len(next.openings) == 0 {
		op.stuck = nil
		return nil
	}
	return next.openings[0]
}

func (o *opening) endTry(failure error) {
	if !parallel.IsClosed(o.tried) {
		o.failure = failure
		close(o.tried)
	}
}

// fail deals with the failure of the first opening, and returns the next one to try. The later ones may build on it, so
// they share its fate.
func (op *opener) fail(first *opening, failure error) *opening {
	s := op.store
	s.opts.Logger.Warn("fetching the chunks of an entry from other nodes", "cause", failure)
	s.mu.Lock()
	next := *s.state.Load()
	all := next.openings
	if first.mayLack {
		gap := map[string][]byte{noteGap: encodePosition(first.step.Entry.After())}
		first.step.Notes, s.gaps.lastLacking = withNotes(first.step.Notes, gap), next.head.Position
		next.replayGaps()
		op.end(&next, len(all), failure)
	} else {
		op.stuck = failure
		for _, o := range all {
			o.endTry(failure)
		}
	}
	s.mu.Unlock()
	if !first.mayLack {
		if following, mended := op.insist(first); mended {
			return following
		}
	}
	for _, o := range all {
		_, _ = o.finishAndLetGo() // for the views that are open
	}
	return nil
}

// insist completes an opening with the help of other nodes. It gives up only when the store closes, which then has to
// be opened as after a crash.
func (op *opener) insist(o *opening) (next *opening, mended bool) {
	s := op.store
	for hopeless := 0; ; {
		next, err := op.mend(o)
		if err == nil {
			return next, true
		}
		if hopeless++; !errors.Is(err, ErrNoCopy) {
			hopeless = 0
		} else if hopeless == hopelessTries {
			_ = s.noteDamage(fmt.Errorf("%w: %w: %w", ErrCorrupt, o.failure, err))
		}
		if !parallel.Sleep(s.life, retryInterval) {
			return nil, false
		}
	}
}

// mend unpacks the bundle again, now with repairs of its bases. It takes only the chunks that the targets reach, since
// a spoilt bundle gives others, and fetches those that are still missing.
func (op *opener) mend(o *opening) (*opening, error) {
	s := op.store
	view := s.View()
	defer view.Release()
	contents, _ := bundle.Unpack(s.life, s.opts.Format, view, o.bundle)
	unpacked := map[chunk.Addr]chunk.Chunk{}
	for _, c := range slices.Concat(o.ready.Chunks, contents.Chunks) {
		unpacked[c.Addr] = c
	}
	var reached patch.Result
	for size := 0; size <= 2*patch.MaxSize; {
		next, err := op.complete(o, reached, nil)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok {
			return next, err
		}
		for i := 0; i < len(missing.Addrs) && size <= 2*patch.MaxSize; i++ {
			c, found := unpacked[missing.Addrs[i]]
			if !found {
				if c, err = s.repairer.fetch(s.life, missing.Addrs[i]); err != nil {
					return nil, err
				}
			}
			reached.Chunks, size = append(reached.Chunks, c), size+len(c.Data)
		}
	}
	return nil, s.noteDamage(fmt.Errorf("%w: %w, and it lacks far more than those", ErrCorrupt, o.failure))
}
