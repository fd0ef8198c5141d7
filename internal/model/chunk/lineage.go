package chunk

// Lineage is what the maker of a tree's node knows of where its entries came from. It spares the maker of a patch the
// search. Nobody may change it.
type Lineage struct {
	Level uint8
	// HasChildren is false for a leaf without addresses.
	HasChildren bool
	// Runs are in the order of the node's entries. Any entry that they leave out is new.
	Runs []Run
}

// Run says that Count entries from At on are those of an older node, from From on. One without entries names a node
// whose children gave entries to those of this one.
type Run struct {
	Source          Addr
	From, At, Count uint16
	// IsRevised is set if only the keys are the same.
	IsRevised bool
}

// End is the place after the run's last entry.
func (r *Run) End() int { return int(r.At) + int(r.Count) }

// AppendRun joins a run to the last one, if it goes on from that.
func AppendRun(runs []Run, next Run) []Run {
	if len(runs) == 0 {
		return append(runs, next)
	}
	last := &runs[len(runs)-1]
	switch {
	case !last.Source.Equal(&next.Source):
	case next.Count == 0:
		return runs
	case last.Count == 0:
		*last = next
		return runs
	case last.IsRevised == next.IsRevised && last.End() == int(next.At) && last.From+last.Count == next.From:
		last.Count += next.Count
		return runs
	}
	return append(runs, next)
}
