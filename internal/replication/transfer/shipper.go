package transfer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

const (
	// Once headStart bytes of a shipment are sent, it gives way to those that have had less. So a small commit
	// overtakes an import.
	headStart = 8 << 20
	// pushMemory is how long a finished push is remembered. A request within that time has crossed the push on the way,
	// and needs no answer.
	pushMemory = shipmentGrace / 2
	// farAhead is more than a link has on its way.
	farAhead = 16 << 20
)

// shipper sends shipments to one caller, a part at a time, and keeps only an offset for each.
type shipper struct {
	*caller
	// more wakes run.
	more chan struct{}
	// opened is woken by each new shipment in the depot.
	opened chan struct{}
	// sibling is guarded by the depot's lock.
	sibling sibling

	// mu is taken after the depot's lock, never before it.
	mu      sync.Mutex
	watched watch
	sending map[uint64]*delivery
	// pushed has the times at which the latest pushes ended.
	pushed map[uint64]time.Time
	// turns has, for the refs of recent deliveries, the count of finished ones when their last was finished.
	turns    map[reflog.Ref]int
	finished int
}

// delivery is a shipment on its way to one caller. It keeps the shipment in the depot only while it advances, or waits
// for more parts. Otherwise a caller that reads nothing could fill the depot. A caller that is too slow is told that
// the shipment is gone.
type delivery struct {
	*Shipment
	offset int64
	// unasked says that the shipment is being pushed, and noticeDue that its notice has yet to be sent.
	unasked, noticeDue bool
	dropped, keyOnly   bool
	stopWaking         func()
	// referral names the siblings that the caller should take from, and referralDue says that it has yet to be sent.
	referral    referral
	referralDue bool
	// detoured is set while the caller is sent only the first part, which has the origin's key. reached is how far it
	// last said that it had come.
	detoured bool
	reached  int64
}

func newShipper(c *caller) *shipper {
	sh := &shipper{
		caller: c, more: make(chan struct{}, 1), opened: make(chan struct{}, 1), watched: watchNothing,
		sending: map[uint64]*delivery{}, pushed: map[uint64]time.Time{}, turns: map[reflog.Ref]int{},
	}
	c.depot.mu.Lock()
	defer c.depot.mu.Unlock()
	c.depot.watchers = append(c.depot.watchers, sh)
	slices.SortStableFunc(c.depot.watchers, inOrder)
	return sh
}

// push offers a new shipment. The caller holds the depot's lock.
func (sh *shipper) push(s *Shipment) {
	parallel.Wake(sh.opened)
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.watched.covers(s.Notice) && sh.sending[s.ID] == nil && len(sh.sending) < maxShipments {
		sh.add(&delivery{Shipment: s, unasked: true, noticeDue: true, keyOnly: sh.watched.KeyOnly})
	}
}

// add is called under the depot's lock and the shipper's.
func (sh *shipper) add(d *delivery) {
	// Siblings soon drop a short shipment, so a replica that asks for one late gets it from here.
	if !d.keyOnly && (d.unasked || expectedSize(d.Notice) > maxShort) {
		d.referral = d.refer(sh.sibling)
		d.detoured = len(d.referral.Sources) > 0
		d.referralDue = d.detoured
	}
	sh.sending[d.ID], d.stopWaking = d, d.spool.notify(sh.more)
	sh.owe()
	parallel.Wake(sh.more)
}

// take handles the caller's frames about shipments.
func (sh *shipper) take(kind peer.Kind, body []byte) error {
	switch kind {
	case kindWatch:
		watched, err := peer.Decode[watch](body)
		return cmp.Or(err, sh.watch(watched))
	case kindDrop:
		sh.drop(codec.NewReader(body).Uint64())
		return nil
	case kindReached:
		r := codec.NewReader(body)
		return sh.detour(r.Uint64(), int64(r.Uint64()))
	case kindTaking:
		r := codec.NewReader(body)
		sh.depot.hearTaker(sh.peer.Name, r.Uint64(), r.Uint64())
		return nil
	case kindWant:
		request, err := peer.Decode[want](body)
		if err != nil || request.Offset < 0 {
			return fmt.Errorf("request for a shipment: %w", codec.ErrMalformed)
		}
		sh.awaitNotice(request.ID)
		if sh.shipDetached(request); !sh.start(request) {
			return sh.conn.Send(kindGone, appendNumbers(nil, request.ID))
		}
		return nil
	}
	return unexpected(sh.peer.Name, kind)
}

