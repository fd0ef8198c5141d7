package transfer

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/fxamacker/cbor/v2"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/peer"
)

// pushMemory is how long a finished push is remembered. A request within that time has crossed the push on the way,
// and needs no answer.
const pushMemory = shipmentGrace / 2

// shipper sends shipments to one caller, a part at a time, and keeps only an offset for each.
type shipper struct {
	*caller
	// more wakes run.
	more chan struct{}
	// parts sends the long parts, of which inFlight is the latest. Only run uses them.
	parts    behind
	inFlight []byte
	sibling  sibling
	// opened is woken by each new shipment in the depot.
	opened chan struct{}

	// mu is taken after the depot's lock, never before it.
	mu      sync.Mutex
	watched interest
	sending map[uint64]*delivery
	// pushed has the times at which the latest pushes ended.
	pushed map[uint64]time.Time
}

// delivery is a shipment on its way to one caller. It keeps the shipment in the depot only while it advances, or waits
// for more parts. Otherwise a caller that reads nothing could fill the depot. A caller that is too slow is told that
// the shipment is gone.
type delivery struct {
	*Shipment
	offset int64
	// unasked says that the shipment is being pushed, and noticeDue that its notice has yet to be sent.
	unasked, noticeDue bool
	dropped            bool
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
		caller: c, more: make(chan struct{}, 1), opened: make(chan struct{}, 1), watched: noInterest,
		sending: map[uint64]*delivery{}, pushed: map[uint64]time.Time{},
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
		sh.add(&delivery{Shipment: s, unasked: true, noticeDue: true})
	}
}

// add is called under the depot's lock and the shipper's.
func (sh *shipper) add(d *delivery) {
	// Siblings soon drop a short shipment, so a replica that asks for one late gets it from here.
	if d.unasked || d.Size == 0 || d.Size > bundle.ShortBytes {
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
		watched, err := peer.Decode[interest](body)
		return cmp.Or(err, sh.watch(watched))
	case kindUnused:
		return nil
	case kindDrop:
		sh.drop(codec.NewReader(body).Uint64())
		return nil
	case kindReached:
		r := codec.NewReader(body)
		return sh.detour(r.Uint64(), int64(r.Uint64()))
	case kindWant:
		request, err := peer.Decode[want](body)
		if err != nil || request.Offset < 0 {
			return fmt.Errorf("request for a shipment: %w", codec.ErrMalformed)
		}
		sh.awaitNotice(request.ID)
		if !sh.start(request) {
			return sh.conn.Send(kindGone, appendNumbers(nil, request.ID))
		}
		return nil
	}
	return unexpected(sh.peer.Name, kind)
}

