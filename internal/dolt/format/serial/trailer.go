package serial

import (
	"slices"

	"github.com/relaychain/relaychain/internal/model/chunk"
)

// A trailer follows the address with which Dolt ends a message. No offset leads there, so Dolt never reads it.

// trailer must be the first thing to be built, and so the last in the message.
func (b builder) trailer(data []byte) {
	b.Prep(1, len(data))
	for _, value := range slices.Backward(data) {
		b.PlaceByte(value)
	}
}

// trailer returns all that follows the address in a slot.
func (r *reader) trailer(o object, slot int) []byte {
	pos, present := o.field(slot)
	if !present {
		return nil
	}
	start := r.follow(pos) + 4 + chunk.AddrSize
	if start >= len(r.buf) {
		return nil
	}
	return r.span(start, len(r.buf)-start)
}