// watch records what the caller wants pushed, and whether it shares.
func (sh *shipper) watch(watched watch) error {
	self := watched.Sibling
	if len(self.Address) > maxAddress || self.Address != "" && sh.peer.Role != status.Replica {
		return fmt.Errorf("offer to share: %w", codec.ErrMalformed)
	}
	self.RoundTrip = min(max(self.RoundTrip, 0), aliveInterval) // it sets the patience of its siblings
	sh.depot.mu.Lock()
	defer sh.depot.mu.Unlock()
	if sh.role() != status.Replica {
		sh.sibling = self
		slices.SortStableFunc(sh.depot.watchers, inOrder)
	}
	sh.mu.Lock()
	defer sh.mu.Unlock()
	sh.watched = watched
	return nil
}

func (sh *shipper) drop(id uint64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if d := sh.sending[id]; d != nil {
		d.dropped = true
		parallel.Wake(sh.more)
	}
}

// detour takes the word of a caller that takes from a sibling, and tells it how much it could have by now.
func (sh *shipper) detour(id uint64, reached int64) error {
	sh.mu.Lock()
	d := sh.sending[id]
	if d == nil {
		sh.mu.Unlock()
		return nil
	}
	size := d.spool.extent().size
	reached = min(reached, size)
	advanced := reached > d.reached
	d.detoured, d.reached = true, max(d.reached, reached)
	sh.mu.Unlock()
	if advanced {
		d.touch()
	}
	return sh.conn.Send(kindHas, appendNumbers(nil, id, uint64(size)))
}

// awaitNotice lets a replica hear of a shipment that its sibling has heard of a moment sooner.
func (sh *shipper) awaitNotice(id uint64) {
	if sh.role() != status.Replica || sh.passesUp() {
		return
	}
	for late := time.After(noticeSkew); sh.depot.find(id) == nil; {
		select {
		case <-sh.opened:
		case <-late:
			return
		}
	}
}

// start begins or resumes the delivery that a caller has asked for. It returns false if the shipment cannot be sent.
func (sh *shipper) start(request want) bool {
	sh.depot.mu.Lock()
	defer sh.depot.mu.Unlock()
	here := sh.depot.shipments[request.ID]
	if here == nil && !sh.mayPassUp(request) {
		return false
	}
	// A replica that began a long shipment late is no use to a sibling that is far ahead of it.
	if here != nil && sh.role() == status.Replica && !sh.passesUp() && request.Offset-here.spool.extent().size > farAhead {
		return false
	}
	// This may push the shipment to the caller, so it comes before the shipper's own lock.
	var s *Shipment
	if sh.urgency == urgent {
		s = sh.fetchUrgently(request.Notice)
	} else {
		s = sh.fetchShipment(request.Notice, "")
	}
	if s == nil {
		return false
	}
	s.land(request.Position)
	s.holds, s.idleAt = s.holds-1, time.Now()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	d := sh.sending[s.ID]
	switch {
	case d == nil && time.Since(sh.pushed[s.ID]) < pushMemory && !request.Itself && !request.KeyOnly:
		return false
	case d == nil:
		d = &delivery{Shipment: s, offset: request.Offset, keyOnly: request.KeyOnly}
		sh.add(d)
	case d.dropped:
		d.offset, d.dropped, d.referralDue = request.Offset, false, d.detoured
	case d.detoured && request.Itself:
		d.offset = request.Offset
	default:
		d.offset = max(d.offset, request.Offset)
	}
	if d.keyOnly = request.KeyOnly; request.Itself || request.KeyOnly {
		d.detoured, d.referralDue = false, false
	}
	parallel.Wake(sh.more)
	return true
}

// mayPassUp reports whether this node should fetch a shipment for its caller. It should not if it has the commit's
// chunks, since the caller can then load them from here by hash.
func (sh *shipper) mayPassUp(request want) bool {
	hasCommit := request.Position != 0 && request.Position <= sh.store.WholeAt() && request.Concerns(sh.store.Keeps())
	return sh.passesUp() && !hasCommit && !request.IsCopy
}

func (sh *shipper) run(ctx context.Context) error {
	var buffer []byte
	for {
		d, state := sh.next()
		if d == nil {
			buffer = nil
			if parallel.Await(ctx, sh.more) != nil {
				return nil
			}
			continue
		}
		var err error
		if buffer, err = sh.sendNext(d, state, buffer); err != nil {
			return err
		}
	}
}

