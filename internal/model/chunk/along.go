package chunk

import (
	"encoding/binary"
	"math"

	"github.com/klauspost/compress/s2"
)

// Anchor says that the bytes of a chunk around At probably lie Shift bytes later in its base.
type Anchor struct{ At, Shift int }

// DiffAlong is Diff for a caller that knows where the runs of base have gone, so it searches nothing. The anchors are in
// order of At. It compares all that it takes from base, so a wrong one costs only bytes.
func DiffAlong(base, data []byte, anchors []Anchor) Delta {
	if len(base) < s2.MinDictSize || len(base)+len(data) > math.MaxUint16 {
		return Diff(base, data)
	}
	w := newRunWriter(data)
	defer w.release()
	before := 0
	for _, next := range append(anchors, Anchor{len(data), len(base) - len(data)}) {
		// What lies between two anchors has moved with one of them.
		for at := w.done; at < next.At && at+word <= len(data); {
			shift := before
			if !hasWord(base, at+shift, data[at:]) {
				if shift = next.Shift; !hasWord(base, at+shift, data[at:]) {
					at += word
					continue
				}
			}
			for at > w.done && at+shift > 0 && data[at-1] == base[at+shift-1] {
				at--
			}
			w.add(run{at, CommonPrefix(data[at:], base[at+shift:]), len(base) - shift})
			at = w.done
		}
		before = next.Shift
	}
	return w.finish()
}

// hasWord reports whether base has the first word of data at a place.
func hasWord(base []byte, at int, data []byte) bool {
	return at >= 0 && at+word <= len(base) && binary.LittleEndian.Uint64(base[at:]) == binary.LittleEndian.Uint64(data)
}
