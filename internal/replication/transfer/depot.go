package transfer

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	// maxShipments bounds the shipments that a node takes from others, each of which has a file open. The chunks of
	// further commits are loaded by hash.
	maxShipments = 1024
	// A voter or a relay keeps the latest shipments that have landed, which means that their entries have come.
	// Followers that catch up may ask for them.
	keptShipments = maxShipments / 2
	keptBytes     = 1 << 30
	// keptShare is the part of the disk's spare room that they may take.
	keptShare = 8
	// shipmentGrace is how long a shipment that nobody holds is kept. Its entry may be on its way, or another node may
	// be about to ask for it.
	shipmentGrace = 10 * time.Second
	// unloadedFor is the longest that a landed shipment keeps its chunks for the filling of a gap.
	unloadedFor = 5 * time.Minute
	// maxLoose bounds the shipments whose chunks are kept although some were missing, since each may hold megabytes of
	// memory.
	maxLoose      = 16
	sweepInterval = time.Second
)

// depot holds the shipments that are on this node. Shipments only save time: whatever one does not bring is loaded by
// hash.
type depot struct {
	// arriving and arrived have a token for each shipment that is being unpacked. See maxUnloading.
	arriving, arrived chan struct{}
	packing           *semaphore.Weighted
	// beginning is held while a shared copy is looked up or begun, so that only one is made.
	beginning *semaphore.Weighted

	// mu also guards the fields of each Shipment that say so.
	mu        sync.Mutex
	shipments map[uint64]*Shipment
	// pulls has the roots of each pull that can be steered.
	pulls map[*pull][]chunk.Addr
	// watchers are told of each new shipment, under mu.
	watchers []*shipper
	sweeping bool
	// wasPrompt says that the latest shipment was in soon after its entry.
	wasPrompt bool
	// copies are found by the ID of their first volume.
	copies map[uint64]*series
}

// Shipment is the stream of one commit's chunks, as far as it has reached this node.
type Shipment struct {
	bundle.Notice
	x     *Exchange
	spool *spool
	// life ends when the shipment is dropped.
	life context.Context
	drop context.CancelFunc
	// fillsGap says that the store has a gap which this shipment fills, so its bytes count as progress.
	fillsGap atomic.Bool
	// upstreamHas is the size of the upstream's spool, as a detour last heard.
	upstreamHas atomic.Int64
	// ownSource, if set, says where it comes from, in place of the node's sources.
	ownSource ownSource

	// The depot's lock guards the rest.
	holds  int
	idleAt time.Time
	// position is the position of the shipment's entry, or zero until this node or a caller has seen that entry.
	position reflog.Position
	landedAt time.Time
	// unloading is nil on a node that only passes the shipment on.
	unloading *unloading
	// fanOuts has the trees of the near replicas and of the others, once planned. A nil one means that none shares.
	fanOuts map[bool]*fanOut
	// detour is the latest, on a replica that was referred to its siblings.
	detour *detour
	// goneAt is the last source that lacked it, while there was another to ask.
	goneAt atomic.Pointer[string]
}

// open finds or creates a shipment, takes a hold on it, and reports whether it is new. The caller holds the depot's
// lock.
func (x *Exchange) open(notice bundle.Notice) (s *Shipment, isNew bool) {
	d := &x.depot
	s = d.shipments[notice.ID]
	if s != nil {
		s.holds++
		return s, false
	}
	s = x.add(notice)
	for _, watcher := range d.watchers {
		watcher.push(s)
	}
	return s, true
}

// add creates a shipment with one hold on it. The caller holds the depot's lock.
func (x *Exchange) add(notice bundle.Notice) *Shipment {
	d := &x.depot
	if isMixed(notice.Reference) {
		notice.Refs = nil // the entry that tells of it names only its own
	}
	s := &Shipment{Notice: notice, x: x, spool: newSpool(x.store.NewSpool()), fanOuts: map[bool]*fanOut{}, holds: 1}
	s.life, s.drop = context.WithCancel(x.life)
	context.AfterFunc(s.life, s.spool.close)
	d.shipments[notice.ID] = s
	if !d.sweeping {
		d.sweeping = true
		x.spawn(x.sweepRegularly)
	}
	return s
}

// spawn starts a task, unless the exchange is closed. The caller holds the depot's lock.
func (x *Exchange) spawn(task func()) {
	if x.life.Err() == nil {
		x.tasks.Go(task)
	}
}

// Release ends one hold. A shipment is dropped only while nobody holds it. It may be called on nil.
func (s *Shipment) Release() {
	if s == nil {
		return
	}
	s.x.depot.mu.Lock()
	defer s.x.depot.mu.Unlock()
	s.holds, s.idleAt = s.holds-1, time.Now()
}

