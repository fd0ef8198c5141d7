package bundle

import (
	"bytes"

	"github.com/zeebo/xxh3"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/patch"
)

// childPairs lines up the children of a chunk with those of the chunks that it replaces.
type childPairs struct {
	before, after []chunk.Addr
	// keysBefore[i] is the key of before[i]. Both lists of keys may end early.
	keysBefore, keysAfter [][]byte
	// parents are the chunks whose children are in before.
	parents []oldParent
	places  childPlaces
	// ancestry does the same for the children whose lineages are known.
	ancestry ancestry
}

type oldParent struct {
	addr chunk.Addr
	// first is the place in before of its first child.
	first int
}

// appendPaired appends an item for each child of parent that its sources lack. after must have those children.
func (p *childPairs) appendPaired(items []item, format chunk.Format, parent *item) ([]item, error) {
	firstMerged, waiting := patch.FirstMerged(parent.Sources), len(items)
	if err := p.list(format, parent.Sources[:firstMerged], parent.Data); err != nil {
		return nil, err
	}
	items = p.appendNew(items)
	if merged := parent.Sources[firstMerged:]; len(merged) > 0 {
		if err := p.list(format, merged, parent.Data); err != nil {
			return nil, err
		}
		items = append(items[:waiting], joinSides(items[waiting:], p.appendNew(nil))...)
	}
	return items, nil
}

// list reads the rest of what is lined up, once after has the children of data.
func (p *childPairs) list(format chunk.Format, replaced []patch.Source, data []byte) (err error) {
	p.before, p.keysBefore, p.keysAfter = p.before[:0], p.keysBefore[:0], p.keysAfter[:0]
	p.parents = p.parents[:0]
	for _, old := range replaced {
		p.parents = append(p.parents, oldParent{old.Addr, len(p.before)})
		p.keysBefore = append(p.keysBefore, make([][]byte, len(p.before)-len(p.keysBefore))...)
		if p.before, err = format.Children(p.before, old.Data); err != nil {
			return err
		}
		if len(replaced) == 1 && p.differInOnePlace() {
			return nil
		}
		p.keysBefore = format.Keys(p.keysBefore, old.Data)
	}
	if len(p.keysBefore) > 0 {
		p.keysAfter = format.Keys(p.keysAfter, data)
	}
	return nil
}

// differInOnePlace is true for most nodes of a small commit, whose keys then need not be read.
func (p *childPairs) differInOnePlace() bool {
	same := min(chunk.SharedStart(p.before, p.after), len(p.after)-1)
	return len(p.before) == len(p.after) && same+1+chunk.SharedStart(p.before[same+1:], p.after[same+1:]) == len(p.after)
}

// appendNew appends an item for each child that is new. The anchors are the children that both lists have, and those
// that have the same key in both. What lies between two anchors in one list replaces what lies there in the other.
func (p *childPairs) appendNew(items []item) []item {
	p.places.reset()
	next, unpaired := 0, 0
	for i := 0; i < len(p.after); i++ {
		addr := p.after[i]
		if unpaired == i && next < len(p.before) && p.before[next].Equal(&addr) {
			shared := chunk.SharedStart(p.before[next:], p.after[i:])
			next, unpaired, i = next+shared, i+shared, i+shared-1
			continue
		}
		place, found := p.find(i, next)
		switch {
		case !found || place < next:
			continue
		case p.before[place] == addr:
			items = p.appendStretch(items, span{next, place}, span{unpaired, i})
		default:
			items = p.appendStretch(items, span{next, place + 1}, span{unpaired, i + 1})
		}
		next, unpaired = place+1, i+1
	}
	return p.appendStretch(items, span{next, len(p.before)}, span{unpaired, len(p.after)})
}

// span is the places from first up to end.
type span struct{ first, end int }

func (s span) len() int { return s.end - s.first }

// childPlaces finds an old child by its address or its key. It is filled when it is first needed.
type childPlaces struct {
	byAddr map[chunk.Addr]int
	// byKey goes by hashes, since a wrong source costs only bytes.
	byKey map[uint64]int
}

func (c *childPlaces) reset() {
	clear(c.byAddr)
	clear(c.byKey)
}

func (c *childPlaces) fill(children []chunk.Addr, keys [][]byte) {
	if c.byAddr == nil {
		c.byAddr, c.byKey = make(map[chunk.Addr]int, len(children)), make(map[uint64]int, len(keys))
	}
	for place, addr := range children {
		c.byAddr[addr] = place
		if key := keyAt(keys, place); key != nil {
			c.byKey[xxh3.Hash(key)] = place
		}
	}
}

