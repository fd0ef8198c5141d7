//go:build !purego

package sha512x8

import (
	"crypto/sha512"
	"encoding/binary"
	"slices"
	"sync"

	"golang.org/x/sys/cpu"
)

const (
	lanes = 8
	// fewestMessages are quicker in eight lanes than one after another. Four lanes need twice as many.
	fewestMessages = 3
	// A message over longest is hashed alone. The other lanes would soon be idle, and assembly cannot be preempted.
	longest = 128 << 10
)

var initial = [8]uint64{
	0x6a09e667f3bcc908, 0xbb67ae8584caa73b, 0x3c6ef372fe94f82b, 0xa54ff53a5f1d36f1,
	0x510e527fade682d1, 0x9b05688c2b3e6c1f, 0x1f83d9abfb41bd6b, 0x5be0cd19137e2179,
}

// Sum sets the sum of each message, in any order.
func Sum(messages Messages) {
	if width := widest(); messages.Len()*width >= fewestMessages*lanes {
		sumInLanes(messages, width)
	} else {
		sumPlainly(messages)
	}
}

// widest is how many lanes the processor has.
func widest() int {
	switch {
	case cpu.X86.HasAVX512F && cpu.X86.HasAVX512BW:
		return lanes
	case cpu.X86.HasAVX2:
		return lanes / 2
	}
	return 0
}

func sumInLanes(messages Messages, width int) {
	h := hashers.Get().(*hasher)
	h.messages, h.width, h.waiting = messages, width, h.waiting[:0]
	for i := range messages.Len() {
		if message := messages.Message(i); len(message) > longest {
			messages.SetSum(i, sha512.Sum512(message))
		} else {
			h.waiting = append(h.waiting, uint64(len(message))<<numberBits|uint64(i))
		}
	}
	slices.Sort(h.waiting)
	for h.step() {
	}
	h.messages = nil
	hashers.Put(h)
}

var hashers = sync.Pool{New: func() any { return new(hasher) }}

const numberBits = 40

// hasher gives a lane the next message as soon as it has finished one. The longest go first, so that the lanes end together.
type hasher struct {
	messages Messages
	width    int
	// waiting has the length of each message that has no lane yet, and below that its number.
	waiting []uint64
	state   [8][lanes]uint64
	lanes   [lanes]lane
}

type lane struct {
	message int
	// blocks is what is left of the message's whole blocks, and then of its end. It is empty in an idle lane.
	blocks []byte
	// end has the last bytes of the message and its padding, of which endSize have yet to move to blocks.
	end     [2 * sha512.BlockSize]byte
	endSize int
}

// step hashes until a lane runs out of blocks. It reports whether there was anything to do.
func (h *hasher) step() bool {
	var shortest []byte
	for l := range h.width {
		if blocks := h.refill(l); len(blocks) > 0 && (shortest == nil || len(blocks) < len(shortest)) {
			shortest = blocks
		}
	}
	if shortest == nil {
		return false
	}
	var data [lanes]*byte
	for l := range h.width {
		data[l] = &shortest[0] // an idle lane must read something too
		if blocks := h.lanes[l].blocks; len(blocks) > 0 {
			data[l], h.lanes[l].blocks = &blocks[0], blocks[len(shortest):]
		}
	}
	if count := len(shortest) / sha512.BlockSize; h.width == lanes {
		blocksAVX512(&h.state, &data, count)
	} else {
		blocksAVX2(&h.state, &data, count)
	}
	for l := range h.width {
		if lane := &h.lanes[l]; lane.blocks != nil && len(lane.blocks)+lane.endSize == 0 {
			h.finish(l)
		}
	}
	return true
}

// refill returns the next blocks of a lane.
func (h *hasher) refill(l int) []byte {
	lane := &h.lanes[l]
	if last := len(h.waiting) - 1; lane.blocks == nil && last >= 0 {
		h.begin(l, int(h.waiting[last]&(1<<numberBits-1)))
		h.waiting = h.waiting[:last]
	}
	if len(lane.blocks) == 0 && lane.endSize > 0 {
		lane.blocks, lane.endSize = lane.end[:lane.endSize], 0
	}
	return lane.blocks
}

func (h *hasher) begin(l, number int) {
	message := h.messages.Message(number)
	const leastPadding = 1 + 16 // a set bit, and the length
	whole := len(message) &^ (sha512.BlockSize - 1)
	lane := &h.lanes[l]
	lane.message, lane.blocks = number, message[:whole]
	lane.endSize = sha512.BlockSize
	if len(message)-whole+leastPadding > sha512.BlockSize {
		lane.endSize *= 2
	}
	clear(lane.end[:])
	lane.end[copy(lane.end[:], message[whole:])] = 0x80
	binary.BigEndian.PutUint64(lane.end[lane.endSize-8:], 8*uint64(len(message)))
	for w, word := range initial {
		h.state[w][l] = word
	}
	if whole == 0 {
		lane.blocks, lane.endSize = lane.end[:lane.endSize], 0
	}
}

func (h *hasher) finish(l int) {
	var sum [sha512.Size]byte
	for w := range h.state {
		binary.BigEndian.PutUint64(sum[8*w:], h.state[w][l])
	}
	h.messages.SetSum(h.lanes[l].message, sum)
	h.lanes[l].blocks = nil
}
