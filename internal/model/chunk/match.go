package chunk

import (
	"encoding/binary"
	"math/bits"
)

const (
	// A match has at least a word of bytes, if it has another shift than the one before.
	word = 8
	// indexStep is the distance between the words of the base that are indexed. It is odd, as records seldom are.
	indexStep, indexBits = 7, 10
	// The search takes longer strides for each patience bytes that it has not found.
	patience = 256
)

// Match is Length bytes of a chunk from At on, which lie Shift bytes later in its base.
type Match struct{ At, Length, Shift int }

// Matcher finds what Data has from Base. Bytes that were edited in a few places consist of long runs of their base,
// each shifted a little. So it follows the runs, and indexes a part of the base only if it loses them.
type Matcher struct {
	Base, Data []byte
	// shift is that of the last match.
	shift   int
	indexed bool
	index   [1 << indexBits]uint16
}

// Next returns the first match whose first word lies in Data[from:end]. It may go on past end.
func (m *Matcher) Next(from, end int) (_ Match, found bool) {
	// A long base is slow to index, and most gaps in its runs are only an address long.
	lostAfter := min(max(word, len(m.Base)/64), 2*AddrSize)
	for at := from; at+word <= end; at += 1 + (at-from)/patience*indexStep {
		shift, length := m.find(at, at-from > lostAfter)
		if length == 0 {
			continue
		}
		for at > from && at+shift > 0 && m.Data[at-1] == m.Base[at+shift-1] {
			at, length = at-1, length+1
		}
		m.shift = shift
		return Match{at, length, shift}, true
	}
	return Match{}, false
}

// find looks for the bytes of Data from at on: where the last match would have gone on, as far from the end of Base as
// they are from that of Data, and if it is lost then in the index. The length is 0 if they are not found.
func (m *Matcher) find(at int, lost bool) (shift, length int) {
	if n := m.length(at, m.shift); n >= shortestRun {
		shift, length = m.shift, n
	}
	try := func(other int) {
		if other != m.shift {
			if n := m.length(at, other); n >= word && n > length+shortestRun {
				shift, length = other, n
			}
		}
	}
	try(len(m.Base) - len(m.Data))
	if lost && !m.indexed {
		m.indexed = true
		for from := 0; from+word <= len(m.Base); from += indexStep {
			*m.slot(m.Base[from:]) = uint16(from)
		}
	}
	if m.indexed {
		try(int(*m.slot(m.Data[at:])) - at)
	}
	return shift, length
}

func (m *Matcher) slot(b []byte) *uint16 {
	const golden = 0x9e3779b97f4a7c15
	return &m.index[binary.LittleEndian.Uint64(b)*golden>>(64-indexBits)]
}

func (m *Matcher) length(at, shift int) int {
	from := at + shift
	if from < 0 || from+shortestRun > len(m.Base) || [shortestRun]byte(m.Data[at:]) != [shortestRun]byte(m.Base[from:]) {
		return 0
	}
	return CommonPrefix(m.Data[at:], m.Base[from:])
}

// SharedEnds counts the bytes that a and b have in common at their starts, and then at their ends.
func SharedEnds(a, b []byte) (prefix, suffix int) {
	prefix = CommonPrefix(a, b)
	for prefix+suffix < min(len(a), len(b)) && a[len(a)-1-suffix] == b[len(b)-1-suffix] {
		suffix++
	}
	return prefix, suffix
}

// CommonPrefix counts the bytes that a and b have in common at their starts.
func CommonPrefix(a, b []byte) (n int) {
	const stride = 256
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