// close ends all deliveries, once run and take have returned.
func (sh *shipper) close() {
	sh.depot.mu.Lock()
	sh.depot.watchers = slices.DeleteFunc(sh.depot.watchers, func(other *shipper) bool { return other == sh })
	sh.depot.mu.Unlock()
	for _, d := range sh.sending {
		d.stopWaking()
	}
}

// next picks a delivery that has something to send, and returns it with a copy of its state. Refs take turns. Older
// commits go first, since newer ones may be deltas against them.
func (sh *shipper) next() (best *delivery, state delivery) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, d := range sh.sending {
		now := d.spool.extent()
		if d.dropped || d.noticeDue || d.mayRefer() || now.failure != nil || d.isComplete(now) {
			best = d
			break
		}
		if now.size <= d.offset || d.detoured && d.offset > 0 {
			continue
		}
		if best == nil || sh.goesBefore(d, best) {
			best = d
		}
	}
	if best != nil {
		state = *best
		best.referralDue = best.referralDue && (state.noticeDue || !state.mayRefer())
		best.noticeDue = false
	}
	return best, state
}

// awaitsParts reports whether a delivery has sent all that has reached this node, and more is to come.
func (sh *shipper) awaitsParts() bool {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	for _, d := range sh.sending {
		if now := d.spool.extent(); !now.ended && now.size <= d.offset {
			return true
		}
	}
	return false
}

func (d *delivery) isComplete(now extent) bool {
	return now.ended && now.size <= d.offset || d.keyOnly && d.offset > 0
}

// mayRefer reports whether the referral should go now. It follows the origin's key, which checks what siblings send.
func (d *delivery) mayRefer() bool { return d.referralDue && d.offset > 0 }

func (sh *shipper) goesBefore(d, other *delivery) bool {
	if long, otherLong := d.offset >= headStart, other.offset >= headStart; long != otherLong {
		return otherLong
	}
	return cmp.Or(
		cmp.Compare(sh.turns[d.firstRef()], sh.turns[other.firstRef()]),
		cmp.Compare(d.After, other.After), cmp.Compare(d.offset, other.offset),
	) < 0
}

func (d *delivery) firstRef() (ref reflog.Ref) {
	if len(d.Refs) > 0 {
		ref = d.Refs[0]
	}
	return ref
}

func (sh *shipper) sendNext(d *delivery, state delivery, buffer []byte) ([]byte, error) {
	now := d.spool.extent()
	switch {
	case state.dropped:
		// The caller may have asked again just before its drop, and must not wait in vain.
	case state.noticeDue:
		notice, err := cbor.Marshal(d.Notice)
		if err != nil {
			return buffer, err
		}
		return buffer, sh.conn.Send(kindNotice, notice)
	case state.mayRefer():
		to, err := cbor.Marshal(state.referral)
		if err != nil {
			return buffer, err
		}
		return buffer, sh.conn.Send(kindRefer, appendNumbers(nil, d.ID), to)
	case now.failure == nil && state.isComplete(now) && state.offset <= now.size:
		sh.finish(d, state, true)
		return buffer, nil
	case now.failure == nil && state.offset < now.size:
		if part, err := d.spool.read(state.offset, buffer); err == nil {
			d.touch()
			sh.advance(d, state.offset, int64(len(part)))
			return part, sh.conn.Send(kindPart, appendNumbers(nil, d.ID, uint64(state.offset)), part)
		}
	}
	if !sh.finish(d, state, false) {
		return buffer, nil
	}
	return buffer, sh.conn.Send(kindGone, appendNumbers(nil, d.ID))
}

// advance moves a delivery past a part, unless the caller has moved it meanwhile.
func (sh *shipper) advance(d *delivery, from, by int64) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if d.offset == from {
		d.offset += by
	}
}

// finish ends a delivery, unless the caller has asked for it again meanwhile.
func (sh *shipper) finish(d *delivery, state delivery, complete bool) (finished bool) {
	sh.mu.Lock()
	if state.dropped && !d.dropped || complete && (d.offset < state.offset || state.keyOnly && !d.keyOnly) {
		sh.mu.Unlock()
		return false
	}
	delete(sh.sending, d.ID)
	sh.finished++
	sh.turns[d.firstRef()] = sh.finished
	if len(sh.sending) == 0 || len(sh.turns) > maxShipments {
		clear(sh.turns)
	}
	maps.DeleteFunc(sh.pushed, func(_ uint64, at time.Time) bool { return time.Since(at) >= pushMemory })
	if complete && d.unasked && !d.keyOnly {
		sh.pushed[d.ID] = time.Now()
	}
	sh.mu.Unlock()
	sh.owed.Add(-1)
	d.stopWaking()
	return true
}
