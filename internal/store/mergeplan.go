package store

import (
	"math"
	"slices"

	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/refs"
	"github.com/relaychain/relaychain/internal/store/sorted"
)

// tierRatio is how many times smaller a merge must be than each one under way. So there is at most one merge for each
// tier of size, and one that must wait does so only for merges that are not much longer than itself.
const tierRatio = 4

// mergePlanner chooses the runs of the next merge. It does no I/O.
type mergePlanner struct {
	saved      *catalog
	running    []*merge
	lastInPass *index.Run
}

// due returns a merge that is worth its cost and may begin now, or nil.
func (p mergePlanner) due() *merge {
	most, takenIndex := uint64(math.MaxUint64), []*index.Run(nil)
	var takenRefs []*refs.Run
	for _, other := range p.running {
		most = min(most, other.size()/tierRatio)
		takenIndex, takenRefs = append(takenIndex, other.index...), append(takenRefs, other.refs...)
	}
	if runs := crowdedTail(p.saved.Refs, takenRefs, most, refsIn); len(runs) > 0 {
		return &merge{refs: runs}
	}
	// The runs of a pass that is under way are left alone, and young runs are never merged with old ones.
	saved, free := p.saved, slices.Index(p.saved.Index, p.lastInPass)+1
	young, old := saved.Index[max(saved.Old, free):], saved.Index[min(max(saved.Shared, free), saved.Old):saved.Old]
	for _, generation := range [][]*index.Run{young, old} {
		if runs := crowdedTail(generation, takenIndex, most, chunksIn); len(runs) > 0 {
			return &merge{index: runs}
		}
	}
	for _, run := range saved.Index[free:] {
		if run.Degraded() && run.Count <= most && !slices.Contains(takenIndex, run) {
			return &merge{index: []*index.Run{run}}
		}
	}
	return nil
}

// allRefs returns nil if the refs are in one run already, with no record of a deletion. No merge may be under way.
func (p mergePlanner) allRefs() *merge {
	runs := p.saved.Refs
	if len(runs) == 0 || len(runs) == 1 && runs[0].Count == p.saved.RefCount {
		return nil
	}
	return &merge{refs: runs}
}

// crowdedTail is sorted.Crowded among the newest runs that are not taken, and together have at most so many items.
func crowdedTail[R comparable](runs, taken []R, most uint64, size func(R) uint64) []R {
	start := len(runs)
	for start > 0 && size(runs[start-1]) <= most && !slices.Contains(taken, runs[start-1]) {
		start--
		most -= size(runs[start])
	}
	return sorted.Crowded(runs[start:], size)
}

func refsIn(run *refs.Run) uint64    { return run.Count }
func chunksIn(run *index.Run) uint64 { return run.Count }
