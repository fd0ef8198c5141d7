package serial

import (
	"bytes"
	"encoding/binary"
	"slices"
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
// The first is the commit's Latest. One without it has another tag.
type Landmark struct {
	Height uint64
	Addr   chunk.Addr
}

const (
	// The tags must change if more kinds of commit come to count as landmarks, so that the old ones are not heeded.
	landmarkTag  = "RCL1"
	landmarkSize = 8 + chunk.AddrSize + len(landmarkTag)
	datedTag     = "RCL2"
	datedSize    = 8 + landmarkSize
)

// landmark is the first thing to be built, and so the last in the message.
func (b builder) landmark(l Landmark, latest time.Time) {
	if l == (Landmark{}) {
		return
	}
	data, tag := make([]byte, 0, datedSize), landmarkTag
	if !latest.IsZero() {
		data, tag = binary.LittleEndian.AppendUint64(data, uint64(latest.UnixMilli())), datedTag
	}
	data = binary.LittleEndian.AppendUint64(data, l.Height)
	b.trailer(append(append(data, l.Addr[:]...), tag...))
}

func (b builder) trailer(data []byte) {
	b.Prep(1, len(data))
	for _, value := range slices.Backward(data) {
		b.PlaceByte(value)
	}
}

func (r *reader) landmark(o object, slot int) (_ Landmark, latest time.Time) {
	data := r.trailer(o, slot, landmarkSize, landmarkTag)
	if dated := r.trailer(o, slot, datedSize, datedTag); dated != nil {
		data, latest = dated[8:], time.UnixMilli(int64(binary.LittleEndian.Uint64(dated))).UTC()
	} else if data == nil {
		return Landmark{}, latest
	}
	return Landmark{Height: binary.LittleEndian.Uint64(data), Addr: chunk.Addr(data[8:])}, latest
}

// trailer returns what follows the address in a slot, if that has this size and tag.
func (r *reader) trailer(o object, slot, size int, tag string) []byte {
	pos, present := o.field(slot)
	if !present || r.follow(pos)+4+chunk.AddrSize != len(r.buf)-size {
		return nil
	}
	data := r.span(len(r.buf)-size, size)
	if !bytes.HasSuffix(data, []byte(tag)) {
		return nil
	}
	return data
}
