package patch

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// The patches of one branch build on each other, so they are applied one at a time. But most of the work for a few rows is in
// their leaves and the nodes just above, which the last few commits have seldom changed. So another core can make those ahead,
// from an older commit. A chunk depends only on its script, its sources and its links, and is taken only if all prove the same.

// Rehearsal is a patch that has been applied as far as it could be yet.
type Rehearsal struct{ trial, real *applier }

// Rehearse reads standIn in place of the source awaited, which may be the same. It returns nil for a malformed patch.
func Rehearse(ctx context.Context, format chunk.Format, old chunk.Getter, patch []byte, awaited, standIn chunk.Addr) *Rehearsal {
	trial, err := newApplier(format, old, patch, new(Budget))
	if err != nil {
		return nil
	}
	for i := range trial.sources {
		if s := &trial.sources[i]; s.depth == 0 && s.addr == awaited {
			s.addr = standIn
		}
	}
	w := newWorkshop(format)
	defer workshops.Put(w)
	for i, it := range slices.Backward(trial.items) {
		if awaited == standIn || it.height <= 1 && len(it.steps) > 0 && it.steps[0]&3 == asNode {
			_ = trial.makeChunks(ctx, w, []int32{int32(i)}) // the script need not fit what it is given here
		}
	}
	r := &Rehearsal{trial: trial}
	r.real, _ = newApplier(format, nil, patch, new(Budget))
	return r
}

// Finish is Apply, and may be called once.
func (r *Rehearsal) Finish(ctx context.Context, old chunk.Getter) (Result, error) {
	a := r.real
	a.old = old
	if err := r.findSources(ctx); err != nil {
		return Result{}, err
	}
	var rest []int32
	for i := range slices.Backward(a.items) {
		if !r.holdsFor(i) {
			rest = append(rest, int32(i))
			continue
		}
		a.Chunks[i], a.Edits[i] = r.trial.Chunks[i], r.trial.Edits[i]
		if err := a.budget.Make(len(a.Chunks[i].Data)); err != nil {
			return Result{}, err
		}
	}
	if err := a.makeItems(ctx, rest, together); err != nil {
		return Result{}, err
	}
	return a.result()
}

// findSources gives each its true address, and reads no parent again that the trial has.
func (r *Rehearsal) findSources(ctx context.Context) error {
	a := r.real
	for i := range a.sources {
		s, tried := &a.sources[i], &r.trial.sources[i]
		if s.depth > 0 {
			if _, err := a.load(ctx, nil, &a.sources[s.parent]); err != nil {
				return err
			}
		}
		if _, err := a.find(s); err != nil {
			return err
		}
		if p := tried.asParent; p != nil && p.children != nil && s.addr == tried.addr {
			s.asParent = p
		}
	}
	return nil
}

// holdsFor reports whether the trial has made an item just as Apply would. The items after it must have been decided.
func (r *Rehearsal) holdsFor(i int) bool {
	a, it := r.real, &r.real.items[i]
	for n := it.firstSource; n < it.endSource; n++ {
		if a.sources[n].addr != r.trial.sources[n].addr {
			return false
		}
	}
	return r.trial.Chunks[i].Data != nil && !slices.ContainsFunc(it.links, func(link int32) bool { return a.Chunks[link].Data == nil })
}
