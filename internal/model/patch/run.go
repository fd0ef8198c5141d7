package patch

import (
	"math"
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
)

// runner follows a script, which may be any bytes.
type runner struct {
	steps, bytes codec.Reader
	links        []int32
	// chunks has the addresses of the links.
	chunks    []chunk.Chunk
	lastPoint point
	// novel is as in a workshop.
	novel int
}

// run makes a chunk from the workshop's sources, in buf if it fits there. The links must be places in chunks.
func (w *workshop) run(buf []byte, s script, chunks []chunk.Chunk) (data []byte, ok bool) {
	return w.runOn(nil, buf, s, chunks)
}

// runOn is run for a caller that may have lined up the sources already, for a node's level.
func (w *workshop) runOn(old *row, buf []byte, s script, chunks []chunk.Chunk) (data []byte, ok bool) {
	r := runner{steps: *codec.NewReader(s.steps), bytes: *codec.NewReader(s.bytes), links: s.links, chunks: chunks}
	clear(w.uses[:])
	w.taken = w.taken[:0]
	switch kind, n := r.step(); {
	case kind == asBytes && n >= len(w.sources):
		data, ok = r.chunk(buf, w.spare, nil)
	case kind == asBytes:
		data, ok = r.chunk(buf, w.spare, w.sources[n])
		w.uses[n] = (len(data) - len(s.bytes) - len(s.links)*chunk.AddrSize) / 8
	case kind == asNode && n <= math.MaxUint8:
		if old == nil || old.level != uint8(n) {
			old = w.lineUp(uint8(n))
		}
		if ok = r.node(w, old); ok {
			data = w.format.EncodeNode(buf, &w.built)
		}
	}
	w.novel = r.novel
	return data, ok && len(r.links) == 0 && r.steps.Close() == nil && r.bytes.Close() == nil
}

func (r *runner) step() (kind, n int) {
	step := r.steps.Uvarint()
	return int(step & 3), int(min(step>>2, math.MaxInt32))
}

// chunk makes a text in spare, since its length is not known, and then moves it to buf. The result is never nil.
func (r *runner) chunk(buf, spare, model []byte) ([]byte, bool) {
	text, ok := r.text(spare, model)
	return append(slices.Grow(buf[:0], max(len(text), 1)), text...), ok
}

func (r *runner) node(w *workshop, old *row) bool {
	built := &w.built
	built.Reset(old.level)
	for cursor, other := 0, 0; r.steps.More(); {
		kind, n := r.step()
		from, place := old.at(cursor)
		ok := true
		switch {
		case kind == skip && n == 0:
			cursor, other = other, cursor
		case kind == skip:
			cursor += n
		case kind == insert:
			model := entryAt(built, built.Len()-1)
			built.Keys.Bytes, ok = r.text(built.Keys.Bytes, model.key)
			ok = ok && r.value(built, model, n)
		case from == nil || kind == keep && n > from.Len()-place:
			return false
		case kind == keep:
			if n == 0 {
				n = from.Len() - place
			}
			w.taken = append(w.taken, taking{from, place, built.Len()})
			built.AddRun(from, place, place+n)
			w.use(from, n)
			cursor += n
		default:
			w.taken = append(w.taken, taking{from, place, built.Len()})
			model := entryAt(from, place)
			built.Keys.Bytes = append(built.Keys.Bytes, model.key...)
			ok = r.value(built, model, n)
			w.use(from, 1)
			cursor++
		}
		if !ok || built.IsOverfull() {
			return false
		}
	}
	return true
}

// value finishes the entry whose key has been appended.
func (r *runner) value(built *chunk.Node, model entry, addrs int) (ok bool) {
	start := len(built.Values.Bytes)
	if built.Values.Bytes, ok = r.text(built.Values.Bytes, model.value); !ok || addrs > r.steps.Len() {
		return false
	}
	built.Keys.End()
	built.Values.End()
	for range addrs {
		built.Addrs.Add(start + int(r.steps.Uvarint()))
	}
	if built.Level > 0 {
		built.Weights = append(built.Weights, model.weight+uint64(unzigzag(r.steps.Uvarint())))
	}
	return true
}

// text appends to out. A reader that has failed gives an end.
func (r *runner) text(out, model []byte) (_ []byte, ok bool) {
	for start, shift := len(out), 0; len(out) <= chunk.MaxSize; {
		switch kind, n := r.step(); {
		case kind == literal:
			out, r.novel = append(out, r.bytes.Take(uint64(n))...), r.novel+n
		case kind == link && n > 0:
			if out, ok = r.point(out, n, model, len(out)-start+shift); !ok {
				return out, false
			}
		case kind == link && len(r.links) > 0:
			out, r.links = append(out, r.chunks[r.links[0]].Addr[:]...), r.links[1:]
		case kind == link || n > len(model):
			return out, false
		case kind == end:
			return append(out, model[len(model)-n:]...), true
		default:
			shift += unzigzag(r.steps.Uvarint())
			from := len(out) - start + shift
			if from < 0 || from > len(model)-n {
				return out, false
			}
			out = append(out, model[from:from+n]...)
		}
	}
	return out, false
}