// find returns the place of the old child that has the address or else the key of after[i]. It is likely to be next.
func (p *childPairs) find(i, next int) (place int, found bool) {
	addr, key := p.after[i], keyAt(p.keysAfter, i)
	if place, found = p.findNearby(i, next); found {
		return place, true
	}
	if next == len(p.before) && next == i {
		return 0, false // the list has grown at its end
	}
	for later := i + 1; later < min(i+nearby, len(p.after)); later++ {
		if _, found := p.findNearby(later, next); found {
			return 0, false // it lies between two anchors, whatever its key
		}
	}
	if len(p.places.byAddr) == 0 {
		p.places.fill(p.before, p.keysBefore)
	}
	if place, found = p.places.byAddr[addr]; !found && key != nil {
		place, found = p.places.byKey[xxh3.Hash(key)]
	}
	return place, found
}

// nearby is more nodes than a split or a join mostly moves the boundaries of.
const nearby = 6

func (p *childPairs) findNearby(i, next int) (place int, found bool) {
	key := keyAt(p.keysAfter, i)
	for place = next; place < min(next+nearby, len(p.before)); place++ {
		if p.before[place].Equal(&p.after[i]) || key != nil && bytes.Equal(key, keyAt(p.keysBefore, place)) {
			return place, true
		}
	}
	return 0, false
}

func keyAt(keys [][]byte, i int) []byte {
	if i < len(keys) {
		return keys[i]
	}
	return nil
}

// appendStretch appends the new children between two anchors, with sources among the ones that are gone. A child that
// has only moved is left out.
func (p *childPairs) appendStretch(items []item, gone, added span) []item {
	for i := added.first; i < added.end; i++ {
		if _, moved := p.places.byAddr[p.after[i]]; moved {
			continue
		}
		it := item{Chunk: chunk.Chunk{Addr: p.after[i]}}
		near := p.near(i, gone, added)
		it.Sources = make([]patch.Source, 0, min(max(near.len(), 0), patch.MaxSources))
		for place := near.first; place < near.end; place++ {
			// What is left of a range that was deleted comes from its two ends.
			if place < near.first+patch.MaxSources/2 || place >= near.end-patch.MaxSources/2 {
				it.Sources = append(it.Sources, p.source(place))
			}
		}
		items = append(items, it)
	}
	return items
}

// near returns the old children that after[i] may have its content from. Where the nodes of a tree were split or joined,
// those lie around the places that are as far from the stretch's start, and from its end. A child without a key has one
// source at most.
func (p *childPairs) near(i int, gone, added span) span {
	fromStart, fromEnd := gone.first+i-added.first, gone.end+i-added.end
	if keyAt(p.keysAfter, i) == nil {
		if fromStart > gone.end || gone.len() == 0 {
			return span{}
		}
		return span{min(fromStart, gone.end-1), min(fromStart+1, gone.end)}
	}
	// A parent that was itself split has left to its neighbours what lies before its first anchor, and after its last.
	if isFirst, isLast := added.first == 0, added.end == len(p.after); isFirst && !isLast && gone.len() > patch.MaxSources {
		fromStart = fromEnd
	} else if isLast && !isFirst && gone.len() > patch.MaxSources {
		fromEnd = fromStart
	}
	const reach = 2
	return span{max(min(fromStart, fromEnd)-reach, gone.first), min(max(fromStart, fromEnd)+reach+1, gone.end)}
}

func (p *childPairs) source(place int) patch.Source {
	source := patch.Source{Chunk: chunk.Chunk{Addr: p.before[place]}}
	for _, parent := range p.parents {
		if parent.first <= place {
			source.Parent, source.Place = parent.addr, int32(place-parent.first)
		}
	}
	return source
}

// Replacement is a chunk, and the one that probably took its place.
type Replacement struct{ Old, New chunk.Addr }

// replacement is for an item that has sources.
func replacement(it item) Replacement {
	return Replacement{Old: it.Sources[(len(it.Sources)-1)/2].Addr, New: it.Addr}
}

// Replacements lines up the children of two versions of a chunk by their places alone.
func Replacements(before, after []chunk.Addr) (replaced []Replacement) {
	for _, it := range (&childPairs{before: before, after: after}).appendNew(nil) {
		if len(it.Sources) > 0 {
			replaced = append(replaced, replacement(it))
		}
	}
	return replaced
}
