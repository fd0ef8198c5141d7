package tree

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// firstDiffWindow is how many nodes of each level and side a cold diff first prefetches.
const firstDiffWindow = 16

// diffAhead is what a Differ last prefetched.
type diffAhead struct {
	window  int
	fetched map[chunk.Addr]bool
}

// subtree is an entry of an inner node.
type subtree frame

func (s subtree) addr() chunk.Addr { return chunk.Addr(s.node.values.at(s.index)) }

// descend goes into the head of a side. If that has to come from another node, the next subtrees come with it.
func (d *Differ) descend(ctx context.Context, s *side) error {
	if chunk.Cold(s.source.Chunks) != nil && !d.ahead.fetched[subtree(s.path[len(s.path)-1]).addr()] {
		if err := d.prefetch(ctx, s.source); err != nil {
			return err
		}
	}
	return s.descend(ctx)
}

// prefetch goes down both sides a level at a time, through the first subtrees that they do not share.
func (d *Differ) prefetch(ctx context.Context, source Source) error {
	window := min(max(d.ahead.window*windowGrowth, firstDiffWindow), chunk.MaxPrefetched/2)
	d.ahead = diffAhead{window, map[chunk.Addr]bool{}}
	load := func(ctx context.Context, s subtree) error {
		_, err := source.child(ctx, s.node, s.index)
		return err
	}
	var loaded [2][]subtree
	for level := max(d.from.height(), d.to.height()); level > 0; level-- {
		var next [2][]subtree
		owners := map[chunk.Addr]int{}
		for i, s := range []*side{&d.from, &d.to} {
			// What is left of the path's own node comes before the nodes that were loaded from the level above.
			for _, f := range s.path {
				if int(f.node.level) == level {
					next[i] = d.appendSubtrees(next[i], f)
				}
			}
			for _, parent := range loaded[i] {
				n, err := source.child(ctx, parent.node, parent.index)
				if err != nil {
					return err
				}
				next[i] = d.appendSubtrees(next[i], frame{node: n})
			}
			for _, s := range next[i] {
				owners[s.addr()]++
			}
		}
		for i := range next {
			next[i] = slices.DeleteFunc(next[i], func(s subtree) bool { return owners[s.addr()] > 1 && !d.exhaustive })
			loaded[i] = next[i][:min(len(next[i]), window)]
			for _, s := range loaded[i] {
				d.ahead.fetched[s.addr()] = true
			}
		}
		if _, err := chunk.Prefetch(ctx, source.Chunks, slices.Concat(loaded[0], loaded[1]), load); err != nil {
			return err
		}
	}
	return nil
}

// height is the level of the root, or zero at the end.
func (s *side) height() int {
	if len(s.path) == 0 {
		return 0
	}
	return int(s.path[0].node.level)
}

// appendSubtrees appends the entries of a frame, from its place on, that may have keys in the Differ's range.
func (d *Differ) appendSubtrees(dst []subtree, f frame) []subtree {
	for ; f.valid(); f.index++ {
		if d.within != nil && f.isPast(d.within) {
			break
		}
		if d.within == nil || d.within(f.node.keys.at(f.index)) >= 0 {
			dst = append(dst, subtree(f))
		}
	}
	return dst
}
