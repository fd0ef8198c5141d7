package serial

import (
	"bytes"
	"encoding/binary"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// Landmark names an ancestor of a commit: see package commit. The zero Landmark names none.
//
// It is no field, since Dolt refuses a message with one that it does not know. It follows the address of the root value,
// with which Dolt ends the message. No offset leads there, so Dolt copies these bytes and never reads them:
//
//	latest(8) height(8) address(20) tag(4)
//
// The first is the commit's Latest, and only datedTag has it.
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
	// These tags must change if more kinds of commit come to count as landmarks, so that the old ones are not heeded,
	// unless a merge can tell when to look among those, as it can for a renamed column.
	landmarkTag  = "RCL1"
	landmarkSize = 8 + chunk.AddrSize + len(landmarkTag)
	datedTag     = "RCL2"
	datedSize    = 8 + landmarkSize
)

func (b builder) landmark(l Landmark, mark Mark, latest time.Time) {
	data, tag := make([]byte, 0, datedSize), landmarkTag
	switch {
	case l == (Landmark{}) && mark == Unmarked:
		return
	case mark == OwnMerge:
		tag = mergeTag
	case l != (Landmark{}) && !latest.IsZero():
		data, tag = binary.LittleEndian.AppendUint64(data, uint64(latest.UnixMilli())), datedTag
	}
	data = binary.LittleEndian.AppendUint64(data, l.Height)
	b.trailer(append(append(data, l.Addr[:]...), tag...))
}

// landmark reads what follows the address in a slot.
func (r *reader) landmark(o object, slot int) (l Landmark, mark Mark, latest time.Time) {
	data := r.trailer(o, slot)
	size := len(data)
	switch {
	case size == landmarkSize && bytes.HasSuffix(data, []byte(mergeTag)):
		return l, OwnMerge, latest
	case size == datedSize && bytes.HasSuffix(data, []byte(datedTag)):
		data, latest = data[8:], time.UnixMilli(int64(binary.LittleEndian.Uint64(data))).UTC()
	case size != landmarkSize || !bytes.HasSuffix(data, []byte(landmarkTag)):
		return l, Unmarked, latest
	}
	if l = (Landmark{Height: binary.LittleEndian.Uint64(data), Addr: chunk.Addr(data[8:])}); l == (Landmark{}) {
		return l, Own, time.Time{}
	}
	return l, Unmarked, latest
}
