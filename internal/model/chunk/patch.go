package chunk

import (
	"encoding/binary"
	"math"
	"math/bits"

	"github.com/klauspost/compress/s2"
)

// A chunk that was edited in a few places consists of long runs of its base, each shifted by a few bytes. S2's encoder
// indexes the whole base before it finds them, which is most of its time. patch writes the same format, but follows
// the runs, and indexes a little of the base only if it loses them.

const (
	// A run has at least a word of bytes, if it has another shift than the one before.
	word = 8
	// indexStep is the distance between the words of the base that are indexed. It is odd, as records seldom are.
	indexStep, indexBits = 7, 10
)

// patch returns nil if much of data is new, since S2 would also compress that.
func patch(base, data []byte) Delta {
	if len(base) < s2.MinDictSize || len(base)+len(data) > math.MaxUint16 {
		return nil
	}
	p := patcher{base: base, data: data}
	var buf [512]byte
	w := newRunWriter(buf[:], data)
	const alwaysWorthIt = 400
	limit := max(len(data)/8, alwaysWorthIt)
	for at := 0; at+word <= len(data); {
		if len(w.out)+at-w.done > limit {
			return nil
		}
		shift, length := p.findRun(at, at-w.done > word)
		if length == 0 {
			at++
			continue
		}
		for at > w.done && at+shift > 0 && data[at-1] == base[at+shift-1] {
			at, length = at-1, length+1
		}
		w.add(run{at, length, len(base) - shift})
		at, p.shift = at+length, shift
	}
	return w.finish()
}

type patcher struct {
	base, data []byte
	// shift is how much later in base than in data the last run lies.
	shift   int
	indexed bool
	index   [1 << indexBits]uint16
}

// findRun looks for the bytes of data from at on: where the last run would have gone on, as far from the end of base as
// they are from that of data, and if it is lost then in the index. The length is 0 if they are not found.
func (p *patcher) findRun(at int, lost bool) (shift, length int) {
	if n := p.runLength(at, p.shift); n >= shortestRun {
		shift, length = p.shift, n
	}
	try := func(other int) {
		if other != p.shift {
			if n := p.runLength(at, other); n >= word && n > length+shortestRun {
				shift, length = other, n
			}
		}
	}
	try(len(p.base) - len(p.data))
	if lost && !p.indexed {
		p.indexed = true
		for from := 0; from+word <= len(p.base); from += indexStep {
			*p.slot(p.base[from:]) = uint16(from)
		}
	}
	if p.indexed {
		try(int(*p.slot(p.data[at:])) - at)
	}
	return shift, length
}

func (p *patcher) slot(b []byte) *uint16 {
	const golden = 0x9e3779b97f4a7c15
	return &p.index[binary.LittleEndian.Uint64(b)*golden>>(64-indexBits)]
}

func (p *patcher) runLength(at, shift int) (n int) {
	if at+shift < 0 || at+shift >= len(p.base) || p.data[at] != p.base[at+shift] {
		return 0
	}
	const stride = 256
	a, b := p.data[at:], p.base[at+shift:]
	most := min(len(a), len(b))
	for n+word <= most {
		if differing := binary.LittleEndian.Uint64(a[n:]) ^ binary.LittleEndian.Uint64(b[n:]); differing != 0 {
			return n + bits.TrailingZeros64(differing)/8
		}
		for n += word; n%stride == 4*word && n+stride <= most && string(a[n:n+stride]) == string(b[n:n+stride]); {
			n += stride
		}
	}
	for n < most && a[n] == b[n] {
		n++
	}
	return n
}
