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
	if w.node(w.lineUp(w.wanted.Level), FirstMerged(sources)); !w.hasUnused() {
		return sources
	}
	sources = w.dropUnused(sources)
	if old := w.lineUp(w.wanted.Level); len(sources) > 0 {
		w.node(old, FirstMerged(sources))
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
func (w *writer) node(old *row, firstMerged int) {
	wanted := &w.wanted
	w.reset()
	clear(w.uses[:])
	w.step(asNode, int(wanted.Level))
	sides := w.divide(old, firstMerged)
	followsOld := false
	for i := 0; i < wanted.Len(); {
		m := w.seek(&sides, i)
		if !m.found {
			w.entry(insert, i, entryAt(wanted, i-1), followsOld)
			i, followsOld = i+1, false
			continue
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

// seek moves the cursor to the old entry with the key of a wanted one, if there is any. It changes sides only if the
// other has more to give.
func (w *writer) seek(sides *strands, i int) match {
	m := sides[0].match(&w.wanted, i)
	if m.alike == 0 {
		if other := sides[1].match(&w.wanted, i); other.alike > 0 || other.found && !m.found {
			m, sides[0], sides[1] = other, sides[1], sides[0]
			w.step(skip, 0)
		}
	}
	if m.found && m.at != sides[0].cursor {
		w.step(skip, m.at-sides[0].cursor)
	}
	return m
}

// entry writes a new or changed one. A value is searched for in its model only if that is old: what new values have in
// common, the compressor finds for less.
func (w *writer) entry(kind, i int, model entry, isOld bool) {
	e, start := entryAt(&w.wanted, i), w.wanted.Values.Offsets.At(i)
	addrs := w.wanted.Addrs.Between(start, start+len(e.value))
	var room [4]linkAt
	links := room[:0]
	if w.wanted.Level > 0 {
		links = w.appendLink(links, e.value, 0)
	}
	for n := range addrs.Len() {
		links = w.appendLink(links, e.value, addrs.At(n)-start)
	}
	w.step(kind, addrs.Len())
	if kind == insert {
		w.textByEnds(model.key, e.key)
	}
	if isOld || len(links) > 0 {
		w.text(model.value, e.value, links)
	} else {
		w.textByEnds(model.value, e.value)
	}
	for n := range addrs.Len() {
		w.number(uint64(addrs.At(n) - start))
	}
	if w.wanted.Level > 0 {
		w.number(zigzag(int(e.weight - model.weight)))
	}
}

// linkAt is where a text has the address of a later item.
type linkAt struct {
	at   int
	item int32
}

func (w *writer) appendLink(links []linkAt, text []byte, at int) []linkAt {
	if at >= 0 && at+chunk.AddrSize <= len(text) {
		if item := w.places.of((*chunk.Addr)(text[at:])); item > w.own {
			return append(links, linkAt{at, item})
		}
	}
	return links
}

// linksIn finds the links of a chunk whose layout is not known, in the order in which they lie.
func (w *writer) linksIn(data []byte) (links []linkAt, err error) {
	if w.children, err = w.format.Children(w.children[:0], data); err != nil {
		return nil, err
	}
	for i := range w.children {
		if w.places.of(&w.children[i]) > w.own {
			links = w.appendLink(links, data, bytes.Index(data, w.children[i][:]))
		}
	}
	slices.SortFunc(links, func(a, b linkAt) int { return a.at - b.at })
	return links, nil
}

func (s *script) text(model, text []byte, links []linkAt) {
	matcher := chunk.Matcher{Base: model, Data: text}
	done, shift := 0, 0
	writeUpTo := func(limit int) {
		for len(model) > 0 {
			match, found := matcher.Next(done, limit)
			if !found {
				break
			}
			match.Length = min(match.Length, limit-match.At)
			s.literal(text[done:match.At])
			s.step(reuse, match.Length)
			s.number(zigzag(match.Shift - shift))
			done, shift = match.At+match.Length, match.Shift
		}
		s.literal(text[done:limit])
	}
	for _, l := range links {
		if l.at >= done {
			writeUpTo(l.at)
			s.step(link, 0)
			s.links, done = append(s.links, l.item), l.at+chunk.AddrSize
		}
	}
	writeUpTo(len(text))
	s.step(end, 0)
}

// textByEnds takes from the model only what it begins and ends with.
func (s *script) textByEnds(model, text []byte) {
	prefix, suffix := chunk.SharedEnds(model, text)
	if prefix > 0 {
		s.step(reuse, prefix)
		s.number(0)
	}
	s.literal(text[prefix : len(text)-suffix])
	s.step(end, suffix)
}

func (s *script) literal(text []byte) {
	if len(text) > 0 {
		s.step(literal, len(text))
		s.bytes = append(s.bytes, text...)
	}
}
