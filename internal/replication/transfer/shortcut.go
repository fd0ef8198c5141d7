package transfer

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
)

// ShortCut is a node that has a relay's commits much sooner than the relay's best source does. It pushes the
// shipments for which that counts, and the best source the longer ones. It is never asked for anything.
type ShortCut struct {
	// Address is empty if there is no short cut.
	Address string
	// Saves is how much sooner a change comes this way.
	Saves     time.Duration
	RoundTrip time.Duration
}

const (
	// A short cut takes the shipments that it can bring in worthFactor times the time that it saves. It may share a
	// voter's uplink with the listed tree. While no more than half of the copies on that uplink are for short cuts,
	// they then cost less time than they save.
	worthFactor = 2
	// A new short cut is assumed to carry assumedRate bytes a second.
	assumedRate = 12.5e6
	// maxShortCut bounds a shipment on a short cut, so that the tree that the operator lists has all the bulk.
	maxShortCut = 4 << 20
	// A shipment shows a link's rate only if it is much longer than a packet, and than the part that it begins with.
	leastTimed = 96 << 10
)

// shortCut is the relay's present ShortCut, and what it has shown.
type shortCut struct {
	mu sync.Mutex
	ShortCut
	// rates are those of its latest shipments, in bytes a second. The best counts: a shared uplink slows them all,
	// while a loss slows only one, and would have done so on the tree too.
	rates [4]float64
	// limit is the length of the longest shipment that it takes.
	limit int64
	// changed is raised with a new address or limit.
	changed parallel.Signal
}

// SetShortCut replaces the short cut, or brings its times up to date.
func (x *Exchange) SetShortCut(to ShortCut) {
	c := &x.shortCut
	c.mu.Lock()
	defer c.mu.Unlock()
	if to.Address != c.Address {
		c.rates, c.limit = [...]float64{3: assumedRate}, 0
		c.changed.Raise()
	}
	c.ShortCut = to
	c.setLimit()
}

// setLimit follows the rate and the time saved, but not their noise, since both upstreams are told of each change.
func (c *shortCut) setLimit() {
	limit := min(int64(worthFactor*c.Saves.Seconds()*slices.Max(c.rates[:])), maxShortCut)
	if math.Abs(float64(limit-c.limit)) > float64(c.limit)/8 {
		c.limit = limit
		c.changed.Raise()
	}
}

// state returns a limit of zero if there is no short cut.
func (c *shortCut) state() (_ ShortCut, limit int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.ShortCut, c.limit
}

// timed takes the time in which a shipment came.
func (c *shortCut) timed(size int64, took time.Duration) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if size >= leastTimed && took > 0 {
		copy(c.rates[:], c.rates[1:])
		c.rates[len(c.rates)-1] = float64(size) / took.Seconds()
		c.setLimit()
	}
}

// noticed raises the rate a little for a shipment that is too long. One that is too low would otherwise never be
// measured again.
func (c *shortCut) noticed(size int64) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if best := slices.Max(c.rates[:]); c.limit > 0 && size > c.limit && best < assumedRate {
		c.rates[0] = best + best/16
		c.setLimit()
	}
}

// noticed takes a notice of a shipment that is open here. If the entry came first, the shipment was opened without its
// size, and so was not pushed to the relays that want only long ones. The caller holds the depot's lock.
func (s *Shipment) noticed(notice bundle.Notice) {
	s.x.shortCut.noticed(notice.Size)
	if s.Size != 0 {
		return
	}
	for _, sh := range s.x.depot.watchers {
		sh.mu.Lock()
		if sh.watched.Over > 0 && sh.watched.covers(notice) && sh.sending[s.ID] == nil && len(sh.sending) < maxShipments {
			sh.add(&delivery{Shipment: s, unasked: true, noticeDue: true})
		}
		sh.mu.Unlock()
	}
}

// awaitPush waits while a shipment comes by the short cut, or may be about to. It returns when the spool has ended, or
// when the rest should be asked of the best source.
func (s *Shipment) awaitPush() {
	way, limit := s.x.shortCut.state()
	if limit == 0 || s.Size > limit || s.IsCopy || s.ownSource.Load() != nil {
		return
	}
	// A loss that repair packets do not cover takes a round trip to mend, as asking the best source would.
	pusher, patience := s.x.session(way.Address, bulkService), way.RoundTrip+way.Saves
	began := time.Now()
	for size, parts := int64(0), pusher.parts.Load(); size <= 2*limit; {
		select {
		case <-s.spool.ended:
			if now := s.spool.extent(); now.failure == nil && s.pushedBy.Load() == pusher {
				s.x.shortCut.timed(now.size, time.Since(began))
			}
			return
		case <-pusher.life.Done():
			return
		case <-time.After(patience):
		}
		sizeBefore, partsBefore := size, parts
		size, parts = s.spool.extent().size, pusher.parts.Load()
		if isQueued := s.pushedBy.Load() == pusher && parts > partsBefore; size == sizeBefore && !isQueued {
			return
		}
	}
	pusher.post(kindDrop, appendNumbers(nil, s.ID)) // it is longer than its notice said
}
