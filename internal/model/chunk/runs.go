package chunk

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
)

// A delta is an S2 block: the length of its chunk, and then literals and copies. The base counts as lying just before
// the chunk, so a copy whose offset reaches back past the chunk's start is a run of the base.

// These are the low bits of S2's tags. A tagShortCopy with an offset of zero repeats the last offset.
const tagLiteral, tagShortCopy, tagCopy = 0, 1, 2

// shortestRun is the least that a repeat can copy.
const shortestRun = 4

// run is length bytes of a chunk from at on, which are in its base, offset bytes before.
type run struct{ at, length, offset int }

// runWriter writes a delta whose chunk and offsets are under 64 KiB. Its first run has its offset spelled out, so that
// Compose does not need the length of the base.
type runWriter struct {
	data, out []byte
	// done is the end of the last run, and offset its offset.
	done, offset int
	// older and newer are memory for Compose.
	older, newer []run
}

// runWriters keeps their memory, which would otherwise be several times that of the deltas.
var runWriters = sync.Pool{New: func() any { return new(runWriter) }}

// newRunWriter returns one that must be released.
func newRunWriter(data []byte) *runWriter {
	w := runWriters.Get().(*runWriter)
	w.data, w.out, w.done, w.offset = data, binary.AppendUvarint(w.out[:0], uint64(len(data))), 0, 0
	return w
}

func (w *runWriter) release() {
	w.data = nil
	runWriters.Put(w)
}

// add writes the bytes since the last run as they are, and then r, which has at least shortestRun bytes.
func (w *runWriter) add(r run) {
	w.addLiteral(w.data[w.done:r.at])
	rest := r.length
	if r.offset != w.offset {
		const longestCopy = 64
		copied := r.length
		if copied > longestCopy {
			copied = longestCopy - shortestRun
		}
		w.out = append(w.out, byte(copied-1)<<2|tagCopy, byte(r.offset), byte(r.offset>>8))
		rest -= copied
	}
	switch n := rest - shortestRun; {
	case rest == 0:
	case n <= 4:
		w.out = append(w.out, byte(n)<<2|tagShortCopy, 0)
	case n < 4+256:
		w.out = append(w.out, 5<<2|tagShortCopy, 0, byte(n-4))
	default:
		w.out = append(w.out, 6<<2|tagShortCopy, 0, byte(n-256), byte((n-256)>>8))
	}
	w.done, w.offset = r.at+r.length, r.offset
}

func (w *runWriter) addLiteral(literal []byte) {
	switch n := len(literal) - 1; {
	case n < 0:
	case n < 60:
		w.out = append(w.out, byte(n)<<2|tagLiteral)
	case n <= math.MaxUint8:
		w.out = append(w.out, 60<<2|tagLiteral, byte(n))
	default:
		w.out = append(w.out, 61<<2|tagLiteral, byte(n), byte(n>>8))
	}
	w.out = append(w.out, literal...)
}

func (w *runWriter) finish() Delta {
	w.addLiteral(w.data[w.done:])
	return slices.Clone(w.out)
}

// appendRuns lists the runs of a delta, and returns the length of its chunk. baseSize is 0 if it is not known. It
// reports false for a delta that needs that, is malformed, or has tags that only a chunk of 64 KiB or more needs.
func (d Delta) appendRuns(runs []run, baseSize int) (_ []run, size int, ok bool) {
	declared, start := binary.Uvarint(d)
	if start <= 0 {
		return nil, 0, false
	}
	for rest, offset := d[start:], baseSize; len(rest) > 0; {
		var padded [4]byte
		copy(padded[:], rest)
		t := readTag(padded)
		if t.size == 0 || t.size > len(rest) {
			return nil, 0, false
		}
		if t.offset != 0 {
			offset = t.offset
		}
		switch last := len(runs) - 1; {
		case !t.isLiteral && offset == 0:
			return nil, 0, false
		case t.isLiteral || offset <= size: // these bytes are not from the base
		case last >= 0 && runs[last].offset == offset && runs[last].at+runs[last].length == size:
			runs[last].length += t.length
		default:
			runs = append(runs, run{size, t.length, offset})
		}
		rest, size = rest[t.size:], size+t.length
	}
	return runs, size, uint64(size) == declared && size <= math.MaxUint16
}

// tag is size bytes of a delta, which stand for length bytes of its chunk. A repeat has no offset.
type tag struct {
	size, length, offset int
	isLiteral            bool
}

// readTag returns the zero tag for one that it does not know.
func readTag(b [4]byte) tag {
	kind, high, next := b[0]&3, int(b[0]>>2), int(binary.LittleEndian.Uint16(b[1:]))
	switch {
	case kind == tagLiteral && high < 60:
		return tag{size: 2 + high, length: 1 + high, isLiteral: true}
	case kind == tagLiteral && high == 60:
		return tag{size: 3 + int(b[1]), length: 1 + int(b[1]), isLiteral: true}
	case kind == tagLiteral && high == 61:
		return tag{size: 4 + next, length: 1 + next, isLiteral: true}
	case kind == tagCopy && next != 0:
		return tag{size: 3, length: 1 + high, offset: next}
	case kind != tagShortCopy:
		return tag{}
	}
	switch offset, code := high>>3<<8|int(b[1]), high&7; {
	case offset != 0 || code <= 4:
		return tag{size: 2, length: shortestRun + code, offset: offset}
	case code == 5:
		return tag{size: 3, length: shortestRun + 4 + int(b[2])}
	case code == 6:
		return tag{size: 4, length: shortestRun + 256 + int(binary.LittleEndian.Uint16(b[2:]))}
	}
	return tag{}
}

// Compose returns data as a delta on the base of first, without reading that base. second must be data as a delta on
// the chunk of first. Compose returns nil if it cannot, as for most deltas that S2's own encoder has made.
func Compose(first, second Delta, data []byte) Delta {
	w := newRunWriter(data)
	defer w.release()
	older, middleSize, ok := first.appendRuns(w.older[:0], 0)
	if !ok {
		return nil
	}
	newer, size, ok := second.appendRuns(w.newer[:0], middleSize)
	if !ok || size != len(data) {
		return nil
	}
	w.older, w.newer = older, newer
	for _, r := range newer {
		// shift is how much later the run lies in the middle chunk than in data.
		shift := middleSize - r.offset
		i, _ := slices.BinarySearchFunc(older, r.at+shift, func(o run, at int) int { return o.at + o.length - 1 - at })
		for _, o := range older[i:] {
			start, end := max(r.at, o.at-shift), min(r.at+r.length, o.at+o.length-shift)
			if start >= end {
				break
			}
			if o.offset-shift > math.MaxUint16 {
				return nil
			} else if end-start >= shortestRun {
				w.add(run{start, end - start, o.offset - shift})
			}
		}
	}
	return w.finish()
}
