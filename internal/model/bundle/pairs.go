package bundle

import (
	"bytes"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// childPairs lines up the children of a chunk with those of the chunks that it replaces.
type childPairs struct {
	before, after []chunk.Addr
	// keysBefore[i] is the key of before[i]. Both lists of keys may end early.
	keysBefore, keysAfter [][]byte
	// unpaired is scratch space.
	unpaired []chunk.Addr
}

// list reads the rest of what is lined up, once after has the children of data.
func (p *childPairs) list(format chunk.Format, replaced []chunk.Chunk, data []byte) (err error) {
	p.before, p.keysBefore, p.keysAfter = p.before[:0], p.keysBefore[:0], p.keysAfter[:0]
	for _, old := range replaced {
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
	same := 0
	for same < min(len(p.before), len(p.after))-1 && p.before[same].Equal(&p.after[same]) {
		same++
	}
	return len(p.before) == len(p.after) && slices.Equal(p.before[same+1:], p.after[same+1:])
}

// appendNew appends an item for each child that is new. The anchors are the children that both lists have, and those
// that have the same key in both. What lies between two anchors in one list replaces what lies there in the other.
func (p *childPairs) appendNew(items []item) []item {
	var places childPlaces
	next, unpaired := 0, p.unpaired[:0]
	for i, addr := range p.after {
		if len(unpaired) == 0 && next < len(p.before) && p.before[next].Equal(&addr) {
			next++
			continue
		}
		place, found := p.find(i, next, &places)
		switch {
		case found && p.before[place] == addr && place < next:
		case found && p.before[place] == addr:
			items = p.appendStretch(items, p.before[next:place], unpaired, false)
			next, unpaired = place+1, unpaired[:0]
		case found && place >= next:
			items = p.appendStretch(items, p.before[next:place+1], append(unpaired, addr), true)
			next, unpaired = place+1, unpaired[:0]
		default:
			unpaired = append(unpaired, addr)
		}
	}
	p.unpaired = unpaired
	return p.appendStretch(items, p.before[next:], unpaired, false)
}

// childPlaces finds an old child by its address or its key. It is filled when it is first needed.
type childPlaces struct {
	byAddr map[chunk.Addr]int
	byKey  map[string]int
}

// find returns the place of the old child that has the address or else the key of after[i]. It is likely to be next.
func (p *childPairs) find(i, next int, places *childPlaces) (place int, found bool) {
	addr, key := p.after[i], keyAt(p.keysAfter, i)
	switch {
	case next < len(p.before) && (p.before[next] == addr || key != nil && bytes.Equal(key, keyAt(p.keysBefore, next))):
		return next, true
	case next+1 < len(p.before) && p.before[next+1] == addr:
		return next + 1, true
	case next+1 < len(p.before) && i+1 < len(p.after) && p.before[next+1] == p.after[i+1]:
		return 0, false // it stands in for the next, whatever its key
	}
	if places.byAddr == nil {
		places.byAddr, places.byKey = make(map[chunk.Addr]int, len(p.before)), make(map[string]int, len(p.keysBefore))
		for place, addr := range p.before {
			places.byAddr[addr] = place
			if key := keyAt(p.keysBefore, place); key != nil {
				places.byKey[string(key)] = place
			}
		}
	}
	if place, found = places.byAddr[addr]; !found && key != nil {
		place, found = places.byKey[string(key)]
	}
	return place, found
}

func keyAt(keys [][]byte, i int) []byte {
	if i < len(keys) {
		return keys[i]
	}
	return nil
}

// appendStretch pairs the new children between two anchors with the ones that are gone, in order. If the last of each
// have the same key, the later half is paired from there. One extra child may share a base, as when a node was split.
func (p *childPairs) appendStretch(items []item, gone, added []chunk.Addr, endsAlike bool) []item {
	var near []chunk.Addr
	if len(gone) > 1 && len(added) > 0 && len(p.keysAfter) > 0 {
		near = slices.Clone(gone)
	}
	for i, addr := range added {
		place := i
		if endsAlike && i >= len(added)/2 {
			place += len(gone) - len(added)
		}
		it := item{Chunk: chunk.Chunk{Addr: addr}}
		if len(gone) > 0 && -1 <= place && place <= len(gone) {
			place = min(max(place, 0), len(gone)-1)
			it.base.Addr = gone[place]
			if near != nil {
				it.near = near[max(place-1, 0):min(place+2, len(near))]
			}
		}
		items = append(items, it)
	}
	return items
}

// Replacement is a chunk, and the one that probably took its place.
type Replacement struct{ Old, New chunk.Addr }

// Replacements lines up the children of two versions of a chunk by their places alone.
func Replacements(before, after []chunk.Addr) (replaced []Replacement) {
	for _, it := range (&childPairs{before: before, after: after}).appendNew(nil) {
		if !it.base.Addr.IsZero() {
			replaced = append(replaced, Replacement{Old: it.base.Addr, New: it.Addr})
		}
	}
	return replaced
}
