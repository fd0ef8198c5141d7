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
)

// shipper sends shipments to one caller, a part at a time, and keeps only an offset for each.
type shipper struct {
	*caller
	// number counts the depot's shippers.
	number uint64
	// more wakes run.
	more    chan struct{}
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
	// moved counts the bytes by which all deliveries have advanced.
	moved int64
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
	// referral is the caller's latest referral, and referralDue says that it has yet to be sent.
	referral    referral
	referralDue bool
	referredAt  time.Time
	// detoured is set while the caller takes from a sibling, and refused when it could not.
	detoured, refused bool
}

func newShipper(c *caller) *shipper {
	sh := &shipper{
		caller: c, more: make(chan struct{}, 1), watched: watchNothing,
		sending: map[uint64]*delivery{}, pushed: map[uint64]time.Time{}, turns: map[reflog.Ref]int{},
	}
	c.depot.mu.Lock()
	defer c.depot.mu.Unlock()
	c.depot.shippers++
	sh.number = c.depot.shippers
	c.depot.watchers[sh] = struct{}{}
	return sh
}

// inOrder lists some shippers, the oldest first. A map's own order depends on their addresses, which would keep a
// simulation from being replayed.
func inOrder[V any](shippers map[*shipper]V) []*shipper {
	return slices.SortedFunc(maps.Keys(shippers), func(a, b *shipper) int { return cmp.Compare(a.number, b.number) })
}

// push offers a new shipment. The caller holds the depot's lock.
func (sh *shipper) push(s *Shipment) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	if sh.watched.covers(s.Notice) && sh.sending[s.ID] == nil && len(sh.sending) < maxShipments {
		sh.add(&delivery{Shipment: s, unasked: true, noticeDue: true, keyOnly: sh.watched.KeyOnly})
	}
}

// add is called under the depot's lock and the shipper's.
func (sh *shipper) add(d *delivery) {
	if sh.sibling.address != "" && !d.keyOnly {
		d.startReferring()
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
		sh.mu.Lock()
		defer sh.mu.Unlock()
		sh.watched = watched
		return err
	case kindShare:
		return sh.share(string(body))
	case kindDrop, kindReached, kindRefused:
		sh.note(kind, codec.NewReader(body))
		return nil
	case kindWant:
		request, err := peer.Decode[want](body)
		if err != nil || request.Offset < 0 {
			return fmt.Errorf("request for a shipment: %w", codec.ErrMalformed)
		}
		if sh.shipDetached(request); !sh.start(request) {
			return sh.conn.Send(kindGone, appendNumbers(nil, request.ID))
		}
		return nil
	}
	return unexpected(sh.peer.Name, kind)
}

// share records the address at which the caller serves its siblings, which lets it join chains. An empty address
// withdraws it.
func (sh *shipper) share(address string) error {
	if len(address) > maxAddress || address != "" && sh.peer.Role != status.Replica {
		return fmt.Errorf("offer to share: %w", codec.ErrMalformed)
	}
	sh.depot.mu.Lock()
	defer sh.depot.mu.Unlock()
	if sh.role() != status.Replica && address != sh.sibling.address {
		sh.sibling.address = address
		sh.sibling.goLast()
	}
	return nil
}

// note takes what the caller says of one delivery.
func (sh *shipper) note(kind peer.Kind, body *codec.Reader) {
	sh.mu.Lock()
	defer sh.mu.Unlock()
	d := sh.sending[body.Uint64()]
	switch {
	case d == nil:
	case kind == kindDrop:
		d.dropped = true
		parallel.Wake(sh.more)
	case kind == kindRefused:
		d.refused, d.referral = true, referral{}
		parallel.Wake(sh.more)
	default:
		offset := int64(min(body.Uint64(), uint64(d.spool.extent().size)))
		sh.moved += max(0, offset-d.offset)
		d.offset, d.detoured = offset, true
	}
}

// start begins or resumes the delivery that a caller has asked for. It returns false if the shipment cannot be sent.
func (sh *shipper) start(request want) bool {
	sh.depot.mu.Lock()
	defer sh.depot.mu.Unlock()
	if sh.depot.shipments[request.ID] == nil && !sh.mayPassUp(request) {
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
	if d := sh.sending[s.ID]; d != nil {
		if d.dropped || d.detoured || d.offset < request.Offset {
			d.offset, d.dropped, d.detoured = request.Offset, false, false
		}
		d.referral, d.keyOnly = referral{}, request.KeyOnly // the caller follows no referral now
		parallel.Wake(sh.more)
	} else if request.KeyOnly || time.Since(sh.pushed[s.ID]) >= pushMemory {
		sh.add(&delivery{Shipment: s, offset: request.Offset, keyOnly: request.KeyOnly})
	}
	return sh.sending[s.ID] != nil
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
	delete(sh.depot.watchers, sh)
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
		if d.dropped || d.noticeDue || d.referralDue || now.failure != nil || d.isComplete(now) {
			best = d
			break
		}
		if now.size <= d.offset || d.detoured || d.isSwitching() {
			continue
		}
		if best == nil || sh.goesBefore(d, best) {
			best = d
		}
	}
	if best != nil {
		state = *best
		if best.referralDue {
			best.referredAt = time.Now()
		}
		best.noticeDue, best.referralDue = false, false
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

// isSwitching reports whether the caller was referred to a sibling a moment ago. It is sent nothing while it connects,
// which leaves the link to the head of the chain.
func (d *delivery) isSwitching() bool {
	return d.referral.Hops > 0 && time.Since(d.referredAt) < time.Duration(d.referral.Hops)*hopCost/2
}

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
	case state.referralDue:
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
		sh.moved += by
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
