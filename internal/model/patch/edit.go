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

// edit describes the chunk that a script has just made as an edit of its chief source. It has no delta if half of the
// chunk is new, since no store would keep that.
func (w *workshop) edit(chief chunk.Addr, data []byte) (chunk.Edit, error) {
	base := chunk.Chunk{Addr: chief, Data: w.sources[w.chief()]}
	var delta chunk.Delta
	// Diff also compresses the bytes that are new, which pays only if they are many.
	const fewBytes = 400
	switch {
	case 2*w.novel >= len(data):
	case len(w.taken) > 0 && w.novel <= max(len(data)/8, fewBytes) && w.format.OpenNode(&w.made, data):
		delta = chunk.DiffAlong(base.Data, data, w.anchorsIn(base.Data, data))
	default:
		delta = chunk.Diff(base.Data, data)
	}
	return chunk.NewEdit(w.format, base, data, delta)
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
