package bundle

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

// A merge has no rows that one of its parents lacks. It lands only if a ref reaches the merged commit, so a node that is
// up to date has all which that reaches. Each chunk of a merge therefore has sources on both sides.

// addMergedParents gives each root that is such a merge its second source.
func (c Commit) addMergedParents(ctx context.Context, roots []item) {
	for i := 0; i < len(roots) && !c.Merged.IsZero(); i++ {
		root := &roots[i]
		if root.Addr == c.Merged {
			continue
		}
		data, _ := c.Fresh.Get(ctx, root.Addr) // the walk meets any error again
		if parents := c.Format.Parents(data); len(parents) > 1 && parents[1] == c.Merged {
			root.Sources = append(root.Sources, patch.Source{Chunk: chunk.Chunk{Addr: c.Merged}, IsMerged: true})
		}
	}
}

// isMerged reports whether an item has sources on the second side.
func isMerged(it item) bool { return patch.FirstMerged(it.Sources) < len(it.Sources) }

// bySide puts the sources of the second side last.
func bySide(a, b patch.Source) int {
	switch {
	case a.IsMerged == b.IsMerged:
		return 0
	case a.IsMerged:
		return 1
	}
	return -1
}

// joinSides takes the children of a chunk that are new to each side, and keeps those that are new to both.
func joinSides(own, merged []item) []item {
	sources := make(map[chunk.Addr][]patch.Source, len(merged))
	for _, it := range merged {
		sources[it.Addr] = it.Sources
	}
	joined := own[:0]
	for _, it := range own {
		more, isNew := sources[it.Addr]
		if !isNew {
			continue
		}
		for i := range more {
			more[i].IsMerged = true
		}
		it.Sources = joinSources(it.Sources, more)
		joined = append(joined, it)
	}
	return joined
}

func sidesOf(it item) (own, merged []patch.Source) {
	first := patch.FirstMerged(it.Sources)
	return it.Sources[:first:first], it.Sources[first:]
}

// joinSources shares the places for sources between two sides. It changes both lists.
func joinSources(own, merged []patch.Source) []patch.Source {
	own = keepEnds(own, max(patch.MaxSources/2, patch.MaxSources-len(merged)))
	return append(own, keepEnds(merged, patch.MaxSources-len(own))...)
}

func keepEnds(sources []patch.Source, most int) []patch.Source {
	if len(sources) <= most {
		return sources
	}
	return slices.Delete(sources, most/2, most/2+len(sources)-most)
}
