package patch

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// writer writes the script of one item, whose sources the workshop has.
type writer struct {
	*script
	*workshop
	// chunks are those of all items, and places finds them. This item's is chunks[own].
	chunks []chunk.Chunk
	places *itemPlaces
	own    int32
	// lineage may be nil.
	lineage *chunk.Lineage
	points  pointWriter
}

// write runs each script that it writes, and returns only one that gives the chunk's very bytes. So a node that another
// program has laid out in its own way travels as bytes. It also returns the sources that the script needs.
func (w *writer) write(sources []Source) (_ script, used []Source, err error) {
	data := w.chunks[w.own].Data
	if w.format.OpenNode(&w.wanted, data) {
		all := append(make([][]byte, 0, MaxSources), w.sources...)
		if used = w.asNode(sources); len(w.steps)+len(w.bytes) <= len(data) && w.gives(data, &w.row) {
			return w.clone(), used, nil
		}
		w.sources = append(w.sources[:0], all...)
	}
	if err = w.asBytes(data); err == nil && w.hasUnused() {
		sources = w.dropUnused(sources)
		err = w.asBytes(data)
	}
	return w.clone(), sources, err
}

// asNode returns the sources that are left. A script that uses none is the same without them.
func (w *writer) asNode(sources []Source) []Source {
	if w.node(w.lineUp(w.wanted.Level), sources); !w.hasUnused() {
		return sources
	}
	sources = w.dropUnused(sources)
	if old := w.lineUp(w.wanted.Level); len(sources) > 0 {
		w.node(old, sources)
	}
	return sources
}

func (w *writer) asBytes(data []byte) error {
	w.reset()
	links, err := w.linksIn(data)
	if err != nil {
		return err
	}
	var model []byte
	best := mostLike(data, w.sources)
	if len(w.sources) > 0 {
		model = w.sources[best]
	}
	w.step(asBytes, best)
	if w.text(model, data, links); !w.gives(data, nil) {
		return fmt.Errorf("internal error: the script of chunk %s gives other bytes", w.chunks[w.own].Addr)
	}
	return nil
}

func (w *writer) gives(data []byte, old *row) bool {
	made, ok := w.runOn(old, w.spare, *w.script, w.chunks)
	return ok && bytes.Equal(made, data)
}

// mostLike returns 0 if there are no candidates.
func mostLike(data []byte, candidates [][]byte) (best int) {
	for i, most := 0, 0; i < len(candidates) && len(candidates) > 1; i++ {
		if likeness := chunk.Likeness(candidates[i], data); likeness > most {
			best, most = i, likeness
		}
	}
	return best
}

// node compares keys only for equality, so it needs to know nothing of their order.
func (w *writer) node(old *row, sources []Source) {
	wanted := &w.wanted
	w.reset()
	w.points = pointWriter{}
	clear(w.uses[:])
	w.step(asNode, int(wanted.Level))
	sides, known := w.divide(old, FirstMerged(sources)), heritage{row: old, sources: sources}
	if w.lineage != nil {
		known.runs = w.lineage.Runs
	}
	followsOld := false
	for i := 0; i < wanted.Len(); {
		var m match
		if w.lineage != nil {
			m = w.recall(&known, &sides, i)
		} else {
			m = w.seek(&sides, i)
		}
		if !m.found {
			w.entry(insert, i, entryAt(wanted, i-1), followsOld)
			i, followsOld = i+1, false
			continue
		}
		if m.at != sides[0].cursor {
			w.step(skip, m.at-sides[0].cursor)
		}
		from, place := old.at(m.at)
		switch m.alike {
		case 0:
			w.entry(replace, i, entryAt(from, place), true)
		case from.Len() - place:
			w.step(keep, 0)
		default:
			w.step(keep, m.alike)
		}
		count := max(m.alike, 1)
		w.use(from, count)
		i, sides[0].cursor, followsOld = i+count, m.at+count, true
	}
}

// seek finds the old entry with the key of a wanted one, if there is any. It changes sides only if the other has more
// to give.
func (w *writer) seek(sides *strands, i int) match {
	m := sides[0].match(&w.wanted, i)
	if m.alike == 0 {
		if other := sides[1].match(&w.wanted, i); other.alike > 0 || other.found && !m.found {
			m = other
			w.changeSides(sides)
		}
	}
	return m
}

func (w *writer) changeSides(sides *strands) {
	sides[0], sides[1] = sides[1], sides[0]
	w.step(skip, 0)
}

