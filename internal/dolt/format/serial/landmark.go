package serial

import (
	"bytes"
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Landmark names an ancestor of a commit: see package commit. The zero Landmark names none.
//
// It is no field, since Dolt refuses a message with one that it does not know. It follows the address of the root value,
// with which Dolt ends the message. No offset leads there, so Dolt copies these bytes and never reads them:
//
//	height(8) address(20) tag(4)
type Landmark struct {
	Height uint64
	Addr   chunk.Addr
}

// Mark is what a commit that names no landmark says of itself in those bytes, with a zero Landmark.
type Mark int

const (
	// Unmarked are Dolt's commits, routine ones, and those of earlier releases.
	Unmarked Mark = iota
	// Own says that the commit hides no drop: it has given a column that it added again a new tag, or says so in its message.
	Own
	// OwnMerge also says that it is a merge, which its parents alone do not show.
	OwnMerge
)

const (
	mergeTag = "RCM1"
	// landmarkTag must change if more kinds of commit come to count as landmarks, so that the old ones are not heeded,
	// unless a merge can tell when to look among those, as it can for a renamed column.
	landmarkTag  = "RCL1"
	landmarkSize = 8 + chunk.AddrSize + len(landmarkTag)
)

// landmark is the first thing to be built, and so the last in the message.
func (b builder) landmark(l Landmark, mark Mark) {
	tag := landmarkTag
	if l == (Landmark{}) && mark == Unmarked {
		return
	} else if mark == OwnMerge {
		tag = mergeTag
	}
	data := binary.LittleEndian.AppendUint64(make([]byte, 0, landmarkSize), l.Height)
	data = append(append(data, l.Addr[:]...), tag...)
	b.Prep(1, landmarkSize)
	for i := landmarkSize - 1; i >= 0; i-- {
		b.PlaceByte(data[i])
	}
}

// landmark reads what follows the address in a slot.
func (r *reader) landmark(o object, slot int) (l Landmark, mark Mark) {
	pos, present := o.field(slot)
	if !present || r.follow(pos)+4+chunk.AddrSize != len(r.buf)-landmarkSize {
		return l, Unmarked
	}
	data := r.span(len(r.buf)-landmarkSize, landmarkSize)
	if bytes.HasSuffix(data, []byte(mergeTag)) {
		return l, OwnMerge
	} else if !bytes.HasSuffix(data, []byte(landmarkTag)) {
		return l, Unmarked
	}
	if l = (Landmark{Height: binary.LittleEndian.Uint64(data), Addr: chunk.Addr(data[8:])}); l == (Landmark{}) {
		mark = Own
	}
	return l, mark
}
