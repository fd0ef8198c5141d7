package sim

import (
	"crypto/ed25519"
	"encoding/binary"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// frameHeader is that of package peer: length(4) kind(1).
const frameHeader = 5

// outgoing is what a socket has yet to put on the wire.
type outgoing struct {
	way *way
	// partial is the start of a frame. queue has whole ones, and at last nil for the end of the stream.
	partial  []byte
	queue    [][]byte
	finished bool
	// A socket has one frame on the wire at a time, until freeAt, so connections take turns.
	freeAt  time.Duration
	waiting bool
	// leftAt is when the last byte of its latest frame leaves the line.
	leftAt time.Duration
	// lastArrival keeps the frames in order.
	lastArrival time.Duration
	// trickledAt is when the latest frame that went in pieces is complete.
	trickledAt time.Duration
}

func (s *socket) serves(name string) bool {
	return s.service == peer.Service{Name: name}.Offer()
}

// unreliable marks the protocol's own messages. They are lost, doubled and reordered, which is worse than TCP does.
// Reports with signatures are spared, since a certificate crosses each connection only once.
func (s *socket) unreliable() bool {
	return s.serves("follow") && (s.goesDown() || s.owner.w.authority == nil) || s.serves("join")
}

func (s *socket) goesDown() bool { return s.way == &s.wire.down }

func (s *socket) send(written []byte) {
	if s.finished {
		return
	}
	// A frame that is not complete takes no room, or a long one could never be.
	s.change(func() { s.unsent -= len(written) })
	for s.partial = append(s.partial, written...); len(s.partial) >= frameHeader; {
		size := frameHeader + int(binary.LittleEndian.Uint32(s.partial))
		if size > len(s.partial) {
			break
		}
		s.queue, s.partial = append(s.queue, s.partial[:size:size]), s.partial[size:]
		s.change(func() { s.unsent += size })
	}
	s.pump()
}

func (s *socket) pump() {
	w := s.owner.w
	for len(s.queue) > 0 && !s.waiting {
		frame, wait := s.queue[0], s.freeAt-w.now
		if s.way.cut && (frame == nil || !s.unreliable()) {
			wait = resendAfter
		}
		if wait > 0 {
			s.waiting = true
			w.after(wait, func() { s.waiting = false; s.pump() })
			return
		}
		s.queue = s.queue[1:]
		s.change(func() { s.unsent -= len(frame) })
		needs := s.wire.timeFor(frame)
		first, last := s.way.schedule(w.now, len(frame), needs)
		s.leftAt = max(last, s.leftAt+needs)
		if s.freeAt = s.leftAt; s.way.shared && len(frame) <= packet {
			s.freeAt = w.now + needs // the next one follows it into the line's queue
		}
		s.carry(frame, s.leftAt+s.wire.latency+s.wire.lag, last-first)
	}
}

// carry delivers a frame, whose last byte arrives took later than its first.
func (s *socket) carry(frame []byte, arrival, took time.Duration) {
	w, deliver := s.owner.w, func() { s.other.receive(frame) }
	s.wire.messages++
	if s.wire.lag > 0 {
		w.laggingUntil = max(w.laggingUntil, arrival)
	}
	if s.entryIn(frame) != 0 {
		s.wire.records++
	}
	if s.serves("bulk") {
		s.wire.bulkBytes += len(frame)
	}
	if frame == nil || !s.unreliable() {
		s.garble(frame)
		s.lastArrival = max(s.lastArrival, arrival)
		w.events.Add(s.lastArrival, deliver)
		return
	}
	if s.way.cut || !w.healed && w.chance(w.Loss) {
		return
	}
	if !w.healed && w.chance(w.Reordering) {
		arrival += w.upTo(300 * time.Millisecond)
	}
	// A doubled frame could land between the pieces of another.
	if took > s.wire.grain && w.Duplication == 0 {
		s.trickle(frame, arrival-took, took)
		return
	}
	arrival = max(arrival, s.trickledAt)
	s.lastArrival = max(s.lastArrival, arrival)
	w.events.Add(arrival, deliver)
	if w.healed || !w.chance(w.Duplication) {
		return
	}
	if s.serves("join") && !s.goesDown() {
		deliver = func() { s.callAgain(frame) }
	}
	w.events.Add(arrival+w.upTo(3*time.Second), deliver)
}

// trickle delivers a long frame in pieces, so that its receiver can tell that the link is alive.
func (s *socket) trickle(frame []byte, from, took time.Duration) {
	pieces := int(took/s.wire.grain) + 1
	for piece := range slices.Chunk(frame, len(frame)/pieces+1) {
		from += took / time.Duration(pieces)
		s.lastArrival = max(s.lastArrival, from)
		s.owner.w.events.Add(s.lastArrival, func() { s.other.receive(piece) })
	}
	s.trickledAt = s.lastArrival
}

// callAgain repeats a request on a connection of its own, whose answer nobody hears.
func (s *socket) callAgain(request []byte) {
	if server := s.other.owner; !server.dead() {
		again := s.wire.open(s.owner, server, s.service)
		again.abort(false)
		again.other.receive(request)
	}
}

// garble flips a bit in the data of a frame, and leaves alone those too short to have any.
func (s *socket) garble(frame []byte) {
	const shortest, header = 200, 32
	w := s.owner.w
	hasChunks := s.serves("bulk") || s.serves("read") || s.serves("sibling") || s.serves("courier")
	if s.wire.garbled && s.goesDown() && len(frame) > shortest && hasChunks && w.chance(0.5) {
		frame[header+w.IntN(len(frame)-header)] ^= 1 << w.IntN(8)
		w.see("frame garbled")
	}
}

func (s *socket) receive(frame []byte) {
	switch {
	case !s.isClosed():
		s.owner.step(func() {
			if position := s.entryIn(frame); position != 0 {
				s.owner.onEntry(position)
			}
			s.change(func() {
				s.arrived.Write(frame)
				s.ended = s.ended || frame == nil
			})
		})
	case frame != nil && !s.way.cut:
		// The machine answers that it knows no such connection, after whatever it has sent. The other one then drops
		// what it had yet to send.
		s.owner.w.events.Add(max(s.lastArrival, s.owner.w.now+s.wire.latency), func() {
			if len(s.queue) == 0 {
				s.other.queue = nil
				s.other.receive(nil)
			}
		})
	}
}

// entryIn returns the position of the entry that a frame has, or zero.
func (s *socket) entryIn(frame []byte) reflog.Position {
	if !s.serves("follow") {
		return 0
	}
	for _, start := range []int{frameHeader, frameHeader + ed25519.SignatureSize} { // a courier's records are signed
		if record, err := transfer.DecodeRecord(frame[min(start, len(frame)):]); err == nil {
			return record.Entry.Position
		}
	}
	return 0
}