// entry writes a new or changed one. A value is searched for in its model only if that is old: what new values have in
// common, the compressor finds for less.
func (w *writer) entry(kind, i int, model entry, isOld bool) {
	e, start := entryAt(&w.wanted, i), w.wanted.Values.Offsets.At(i)
	addrs := w.wanted.Addrs.Between(start, start+len(e.value))
	w.step(kind, addrs.Len())
	if kind == insert {
		w.spots = w.points.findInKey(w.spots[:0], e.key)
		w.textByEnds(model.key, e.key, w.spots)
	}
	w.spots = w.spots[:0]
	if w.wanted.Level > 0 {
		w.spots = w.appendLink(w.spots, e.value, 0)
	}
	for n := range addrs.Len() {
		w.spots = w.appendLink(w.spots, e.value, addrs.At(n)-start)
	}
	links := len(w.spots)
	if w.wanted.Level == 0 && len(e.value) >= pointSize {
		prefix, suffix := chunk.SharedEnds(model.value, e.value)
		if w.spots = w.points.findInValue(w.spots, model.value, e.value, prefix, len(e.value)-suffix); links > 0 {
			sortSpots(w.spots)
		}
	}
	if isOld || links > 0 {
		w.text(model.value, e.value, w.spots)
	} else {
		w.textByEnds(model.value, e.value, w.spots)
	}
	for n := range addrs.Len() {
		w.number(uint64(addrs.At(n) - start))
	}
	if w.wanted.Level > 0 {
		w.number(zigzag(int(e.weight - model.weight)))
	}
}

// spot is a part of a text that a link step gives: the address of a later item, or else a point.
type spot struct {
	at, size int
	item     int32
	point    point
	form     pointForm
}

func sortSpots(spots []spot) { slices.SortFunc(spots, func(a, b spot) int { return a.at - b.at }) }

func (w *writer) appendLink(links []spot, text []byte, at int) []spot {
	if at >= 0 && at+chunk.AddrSize <= len(text) {
		if item := w.places.of((*chunk.Addr)(text[at:])); item > w.own {
			return append(links, spot{at: at, size: chunk.AddrSize, item: item})
		}
	}
	return links
}

// linksIn finds the links of a chunk whose layout is not known, in the order in which they lie.
func (w *writer) linksIn(data []byte) (links []spot, err error) {
	if w.children, err = w.format.Children(w.children[:0], data); err != nil {
		return nil, err
	}
	for i := range w.children {
		if w.places.of(&w.children[i]) > w.own {
			links = w.appendLink(links, data, bytes.Index(data, w.children[i][:]))
		}
	}
	sortSpots(links)
	return links, nil
}

// fill writes the step of a spot, which lies shift bytes later in the model. It returns where the spot ends.
func (w *writer) fill(s spot, model []byte, shift int) int {
	if s.size == pointSize {
		w.points.write(w.script, s, model, s.at+shift)
	} else {
		w.step(link, 0)
		w.links = append(w.links, s.item)
	}
	return s.at + s.size
}

func (w *writer) text(model, text []byte, spots []spot) {
	matcher := chunk.Matcher{Base: model, Data: text}
	done, shift := 0, 0
	writeUpTo := func(limit int) {
		for len(model) > 0 {
			match, found := matcher.Next(done, limit)
			if !found {
				break
			}
			match.Length = min(match.Length, limit-match.At)
			w.literal(text[done:match.At])
			w.step(reuse, match.Length)
			w.number(zigzag(match.Shift - shift))
			done, shift = match.At+match.Length, match.Shift
		}
		w.literal(text[done:limit])
	}
	for _, s := range spots {
		if s.at >= done {
			writeUpTo(s.at)
			done = w.fill(s, model, shift)
		}
	}
	writeUpTo(len(text))
	w.step(end, 0)
}

// textByEnds takes from the model only what it begins and ends with. The spots must not overlap.
func (w *writer) textByEnds(model, text []byte, spots []spot) {
	done, suffix := chunk.SharedEnds(model, text)
	if len(spots) > 0 {
		last := &spots[len(spots)-1]
		done, suffix = min(done, spots[0].at), min(suffix, len(text)-last.at-last.size)
	}
	if done > 0 {
		w.step(reuse, done)
		w.number(0)
	}
	for _, s := range spots {
		w.literal(text[done:s.at])
		done = w.fill(s, model, 0)
	}
	w.literal(text[done : len(text)-suffix])
	w.step(end, suffix)
}

func (s *script) literal(text []byte) {
	if len(text) > 0 {
		s.step(literal, len(text))
		s.bytes = append(s.bytes, text...)
	}
}
