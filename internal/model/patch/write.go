package patch

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// writer writes the script of one item, whose sources the workshop has.
type writer struct {
	script
	*workshop
	// chunks are those of all items, and places finds them. This item's is chunks[own].
	chunks []chunk.Chunk
	places map[chunk.Addr]int32
	own    int32
}

// write runs each script that it writes, and returns only one that gives the chunk's very bytes. So a node that another
// program has laid out in its own way travels as bytes.
func (w *writer) write() (script, error) {
	const usualSteps, usualBytes = 32, 32
	data := w.chunks[w.own].Data
	room := make([]byte, usualSteps+usualBytes)
	empty := script{steps: room[:0:usualSteps], bytes: room[usualSteps:usualSteps]}
	if w.format.OpenNode(&w.wanted, data) {
		w.script = empty
		if w.node(); len(w.steps)+len(w.bytes) <= len(data) && w.gives(data) {
			return w.script, nil
		}
	}
	w.script = empty
	links, err := w.linksIn(data)
	if err != nil {
		return script{}, err
	}
	var model []byte
	best := mostLike(data, w.sources)
	if len(w.sources) > 0 {
		model = w.sources[best]
	}
	w.step(asBytes, best)
	if w.text(model, data, links); !w.gives(data) {
		return script{}, fmt.Errorf("internal error: the script of chunk %s gives other bytes", w.chunks[w.own].Addr)
	}
	return w.script, nil
}

func (w *writer) gives(data []byte) bool {
	made, ok := w.run(w.spare, w.script, w.chunks)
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
func (w *writer) node() {
	wanted := &w.wanted
	w.step(asNode, int(wanted.Level))
	old := w.lineUp(wanted.Level)
	w.keys.reset(old)
	followsOld := false
	for i, cursor := 0, 0; i < wanted.Len(); {
		at, found := w.keys.find(wanted.Keys.At(i), cursor)
		if !found {
			w.entry(insert, i, entryAt(wanted, i-1), followsOld)
			i, followsOld = i+1, false
			continue
		}
		if at != cursor {
			w.step(skip, at-cursor)
		}
		from, place := old.at(at)
		count := wanted.Alike(i, from, place)
		switch count {
		case 0:
			count = 1
			w.entry(replace, i, entryAt(from, place), true)
		case from.Len() - place:
			w.step(keep, 0)
		default:
			w.step(keep, count)
		}
		i, cursor, followsOld = i+count, at+count, true
	}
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
		if item := w.places[chunk.Addr(text[at:])]; item > w.own {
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
	for i, child := range w.children {
		if w.places[child] > w.own {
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