// watch records what the caller wants pushed, and whether it shares.
func (sh *shipper) watch(watched interest) error {
	if address := watched.SharesAt; len(address) > maxAddress || address != "" && sh.peer.Role != status.Replica {
		return fmt.Errorf("offer to share: %w", codec.ErrMalformed)
	}
	sh.depot.mu.Lock()
	defer sh.depot.mu.Unlock()
	if link, isBulk := sh.conn.(*bulk.Server); isBulk && sh.role() != status.Replica {
		sh.sibling = sibling{watched.SharesAt, link.RoundTrip()}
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
	if sh.role() != status.Replica {
		return
	}
	for late := time.After(leastPatience / 2); sh.depot.find(id) == nil; {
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
	if sh.role() == status.Replica && request.Offset-here.spool.extent().size > bulk.Window {
		return false
	}
	// This may push the shipment to the caller, so it comes before the shipper's own lock.
	s := sh.fetchShipment(request.Notice, "")
	if s == nil {
		return false
	}
	s.land(request.Position)
	s.holds, s.idleAt = s.holds-1, time.Now()
	sh.mu.Lock()
	defer sh.mu.Unlock()
	d := sh.sending[s.ID]
	switch {
	case d == nil && time.Since(sh.pushed[s.ID]) < pushMemory && !request.Itself:
		return false
	case d == nil:
		d = &delivery{Shipment: s, offset: request.Offset}
		sh.add(d)
	case d.dropped:
		d.offset, d.dropped, d.referralDue = request.Offset, false, d.detoured
	case d.detoured && request.Itself:
		d.offset = request.Offset
	default:
		d.offset = max(d.offset, request.Offset)
	}
	if request.Itself {
		d.detoured, d.referralDue = false, false
	}
	parallel.Wake(sh.more)
	return true
}

// mayPassUp reports whether this node should fetch a shipment for its caller. It should not if it has the commit's
// chunks, since the caller can then load them from here by hash.
func (sh *shipper) mayPassUp(request want) bool {
	hasCommit := request.Position != 0 && request.Position <= sh.store.WholeAt() && request.Concerns(sh.store.Keeps())
	return sh.role() == status.Relay && !hasCommit && !request.IsCopy
}

func (sh *shipper) run(ctx context.Context) error {
	var buffer []byte
	for {
		d, state := sh.next()
		if d == nil {
			if err := sh.parts.wait(); err != nil {
				return err
			}
			buffer, sh.inFlight = nil, nil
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

// next picks a delivery that has something to send, and returns it with a copy of its state.
func (sh *shipper) next() (best *delivery, state delivery) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	var ready []*delivery
	for _, d := range sh.sending {
		now := d.spool.extent()
		if d.dropped || d.noticeDue || d.mayRefer() || now.failure != nil || now.ended && now.size <= d.offset {
			best = d
			break
		}
		if d.detoured && d.offset > 0 || now.size <= d.offset {
			continue
		}
		ready = append(ready, d)
	}
	if best == nil {
		best = firstOf(ready)
	}
	if best != nil {
		state = *best
		best.referralDue = best.referralDue && (state.noticeDue || !state.mayRefer())
		best.noticeDue = false
	}
	return best, state
}

// firstOf picks among deliveries that have parts to send. One never overtakes another that it may build on. The caller
// could not unpack it any sooner, and on a busy branch the short ones would starve the long one that they all await.
func firstOf(ready []*delivery) (best *delivery) {
	for _, d := range ready {
		isBase := func(other *delivery) bool { return other != d && d.mayBuildOn(other.Shipment) }
		if (best == nil || d.goesBefore(best)) && !slices.ContainsFunc(ready, isBase) {
			best = d
		}
	}
	if best == nil && len(ready) > 0 {
		return ready[0] // only false notices can build on each other
	}
	return best
}

// mayRefer reports whether the referral should go now. It follows the origin's key, which checks what siblings send.
func (d *delivery) mayRefer() bool { return d.referralDue && d.offset > 0 }

// goesBefore lets a shipment overtake one that has far more left to send. Otherwise the older commit goes first, since
// the newer may be deltas against it.
func (d *delivery) goesBefore(other *delivery) bool {
	return cmp.Or(
		cmp.Compare(d.magnitude(), other.magnitude()), cmp.Compare(d.After, other.After),
		d.openedAt.Compare(other.openedAt),
	) < 0
}

// magnitude rises by one each time that the bytes left to send grow fourfold, from those of one frame.
func (d *delivery) magnitude() int {
	now := d.spool.extent()
	left := now.size - d.offset
	switch {
	case d.IsCopy:
		left = math.MaxInt64
	case !now.ended && d.Size > now.size:
		left = d.Size - d.offset
	case !now.ended: // its length is not known, so it is taken to be as long again
		left += now.size
	}
	return (bits.Len64(uint64(left/frameSize)) + 1) / 2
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
	case now.failure == nil && state.offset < now.size:
		if part, err := d.spool.read(state.offset, buffer); err == nil {
			d.touch()
			sh.advance(d, state.offset, int64(len(part)))
			return sh.sendPart(d.ID, state.offset, part)
		}
	case now.failure == nil && state.offset == now.size:
		sh.finish(d, state, true)
		return buffer, nil
	}
	if !sh.finish(d, state, false) {
		return buffer, nil
	}
	return buffer, cmp.Or(sh.parts.wait(), sh.conn.Send(kindGone, appendNumbers(nil, d.ID)))
}

// sendPart sends a part, or begins to. It returns a buffer that is free.
func (sh *shipper) sendPart(id uint64, offset int64, p part) (free []byte, _ error) {
	send := func() error { return sendPart(sh.conn, id, offset, p) }
	if len(p) > longPart {
		free, sh.inFlight = sh.inFlight, p
		return free, sh.parts.start(send)
	}
	if err := sh.parts.wait(); err != nil {
		return p, err
	}
	return p, send()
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
	if state.dropped && !d.dropped || complete && d.offset < state.offset {
		sh.mu.Unlock()
		return false
	}
	delete(sh.sending, d.ID)
	maps.DeleteFunc(sh.pushed, func(_ uint64, at time.Time) bool { return time.Since(at) >= pushMemory })
	if complete && d.unasked {
		sh.pushed[d.ID] = time.Now()
	}
	sh.mu.Unlock()
	sh.owed.Add(-1)
	d.stopWaking()
	return true
}
