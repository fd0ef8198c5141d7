package chunk

import (
	"bytes"
	"errors"
	"math"
	"sync"

	"github.com/klauspost/compress/s2"
)

// Delta is a chunk as an S2 block that has another chunk, its base, as the dictionary.
type Delta []byte

// Edit says how a chunk was made from another. The zero Edit says nothing, and only NewEdit makes any other.
type Edit struct {
	Base Addr
	// Delta may be nil.
	Delta Delta
	// Unshared has the chunk's children, less most of those that its base has. A node that has the base has those.
	Unshared []Addr
	IsLeaf   bool
}

// childLists is scratch space.
var childLists = sync.Pool{New: func() any { return new([2][]Addr) }}

// NewEdit describes data as an edit of base, and keeps the bytes of neither. It fails if either is malformed.
func NewEdit(format Format, base Chunk, data []byte, delta Delta) (_ Edit, err error) {
	lists := childLists.Get().(*[2][]Addr)
	defer childLists.Put(lists)
	edit := Edit{Base: base.Addr, Delta: delta}
	if lists[0], err = format.Children(lists[0][:0], data); err != nil {
		return Edit{}, err
	}
	if edit.IsLeaf = len(lists[0]) == 0; edit.IsLeaf {
		return edit, nil
	}
	if lists[1], err = format.Children(lists[1][:0], base.Data); err != nil {
		return Edit{}, err
	}
	edit.Unshared = append(edit.Unshared, DropShared(lists[0], lists[1])...)
	return edit, nil
}

// Diff returns data as a delta, or nil if base is too short to be one.
func Diff(base, data []byte) Delta {
	if delta := quickDiff(base, data); delta != nil {
		return delta
	}
	dictionary := s2.MakeDict(base, nil)
	if dictionary == nil {
		return nil
	}
	return dictionary.Encode(nil, data)
}

// quickDiff writes S2's format without S2's encoder, which spends most of its time on indexing the base. It returns nil
// if much of data is new, since S2 would also compress that.
func quickDiff(base, data []byte) Delta {
	if len(base) < s2.MinDictSize || len(base)+len(data) > math.MaxUint16 {
		return nil
	}
	matcher := Matcher{Base: base, Data: data}
	w := newRunWriter(data)
	defer w.release()
	const alwaysWorthIt = 400
	for limit := max(len(data)/8, alwaysWorthIt); ; {
		end := min(len(data), w.done+limit-len(w.out)+word)
		match, found := matcher.Next(w.done, end)
		if !found && end < len(data) {
			return nil
		} else if !found {
			return w.finish()
		}
		w.add(run{match.At, match.Length, len(base) - match.Shift})
	}
}

// Likeness counts how many of a few samples of data are somewhere in base. It costs less than a Diff.
func Likeness(base, data []byte) (found int) {
	const samples, sampleSize = 8, 24
	for i := 0; i < samples && len(data) >= sampleSize; i++ {
		at := (2*i + 1) * (len(data) - sampleSize) / (2 * samples)
		if bytes.Contains(base, data[at:at+sampleSize]) {
			found++
		}
	}
	return found
}

// roomToSpare is what S2 wants after a dictionary.
const roomToSpare = 16

// Unpack is Packed.Unpack for a delta. It copies base unless that has roomToSpare, as unpacked chunks do.
func (d Delta) Unpack(buf, base []byte) ([]byte, error) {
	dictionary := s2.MakeDict(base, nil)
	if dictionary == nil {
		return nil, errors.New("unpack chunk: its base is too short to be one")
	}
	return decode(dictionary.Decode, buf, d)
}
