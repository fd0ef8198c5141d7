package bundle

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

// A node that was made here comes with its lineage, and so need not be compared with anything. But a receiver is sure to
// have only what the old target reaches, and the node may have been made from one of the same transaction, or from an
// earlier head. So a lineage is used only once each node in it has been found among the children of the parent's
// sources. journal/the-editor-keeps-its-edits.md has the measurements.

// mostGenerations bounds the new nodes through which an entry is followed back to an old one.
const mostGenerations = 6

// ancestry has the children of one chunk's sources, which are all that its own children may be made from.
type ancestry struct {
	lineageOf func(chunk.Addr) *chunk.Lineage
	parents   []patch.Source
	children  []chunk.Addr
	// firsts[i] is the place in children of the first of parents[i].
	firsts []int
	// lastFound is where the next search begins.
	lastFound int

	// runs and places are those of the child that is being traced.
	runs   []chunk.Run
	places []int
	// passed are the new nodes through which its entries have been followed. They have no Data.
	passed []chunk.Chunk
}

func (a *ancestry) list(c Commit, parents []patch.Source) (err error) {
	a.lineageOf, a.parents, a.children, a.firsts, a.lastFound = c.Lineage, parents, a.children[:0], a.firsts[:0], 0
	for i := 0; i < len(parents) && err == nil; i++ {
		a.firsts = append(a.firsts, len(a.children))
		a.children, err = c.Format.Children(a.children, parents[i].Data)
	}
	return err
}

// appendNew appends an item for each child of an inner node that is not from one of its sources. It reports false if
// some child cannot be traced.
func (a *ancestry) appendNew(items []item, parent *chunk.Lineage, children []chunk.Addr) (_ []item, ok bool) {
	next := 0
	appendUpTo := func(end int) bool {
		for ; next < end; next++ {
			it := item{Chunk: chunk.Chunk{Addr: children[next]}}
			if !a.trace(&it) {
				return false
			}
			if !slices.ContainsFunc(it.Sources, func(s patch.Source) bool { return s.Addr.Equal(&it.Addr) }) {
				items = append(items, it)
			}
		}
		return true
	}
	for i := range parent.Runs {
		if run := &parent.Runs[i]; run.Count > 0 && !run.IsRevised {
			if !a.keeps(run, children) || !appendUpTo(int(run.At)) {
				return items, false
			}
			next = run.End()
		}
	}
	ok = appendUpTo(len(children))
	return items, ok
}

// keeps checks a run, since nothing under its children is then sent.
func (a *ancestry) keeps(run *chunk.Run, children []chunk.Addr) bool {
	i := slices.IndexFunc(a.parents, func(s patch.Source) bool { return s.Addr.Equal(&run.Source) })
	if i < 0 || run.End() > len(children) {
		return false
	}
	from := min(a.firsts[i]+int(run.From), len(a.children))
	return chunk.SharedStart(children[run.At:run.End()], a.children[from:]) == int(run.Count)
}

// trace gives an item its lineage and the sources of that, or else reports false and leaves it as it is.
func (a *ancestry) trace(it *item) bool {
	lineage := a.lineageOf(it.Addr)
	if lineage == nil {
		return false
	}
	a.runs, a.places, a.passed = a.runs[:0], a.places[:0], a.passed[:0]
	for _, run := range lineage.Runs {
		if !a.follow(run, mostGenerations) {
			return false
		}
	}
	if it.Lineage = lineage; !slices.Equal(a.runs, lineage.Runs) {
		it.Lineage = &chunk.Lineage{Level: lineage.Level, HasChildren: lineage.HasChildren, Runs: slices.Clone(a.runs)}
	}
	slices.Sort(a.places)
	it.Sources = make([]patch.Source, len(a.places))
	for i, place := range a.places {
		parent := len(a.firsts) - 1
		for a.firsts[parent] > place {
			parent--
		}
		it.Sources[i] = patch.Source{
			Chunk:  chunk.Chunk{Addr: a.children[place]},
			Parent: a.parents[parent].Addr, Place: int32(place - a.firsts[parent]), IsMerged: a.parents[parent].IsMerged,
		}
	}
	return true
}

// follow adds a run, or if its source is itself new, the runs that its entries came from.
func (a *ancestry) follow(run chunk.Run, generations int) bool {
	older, isFirstPass := a.passedBefore(&run.Source), false
	if older == nil {
		if a.find(&run.Source) {
			a.runs = chunk.AppendRun(a.runs, run)
			return len(a.places) <= patch.MaxSources
		}
		older, isFirstPass = a.lineageOf(run.Source), true
		a.passed = append(a.passed, chunk.Chunk{Addr: run.Source, Lineage: older})
	}
	if older == nil || generations == 0 {
		return false
	}
	// The children may be from any source of an inner node, whichever entries the run has.
	namesAll := older.Level > 0 && isFirstPass
	for i := range older.Runs {
		part := &older.Runs[i]
		first, end := max(part.At, run.From), min(part.End(), int(run.From)+int(run.Count))
		if int(first) >= end && !namesAll {
			continue
		}
		through := chunk.Run{Source: part.Source}
		if int(first) < end {
			through.From, through.At = part.From+first-part.At, run.At+first-run.From
			through.Count, through.IsRevised = uint16(end)-first, part.IsRevised || run.IsRevised
		}
		if !a.follow(through, generations-1) {
			return false
		}
	}
	return true
}

func (a *ancestry) passedBefore(addr *chunk.Addr) *chunk.Lineage {
	for i := range a.passed {
		if a.passed[i].Addr.Equal(addr) {
			return a.passed[i].Lineage
		}
	}
	return nil
}

// find reports whether a node is among the children, and if so has it in places.
func (a *ancestry) find(addr *chunk.Addr) bool {
	for _, place := range a.places {
		if a.children[place].Equal(addr) {
			return true
		}
	}
	for _, among := range [...]span{{a.lastFound, len(a.children)}, {0, a.lastFound}} {
		for place := among.first; place < among.end; place++ {
			if a.children[place].Equal(addr) {
				a.places, a.lastFound = append(a.places, place), place
				return true
			}
		}
	}
	return false
}
