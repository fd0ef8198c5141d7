package datagram

import (
	"slices"
	"time"
)

const (
	// hopeFor is how long a path that is down expects to come up. It may be new, or its caller may only have stalled.
	hopeFor = 30 * time.Second
	// maxLent is more than a socket holds, with Linux's usual limits.
	maxLent = 4 << 20
)

// handover is the part of a stream that gives its waiting parcels to TCP while the path is down. On a far link that
// loses packets, TCP may need a minute for what datagrams carry in a second. So it gets one parcel at a time, and those
// that it has not delivered when the path comes up are sent again.
type handover struct {
	// draining says that a goroutine is writing parcels to TCP.
	draining bool
	// All bytes before the offset handed have reached the caller, or will by TCP.
	handed uint64
	// lent has the latest parcels that went to TCP, in order.
	lent []parcel
}

// handOver has TCP carry the waiting parcels. The caller holds the sender's lock.
func (o *Outbound) handOver() {
	if o.unsent > 0 && !o.draining {
		o.draining = true
		go o.drain()
	}
}

func (o *Outbound) drain() {
	for {
		way, p, ok := o.lend()
		if !ok {
			return
		}
		if o.writeFrames(way, p) != nil {
			_ = o.Close() // the stream has a hole, so the caller must dial again
		}
	}
}

// lend returns the next bytes for TCP, or ends the draining.
func (o *Outbound) lend() (_ Way, _ piece, ok bool) {
	s := o.sender
	s.mu.Lock()
	defer s.mu.Unlock()
	for !s.up && o.unsent > 0 {
		p, _ := o.nextParcel(maxFrame)
		o.lent = append(o.lent, parcel{piece: p.piece, stream: o})
		for p.end()-o.lent[0].offset > maxLent {
			o.lent[0] = parcel{}
			o.lent = o.lent[1:]
		}
		if p.end() > o.handed {
			o.handed = p.end()
			return s.way(), p.piece, true
		}
	}
	o.draining = false
	o.wake()
	return 0, piece{}, false
}

// takeBack queues again what TCP may not have delivered. The caller holds the sender's lock.
func (o *Outbound) takeBack() {
	for _, p := range o.lent {
		if p.end() > o.read {
			o.putBack(p)
		}
	}
	o.lent = nil
}

func (o *Outbound) writeFrames(way Way, p piece) error {
	for part := range slices.Chunk(p.bytes, maxFrame) {
		o.frame = le.AppendUint64(le.AppendUint32(append(o.frame[:0], byte(way)), uint32(len(part))), p.offset)
		o.frame = append(o.frame, part...)
		if _, err := o.Conn.Write(o.frame); err != nil {
			return err
		}
		p.offset += uint64(len(part))
	}
	return nil
}
