package edits

import "sync"

// run is a sorted batch among the pending edits of a Map. Many edits are put together and sorted only when they are first
// read. That is mostly by a build ahead, so their statement is answered meanwhile. It is safe for concurrent use.
type run struct {
	// count and size may include edits that later ones of the run override.
	count, size int

	// Until once is done, sorted has the first edits in any order, and loans have the others.
	once   sync.Once
	sorted batch
	loans  []batch
}

// worthPuttingOff is the edits from which it pays to leave their sorting to another core.
const worthPuttingOff = 64

// newRun takes the memory of some edits and of those that follow them. There must be at least one.
func newRun(first batch, loans ...batch) *run {
	r := &run{count: len(first.entries), size: first.size(), sorted: first, loans: loans}
	for i := range loans {
		r.count, r.size = r.count+len(loans[i].entries), r.size+loans[i].usedSize()
	}
	if r.count < worthPuttingOff {
		edits := r.edits()
		r.count, r.size = len(edits.entries), edits.size()
	}
	return r
}

func (r *run) edits() *batch {
	r.once.Do(func() {
		if b := &r.sorted; len(r.loans) > 0 {
			b.entries = withRoom(b.entries, r.count-len(b.entries))
			b.data = withRoom(b.data, r.size-r.count*entrySize-len(b.data))
			for i := range r.loans {
				for _, e := range r.loans[i].entries {
					b.add(r.loans[i].sortKey(e), r.loans[i].edit(e))
				}
			}
			r.loans = nil
		}
		r.sorted.sort()
	})
	return &r.sorted
}
