package bundle

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

// levelWalk finds what walk does, for a commit that fits in a record and so in memory. It takes all chunks of one depth
// at a time, and shares them among idle cores.
type levelWalk struct {
	Commit
	// count and size are those of the new chunks so far, and novel is the size of those that replace none.
	count, size, novel int
	// held is the size of the sources that have been read.
	held atomic.Int64
}

// visit is a chunk that a levelWalk has met.
type visit struct {
	item
	isFresh bool
	below   []visit
}

var errTooLong = errors.New("the commit does not fit in a record")

// longestPatch is the most that a record may take for the chunks so far.
func (w *levelWalk) longestPatch() int {
	return max(w.longestRecord(), min(w.size/denseRatio, longRecordBytes))
}

// items returns those of walk with their Data, or fails with errTooLong.
func (w *levelWalk) items(ctx context.Context) ([]item, error) {
	top := visit{below: visitsOf(w.roots(ctx))}
	for level := []*visit{&top}; len(level) > 0; {
		var err error
		if level, err = w.readBelow(ctx, level); err == nil {
			err = w.descendAll(ctx, level)
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
	}
	items := top.appendBelow(make([]item, 0, w.count))
	return items, w.weighGrowth(ctx, items)
}

// weighGrowth fails with errTooLong if the chunks that do not just replace one other are clearly too much by themselves.
// It packs a sample of them, since a shipment cannot begin until the record has been given up.
func (w *levelWalk) weighGrowth(ctx context.Context, items []item) error {
	const sampleSize = 12
	var growth []int
	var size, sampledSize int
	var replaced chunk.Addr
	for i, it := range items {
		if len(it.Sources) == 1 && it.Sources[0].Addr != replaced {
			replaced = it.Sources[0].Addr
		} else if !isMerged(it) {
			growth, size = append(growth, i), size+len(it.Data)
		}
	}
	if size <= 2*w.longestPatch() || len(growth) < 2*sampleSize {
		return nil
	}
	sample := make([]item, sampleSize)
	for i := range sample {
		sample[i] = items[growth[(2*i+1)*len(growth)/(2*sampleSize)]]
		sampledSize += len(sample[i].Data)
	}
	made, err := patch.Make(ctx, w.Format, w.Old, sample)
	if expected := len(made) * size / max(sampledSize, 1); err == nil && expected > w.longestPatch()*9/8 {
		return errTooLong
	}
	return err
}

// visitsOf takes a stack, whose last item is the first.
func visitsOf(stack []item) []visit {
	visits := make([]visit, len(stack))
	for i, it := range stack {
		visits[len(stack)-1-i].item = it
	}
	return visits
}

// readBelow reads the new chunks under a level, and returns those that may have children.
func (w *levelWalk) readBelow(ctx context.Context, level []*visit) (next []*visit, _ error) {
	for _, parent := range level {
		for i := range parent.below {
			v := &parent.below[i]
			fresh, leaf, err := w.Fresh.Mark(ctx, v.Addr)
			if v.isFresh = fresh; fresh && err == nil {
				err = w.take(ctx, &v.item)
			}
			if err != nil {
				return nil, err
			} else if v.isFresh && !leaf && !isChildless(&v.item) {
				next = append(next, v)
			}
		}
	}
	return next, nil
}

func (w *levelWalk) take(ctx context.Context, it *item) error {
	if err := w.read(ctx, it); err != nil {
		return err
	}
	w.count, w.size = w.count+1, w.size+max(len(it.Data), patch.LeastSize)
	if isNovel(*it) {
		w.novel += len(it.Data)
	}
	if w.size > recordSize || w.novel > denseRatio*w.longestRecord() { // those seldom make a dense patch
		return errTooLong
	}
	return nil
}

// descent is the memory in which one core descends.
type descent struct {
	children childPairs
	below    []item
}

var descents = sync.Pool{New: func() any { return new(descent) }}

func (w *levelWalk) descendAll(ctx context.Context, level []*visit) error {
	worthACore := 4
	if slices.ContainsFunc(level[:min(len(level), worthACore)], func(v *visit) bool { return isMerged(v.item) }) {
		worthACore = 2
	}
	return parallel.InShares(len(level), parallel.Grain(worthACore), func(first, end int) (err error) {
		d := descents.Get().(*descent)
		defer descents.Put(d)
		for _, v := range level[first:end] {
			if d.below, err = w.descend(ctx, d.below[:0], &v.item, &d.children); err != nil {
				return err
			}
			if held := heldFor(v.item); held > 0 && w.held.Add(int64(held)) > patch.MaxRead {
				return errTooLong
			}
			v.below = visitsOf(d.below)
		}
		return nil
	})
}

// appendBelow lists each new chunk under v, and after each those under it.
func (v *visit) appendBelow(items []item) []item {
	for i := range v.below {
		if child := &v.below[i]; child.isFresh {
			items = child.appendBelow(append(items, child.item))
		}
	}
	return items
}
