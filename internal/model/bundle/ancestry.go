package bundle

import (
	"context"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

// A node that was made here comes with its lineage, and so need not be compared with anything. But a receiver is sure to
// have only what the old target reaches, and the node may have been made from one of the same transaction, or from an
// earlier head. So a lineage is used only once each node in it has been found among the children of the parent's
// sources, or of other chunks that the walk has reached from an old target. journal/the-editor-keeps-its-edits.md and
// journal/what-stalled-the-trunk.md have the measurements.

// mostGenerations bounds the new nodes through which an entry is followed back to an old one.
const mostGenerations = 6

// ancestry has the children of one chunk's sources, from which its own children are mostly made.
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
	// passed are the nodes that were not found. They have no Data, and no Lineage unless they are new.
	passed []chunk.Chunk
	// isComplete is cleared when some entries lead to no node that was found. lacksOwnSource is set if the child was made
	// straight from such a one, which no replay explains.
	isComplete, lacksOwnSource bool

	node chunk.Node
}

func (a *ancestry) list(c Commit, parents []patch.Source) (err error) {
	a.lineageOf, a.parents, a.children, a.firsts, a.lastFound = c.Lineage, a.parents[:0], a.children[:0], a.firsts[:0], 0
	for i := 0; i < len(parents) && err == nil; i++ {
		err = a.add(c.Format, parents[i])
	}
	return err
}

func (a *ancestry) add(format chunk.Format, parent patch.Source) (err error) {
	a.parents, a.firsts = append(a.parents, parent), append(a.firsts, len(a.children))
	a.children, err = format.Children(a.children, parent.Data)
	return err
}

// mostParents bounds the search of an ancestry that is widened.
const mostParents = 4 * patch.MaxSources

// improve gives a child of parent that has been paired the sources that its lineage names, on each side where it does.
func (a *ancestry) improve(ctx context.Context, c Commit, parent, paired *item, level uint8) error {
	traced := *paired
	a.trace(&traced)
	if a.mayLackSources(parent, &traced) {
		if isWider, err := a.widen(ctx, c, parent, paired, level); err != nil {
			return err
		} else if isWider {
			a.trace(&traced)
		}
	}
	// A merge that applied one side's rows as edits does not know that the receiver has those.
	if traced.Lineage != nil && (isMerged(traced) || !isMerged(*paired)) {
		*paired = traced
		return nil
	}
	own, merged := sidesOf(traced)
	pairedOwn, pairedMerged := sidesOf(*paired)
	if len(own) == 0 {
		own = pairedOwn
	}
	if len(merged) == 0 {
		merged = pairedMerged
	}
	paired.Sources = joinSources(own, merged)
	return nil
}

// widen is for a node under a root that is higher or lower than one that it was made from. Pairing goes by depth,
// and so has given the node or its parent sources of the wrong level. The right ones are then the children of the node's,
// or of those above its parent's. A parent that has taken in its neighbour may also lack that as a source. It reports
// whether there is more to search.
func (a *ancestry) widen(ctx context.Context, c Commit, parent, paired *item, level uint8) (bool, error) {
	more, before := slices.Clone(paired.Sources), len(a.parents)
	for _, s := range parent.Sources {
		around, err := c.around(ctx, s)
		if err != nil {
			return false, err
		}
		for _, addr := range around {
			more = append(more, patch.Source{Chunk: chunk.Chunk{Addr: addr}, IsMerged: s.IsMerged})
		}
	}
	for _, s := range more {
		isListed := slices.ContainsFunc(a.parents, func(p patch.Source) bool { return p.Addr.Equal(&s.Addr) })
		if isListed || len(a.parents) >= mostParents {
			continue
		}
		var err error
		// A chunk that is no node may have a root in it.
		if s.Data, err = c.Old.Get(ctx, s.Addr); err == nil && (!c.Format.OpenNode(&a.node, s.Data) || a.node.Level == level+1) {
			err = a.add(c.Format, s)
		}
		if err != nil && !chunk.IsMissing(err) {
			return false, err
		}
	}
	return len(a.parents) > before, nil
}

