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
	// Noted is Own for a commit that has Notes.
	Noted
)

// Notes tells a writer's own words in a commit's message from its user's. It stands in the place of a landmark's height:
//
//	bytes(4) revert(1) zeros(23) tag(4)
type Notes struct {
	// Bytes counts those at the end of the message that are the writer's.
	Bytes  uint32
	Revert Revert
}

// Revert says whether a commit takes back a change.
type Revert uint8

// A revert of one that Undoes a change Redoes it.
const (
	NoRevert Revert = iota
	Undoes
	Redoes
)

const (
	mergeTag = "RCM1"
	notedTag = "RCN1"
	// These tags must change if more kinds of commit come to count as landmarks, so that the old ones are not heeded,
	// unless a merge can tell when to look among those, as it can for a renamed column.
	landmarkTag  = "RCL1"
	landmarkSize = 8 + chunk.AddrSize + len(landmarkTag)
	datedTag     = "RCL2"
	datedSize    = 8 + landmarkSize
)

func (b builder) landmark(c *Commit) {
	l, mark, latest := c.Landmark, c.Mark, c.Latest
	data, tag := make([]byte, 0, datedSize), landmarkTag
	switch {
	case l == (Landmark{}) && mark == Unmarked:
		return
	case mark == OwnMerge:
		tag = mergeTag
	case mark == Noted && l == (Landmark{}):
		l, tag = Landmark{Height: uint64(c.Notes.Bytes) | uint64(c.Notes.Revert)<<32}, notedTag
	case l != (Landmark{}) && !latest.IsZero():
		data, tag = binary.LittleEndian.AppendUint64(data, uint64(latest.UnixMilli())), datedTag
	}
	data = binary.LittleEndian.AppendUint64(data, l.Height)
	b.trailer(append(append(data, l.Addr[:]...), tag...))
}

// landmark reads what follows the address in a slot.
func (r *reader) landmark(o object, slot int, c *Commit) {
	data := r.trailer(o, slot)
	var latest time.Time
	switch size := len(data); {
	case size == landmarkSize && bytes.HasSuffix(data, []byte(mergeTag)):
		c.Mark = OwnMerge
		return
	case size == landmarkSize && bytes.HasSuffix(data, []byte(notedTag)) && Revert(data[4]) <= Redoes:
		c.Mark, c.Notes = Noted, Notes{Bytes: binary.LittleEndian.Uint32(data), Revert: Revert(data[4])}
		return
	case size == datedSize && bytes.HasSuffix(data, []byte(datedTag)):
		data, latest = data[8:], time.UnixMilli(int64(binary.LittleEndian.Uint64(data))).UTC()
	case size != landmarkSize || !bytes.HasSuffix(data, []byte(landmarkTag)):
		return
	}
	if c.Landmark = (Landmark{Height: binary.LittleEndian.Uint64(data), Addr: chunk.Addr(data[8:])}); c.Landmark == (Landmark{}) {
		c.Mark = Own
	} else {
		c.Latest = latest
	}
}
