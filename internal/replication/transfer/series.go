package transfer

import (
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
)

const (
	// keptVolumes bounds the volumes of a shared copy that a node has at a time. Takers can be so far apart, and still
	// share. A copy with one taker needs ownVolumes.
	keptVolumes, ownVolumes = 8, 2
	// A copy is made from one view, whose files no collection can free. On a full disk it is given up after longestPin,
	// and its takers go on in another.
	longestPin = time.Minute
)

var errNoRoom = errors.New("it has no room for another shipment")

// series is a copy on one node: a window that moves along its volumes, each of which is a shipment. The node makes or
// fetches one volume more than its foremost taker has asked for, and drops the oldest to make room.
type series struct {
	x *Exchange
	// first is the notice of volume 0, whose ID names the copy.
	first bundle.Notice
	// life ends when the series is closed.
	life context.Context
	end  context.CancelFunc
	// moved is raised when a taker has come further, or left.
	moved parallel.Signal

	// The depot's lock guards the rest.

	// after is the place in another copy from which this one goes on, or zero. It is nil unless the copy is shared.
	after *bookmark
	// volumes are held, and in order. The last is still empty, so that it exists before any taker can ask for it.
	volumes []*Shipment
	takers  takers
	failed  bool
	// viewTakenAt is zero unless this node is making the copy.
	viewTakenAt time.Time
}

// openSeries begins a series at some volume, seats its first taker there, and has fill add to it.
func (x *Exchange) openSeries(taker string, at bundle.Notice, fill func(*series) error) (seat, error) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if x.life.Err() != nil || len(x.depot.shipments) >= maxShipments {
		return seat{}, errNoRoom
	}
	c := &series{x: x, first: at.OfVolume(0), takers: newTakers(time.Now())}
	c.life, c.end = context.WithCancel(x.life)
	if broken := x.depot.copies[c.first.ID]; broken != nil {
		broken.close()
	}
	x.depot.copies[c.first.ID] = c
	c.openVolume(at.Volume)
	x.spawn(func() {
		err := fill(c)
		x.depot.mu.Lock()
		defer x.depot.mu.Unlock()
		c.failed, c.viewTakenAt = err != nil, time.Time{}
		c.endVolumes(err)
	})
	return seat{c, c.take(taker, at.Volume)}, nil
}

func (c *series) openVolume(number uint64) {
	notice := c.first.OfVolume(number)
	if left := c.x.depot.shipments[notice.ID]; left != nil {
		left.drop()
	}
	c.volumes = append(c.volumes, c.x.add(notice))
}

// endVolumes fails those that are not complete.
func (c *series) endVolumes(cause error) {
	for _, v := range c.volumes {
		v.spool.end(errors.Join(errEnded, cause))
	}
}

// close leaves the volumes to the depot's sweep, since siblings may still be reading them. The caller holds the depot's
// lock.
func (c *series) close() {
	if c.x.depot.copies[c.first.ID] != c {
		return
	}
	delete(c.x.depot.copies, c.first.ID)
	c.end()
	c.endVolumes(nil)
	for _, v := range c.volumes {
		v.holds--
	}
	if c.after == nil {
		c.dropVolumes()
	}
}

func (c *series) dropVolumes() {
	for _, v := range c.volumes {
		v.drop()
	}
}

// isUnwanted reports whether the sweep should close the series. The caller holds the depot's lock.
func (c *series) isUnwanted(diskIsFull bool, now time.Time) bool {
	idle, pinsLong := c.takers.idleFor(now), !c.viewTakenAt.IsZero() && now.Sub(c.viewTakenAt) >= longestPin
	return idle >= shipmentGrace || diskIsFull && (idle >= 2*aliveInterval || pinsLong)
}

// volume returns nil if that is outside the window. The caller holds the depot's lock.
func (c *series) volume(number uint64) *Shipment {
	if i := number - c.volumes[0].Volume; i < uint64(len(c.volumes)) {
		return c.volumes[i]
	}
	return nil
}

// take records that a taker is at a volume, and returns that or nil. The caller holds the depot's lock.
func (c *series) take(taker string, number uint64) *Shipment {
	v := c.volume(number)
	if v != nil && c.takers.hear(taker, number, time.Now()) {
		c.moved.Raise()
	}
	return v
}

// nextVolume waits until the empty volume is wanted and has room, and returns it to be filled.
func (c *series) nextVolume() (*Shipment, error) {
	for c.life.Err() == nil {
		moved := c.moved.Next()
		if v := c.tryNextVolume(); v != nil {
			return v, nil
		}
		parallel.AwaitFor(c.life, moved, aliveInterval) // patience runs out, and the disk changes, without a signal
	}
	return nil, c.life.Err()
}

func (c *series) tryNextVolume() *Shipment {
	isCrowded := c.x.store.SpoolsAreCrowded()
	c.x.depot.mu.Lock()
	defer c.x.depot.mu.Unlock()
	room := keptVolumes
	if isCrowded {
		room = 1
	} else if c.after == nil {
		room = ownVolumes
	}
	next, surplus := c.volumes[len(c.volumes)-1], max(0, len(c.volumes)-room)
	if c.life.Err() != nil || !c.takers.allow(c.volumes[surplus].Volume, next.Volume, time.Now()) {
		return nil
	}
	for _, v := range c.volumes[:surplus] {
		v.drop()
		delete(c.x.depot.shipments, v.ID)
	}
	c.volumes = slices.Delete(c.volumes, 0, surplus)
	c.openVolume(next.Volume + 1)
	return next
}

// hearTaker takes the word of a caller that is at a volume of a copy.
func (d *depot) hearTaker(taker string, id, volume uint64) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if c := d.copies[id]; c != nil {
		c.take(taker, volume)
	}
}