// around returns the chunk above a source, and the source's neighbours in that.
func (c Commit) around(ctx context.Context, s patch.Source) ([]chunk.Addr, error) {
	if s.Parent.IsZero() {
		return nil, nil
	}
	above, err := c.Old.Get(ctx, s.Parent)
	if chunk.IsMissing(err) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	row, err := c.Format.Children(nil, above)
	end := min(int(s.Place)+2, len(row))
	return append(row[min(max(int(s.Place)-1, 0), end):end], s.Parent), err
}

// appendNew appends an item for each child of parent that its sources lack. It reports false if the lineages do not tell
// enough about one of those.
func (a *ancestry) appendNew(items []item, parent *item, children []chunk.Addr) (_ []item, ok bool) {
	waiting := len(items)
	for i := 0; i < len(children); {
		if place := a.search(&children[i]); place >= 0 {
			shared := chunk.SharedStart(children[i:], a.children[place:])
			i, a.lastFound = i+shared, place+shared
		} else if a.lineageOf(children[i]) == nil {
			return items, false
		} else {
			items, i = append(items, item{Chunk: chunk.Chunk{Addr: children[i]}}), i+1
		}
	}
	for i := waiting; i < len(items); i++ {
		// A merge that applied one side's rows as edits does not know that the receiver has those.
		if a.trace(&items[i]); a.mayLackSources(parent, &items[i]) || isMerged(*parent) && !isMerged(items[i]) && parent.Lineage == nil {
			return items, false
		}
	}
	return items, true
}

// mayLackSources is for the child of parent that was traced last.
func (a *ancestry) mayLackSources(parent, traced *item) bool {
	lacksASide := patch.FirstMerged(traced.Sources) == 0 || isMerged(*parent) && !isMerged(*traced)
	return !a.isComplete && (a.lacksOwnSource || lacksASide)
}

// trace gives an item those of its lineage's sources that are found, and the lineage only if all are. A replay takes
// some entries by way of nodes that the head has since replaced, and then others from the nodes that replaced them.
func (a *ancestry) trace(it *item) {
	it.Sources, it.Lineage = nil, nil
	lineage := a.lineageOf(it.Addr)
	if lineage == nil {
		return
	}
	a.runs, a.places, a.passed, a.isComplete, a.lacksOwnSource = a.runs[:0], a.places[:0], a.passed[:0], true, false
	for _, run := range lineage.Runs {
		if a.follow(run, mostGenerations); len(a.places) > patch.MaxSources {
			a.isComplete = false
			return
		}
	}
	if a.isComplete && slices.Equal(a.runs, lineage.Runs) {
		it.Lineage = lineage
	} else if a.isComplete {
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
	slices.SortStableFunc(it.Sources, bySide)
}

// follow adds a run, or if its source is itself new, the runs that its entries came from.
func (a *ancestry) follow(run chunk.Run, generations int) {
	older, isPassed := a.passedBefore(&run.Source)
	if !isPassed {
		if a.find(&run.Source) {
			a.runs = chunk.AppendRun(a.runs, run)
			return
		}
		older = a.lineageOf(run.Source)
		a.passed = append(a.passed, chunk.Chunk{Addr: run.Source, Lineage: older})
	}
	if older == nil || generations == 0 || len(a.places) > patch.MaxSources {
		a.isComplete, a.lacksOwnSource = false, a.lacksOwnSource || generations == mostGenerations
		return
	}
	// The children may be from any source of an inner node, whichever entries the run has.
	namesAll := older.Level > 0 && !isPassed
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
		a.follow(through, generations-1)
	}
}

func (a *ancestry) passedBefore(addr *chunk.Addr) (_ *chunk.Lineage, isPassed bool) {
	for i := range a.passed {
		if a.passed[i].Addr.Equal(addr) {
			return a.passed[i].Lineage, true
		}
	}
	return nil, false
}

// find reports whether a node is among the children, and if so has it in places.
func (a *ancestry) find(addr *chunk.Addr) bool {
	for _, place := range a.places {
		if a.children[place].Equal(addr) {
			return true
		}
	}
	place := a.search(addr)
	if place >= 0 {
		a.places = append(a.places, place)
	}
	return place >= 0
}

// search returns the place of a node among the children, or -1.
func (a *ancestry) search(addr *chunk.Addr) int {
	for _, among := range [...]span{{a.lastFound, len(a.children)}, {0, a.lastFound}} {
		for place := among.first; place < among.end; place++ {
			if a.children[place].Equal(addr) {
				a.lastFound = place
				return place
			}
		}
	}
	return -1
}
