package chunk

import (
	"encoding/binary"
	"sort"
)

// Offsets is a rising list of little-endian uint16s. A node has hundreds, so its loops take four at a time.
type Offsets []byte

// inEachLane has a one in each of the four offsets of a word, and laneTops their top bits.
const inEachLane, laneTops uint64 = 0x0001_0001_0001_0001, 0x8000_8000_8000_8000

// Len counts the offsets.
func (o Offsets) Len() int { return len(o) / 2 }

// At returns offset i.
func (o Offsets) At(i int) int { return int(binary.LittleEndian.Uint16(o[2*i:])) }

// Add appends an offset.
func (o *Offsets) Add(offset int) { *o = binary.LittleEndian.AppendUint16(*o, uint16(offset)) }

// Between returns the offsets from low on and below high.
func (o Offsets) Between(low, high int) Offsets {
	place := func(offset int) int { return 2 * sort.Search(o.Len(), func(i int) bool { return o.At(i) >= offset }) }
	return o[place(low):place(high)]
}

// AddShifted appends more offsets, each with shift added modulo 2^16.
func (o *Offsets) AddShifted(more Offsets, shift int) {
	if *o = append(*o, more...); shift == 0 {
		return
	}
	added, shifts := (*o)[len(*o)-len(more):], uint64(uint16(shift))*inEachLane
	for ; len(added) >= 8; added = added[8:] {
		four := binary.LittleEndian.Uint64(added)
		binary.LittleEndian.PutUint64(added, (four&^laneTops+shifts&^laneTops)^(four^shifts)&laneTops)
	}
	for ; len(added) >= 2; added = added[2:] {
		binary.LittleEndian.PutUint16(added, binary.LittleEndian.Uint16(added)+uint16(shift))
	}
}

// Rise reports whether the offsets are whole, and none is less than the one before.
func (o Offsets) Rise() bool {
	for ; len(o) >= 10; o = o[8:] {
		four, next := binary.LittleEndian.Uint64(o), binary.LittleEndian.Uint64(o[2:])
		if four&laneTops != 0 || ((next|laneTops)-four)&laneTops != laneTops {
			break // one falls, or is too big for this test
		}
	}
	last := uint16(0)
	for ; len(o) >= 2; o = o[2:] {
		offset := binary.LittleEndian.Uint16(o)
		if offset < last {
			return false
		}
		last = offset
	}
	return len(o) == 0
}

// AreEvery reports whether each offset i is i times width.
func (o Offsets) AreEvery(width int) bool {
	count := o.Len()
	if count == 0 || o.At(count-1) != (count-1)*width {
		return count == 0
	}
	const firstFour uint64 = 0x0003_0002_0001_0000
	i := 0
	for want := firstFour * uint64(width); i+4 <= count; i, want = i+4, want+4*inEachLane*uint64(width) {
		if binary.LittleEndian.Uint64(o[2*i:]) != want {
			return false
		}
	}
	for i < count && o.At(i) == i*width {
		i++
	}
	return i == count
}