// touch keeps a shipment for another shipmentGrace.
func (s *Shipment) touch() {
	s.x.depot.mu.Lock()
	defer s.x.depot.mu.Unlock()
	s.idleAt = time.Now()
}

// Landed says that the entry at a position refers to a shipment.
func (x *Exchange) Landed(id uint64, position reflog.Position) {
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	if s := x.depot.shipments[id]; s != nil {
		s.land(position)
	} else if x.store != nil {
		x.store.ShipmentIsDue(id)
	}
}

func (s *Shipment) land(position reflog.Position) {
	if s.position == 0 && position != 0 {
		s.position, s.landedAt = position, time.Now()
	}
}

func (d *depot) find(id uint64) *Shipment {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.shipments[id]
}

// awaitUnloaded waits for the shipments that match to be unloaded, however that ends. matches runs under the lock.
func (d *depot) awaitUnloaded(ctx context.Context, matches func(*Shipment) bool) error {
	var awaited []*unloading
	d.mu.Lock()
	for _, s := range d.shipments {
		if s.unloading != nil && matches(s) {
			awaited = append(awaited, s.unloading)
			s.fillsGap.Store(s.position != 0)
		}
	}
	d.mu.Unlock()
	for _, u := range awaited {
		if err := parallel.Await(ctx, u.done); err != nil {
			return err
		}
	}
	return nil
}

// Await waits until those of the shipments that this node is taking have brought all that they will.
func (x *Exchange) Await(ctx context.Context, shipments []bundle.Reference) error {
	if len(shipments) == 0 {
		return nil
	}
	return x.depot.awaitUnloaded(ctx, func(s *Shipment) bool { return slices.Contains(shipments, s.Reference) })
}

// AwaitFrom is like Await, but takes the rest of the shipments from the node at address, which has their entry. Their
// origin may be dead or slow by now.
func (x *Exchange) AwaitFrom(ctx context.Context, address string, shipments []bundle.Reference) error {
	return x.depot.awaitUnloaded(ctx, func(s *Shipment) bool {
		awaited := slices.Contains(shipments, s.Reference)
		if awaited {
			s.ownSource.set(address)
		}
		return awaited
	})
}

func (x *Exchange) sweepRegularly() {
	for more := true; more && parallel.Sleep(x.life, sweepInterval); {
		x.sweep(x.store.Stats().Failure != nil)
		x.depot.mu.Lock()
		more = len(x.depot.shipments) > 0
		x.depot.sweeping = more
		x.depot.mu.Unlock()
	}
}

// MakeRoom drops the shipments that are kept only in case another node asks. A pass that begins afterwards finds no
// lease of theirs.
func (x *Exchange) MakeRoom() {
	for _, u := range x.sweep(true) {
		<-u.ended
	}
}

// sweep drops what is no longer needed. It returns the unloadings that have only to give up their chunks.
func (x *Exchange) sweep(diskIsFull bool) (ending []*unloading) {
	d, room := &x.depot, min(keptBytes, x.store.Room().Spare/keptShare)
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, c := range d.copies {
		if c.isUnwanted(diskIsFull, time.Now()) {
			c.close()
		}
	}
	wholeAt, oldest := x.store.WholeAt(), x.store.Oldest()
	var loose int
	var size int64
	latestFirst := func(a, b *Shipment) int { return cmp.Compare(b.position, a.position) }
	for later, s := range slices.SortedFunc(maps.Values(d.shipments), latestFirst) {
		// The oldest make room for those that are still to come, or a long backlog would end up being loaded by hash.
		isSurplus := s.position != 0 && later >= keptShipments
		idle := s.holds == 0 && !s.spool.isAwaited() && (diskIsFull || isSurplus || time.Since(s.idleAt) >= shipmentGrace)
		if u := s.unloading; s.position != 0 && u != nil && u.life.Err() == nil {
			if !parallel.IsClosed(u.done) {
				continue
			}
			if u.err != nil {
				loose++
			}
			if wholeAt < s.position && time.Since(s.landedAt) < unloadedFor && !isSurplus &&
				(u.err == nil || loose <= maxLoose && !diskIsFull) {
				continue
			}
			u.letGo()
		}
		now := s.spool.extent()
		keep := x.role() != status.Replica && !diskIsFull && s.position > oldest && now.ended && now.failure == nil
		if keep {
			size += now.size
		}
		if idle && (!keep || isSurplus || size > room) {
			s.drop()
			delete(d.shipments, s.ID)
		}
		if u := s.unloading; u != nil && u.life.Err() != nil && parallel.IsClosed(u.done) {
			ending = append(ending, u)
		}
	}
	return ending
}
