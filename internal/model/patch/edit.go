package patch

import (
	"slices"
	"unsafe"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// taking says that a script has begun to take entries of a node at place, as the entries from at on.
type taking struct {
	from      *chunk.Node
	place, at int
}

// editPlan is what a script has shown of how a chunk differs from its chief source.
type editPlan struct {
	base chunk.Chunk
	// isWorthADelta is false if half of the chunk is new, since no store would keep that. anchors may be nil.
	isWorthADelta bool
	anchors       []chunk.Anchor
}

// planEdit is for the chunk that a script has just made. The anchors are valid until the next.
func (w *workshop) planEdit(chief chunk.Addr, data []byte) editPlan {
	p := editPlan{base: chunk.Chunk{Addr: chief, Data: w.sources[w.chief()]}, isWorthADelta: 2*w.novel < len(data)}
	// Diff also compresses the bytes that are new, which pays only if they are many.
	const fewBytes = 400
	if p.isWorthADelta && len(w.taken) > 0 && w.novel <= max(len(data)/8, fewBytes) && w.format.OpenNode(&w.made, data) {
		p.anchors = w.anchorsIn(p.base.Data, data)
	}
	return p
}

// edit describes the chunk as an edit of its chief source.
func (p editPlan) edit(format chunk.Format, data []byte) (chunk.Edit, error) {
	var delta chunk.Delta
	if p.anchors != nil {
		delta = chunk.DiffAlong(p.base.Data, data, p.anchors)
	} else if p.isWorthADelta {
		delta = chunk.Diff(p.base.Data, data)
	}
	return chunk.NewEdit(format, p.base, data, delta)
}

// hasInBuffers reports whether the next item may overwrite a source.
func (w *workshop) hasInBuffers(source []byte) bool {
	return len(source) == 0 || slices.ContainsFunc(w.buffers[:], func(buf []byte) bool { return placeIn(buf[:cap(buf)], source) >= 0 })
}

// anchorsIn says where the last script has put the entries of its chief source. w.made must be the node of data.
func (w *workshop) anchorsIn(base, data []byte) []chunk.Anchor {
	old, made := &w.row.nodes[slices.Index(w.row.sourceOf[:], w.chief())], &w.made
	w.anchors = w.anchors[:0]
	add := func(at, inBase int) {
		if n := len(w.anchors); n == 0 || w.anchors[n-1].Shift != inBase-at || at < w.anchors[n-1].At {
			w.anchors = append(w.anchors, chunk.Anchor{At: at, Shift: inBase - at})
		}
	}
	for _, c := range [...]struct{ old, made *chunk.Column }{{&old.Values, &made.Values}, {&old.Keys, &made.Keys}} {
		if offsets := placeIn(data, c.made.Offsets); offsets >= 0 {
			add(offsets, placeIn(base, c.old.Offsets))
		}
		start, oldStart := placeIn(data, c.made.Bytes), placeIn(base, c.old.Bytes)
		for _, t := range w.taken {
			if t.from == old {
				add(start+c.made.Offsets.At(t.at), oldStart+c.old.Offsets.At(t.place))
			}
		}
	}
	slices.SortStableFunc(w.anchors, func(a, b chunk.Anchor) int { return a.At - b.At })
	w.anchors = slices.Grow(w.anchors, 1)
	return w.anchors
}

// placeIn returns where a part of some memory begins, or -1 if it is no part of that.
func placeIn(whole, part []byte) int {
	at := uintptr(unsafe.Pointer(unsafe.SliceData(part))) - uintptr(unsafe.Pointer(unsafe.SliceData(whole)))
	if at >= uintptr(len(whole)) {
		return -1
	}
	return int(at)
}
