package transfer

import (
	"encoding/binary"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/store"
)

// A detached bundle is a shipment like any other to the node that takes it. But it has no origin: it is named after its
// entry, so any upstream that has the bundle in its log can make it when it is asked for. See protocol/window.go.

// Detach returns a record that refers to its bundle as a shipment.
func Detach(record store.Record) store.Record {
	return store.Record{Entry: record.Entry, Bundle: bundle.Refer(nil, detachedReference(record))}
}

func detachedReference(record store.Record) bundle.Reference {
	return bundle.Reference{ID: binary.LittleEndian.Uint64(record.Entry.Hash[:]) | 1<<63, After: record.Entry.After()}
}

// A follower asks for a detached bundle when its turn is near: among the first fetchAhead of its refs, and the first
// maxFetching of all. So a backlog of any length takes no more shipments, and none of them waits until it is given up.
const (
	fetchAhead  = 64
	maxFetching = 256
)

// Postpones reports whether a record's bundle is detached, and is to be fetched only by Replay.
func (x *Exchange) Postpones(record store.Record, shipments []bundle.Reference) bool {
	if len(shipments) != 1 || shipments[0] != detachedReference(record) {
		return false
	}
	notice, before, fetching := bundle.NoticeOf(shipments[0], record.Entry), 0, 0
	x.backlog.mu.Lock()
	defer x.backlog.mu.Unlock()
	for _, d := range x.backlog.entries {
		if len(d.shipments) > 0 && d.notice.Overlaps(notice) {
			before++
		}
		if len(d.shipments) > 0 && !d.postponed {
			fetching++
		}
		if before >= fetchAhead || fetching >= maxFetching {
			return true
		}
	}
	return false
}

// fetchPostponed asks for the postponed bundles at the front of the backlog.
func (x *Exchange) fetchPostponed() {
	var due []*deferred
	x.backlog.mu.Lock()
	for _, d := range x.backlog.entries[:min(len(x.backlog.entries), fetchAhead)] {
		if d.postponed {
			d.postponed, due = false, append(due, d)
		}
	}
	x.backlog.mu.Unlock()
	for _, d := range due {
		x.Expect(bundle.Notice{Reference: d.shipments[0], Refs: d.notice.Refs}, d.position)
	}
}

// shipDetached makes the shipment that a caller wants, if that is a bundle in this node's log.
func (x *Exchange) shipDetached(request want) {
	if !x.store.KeepsHistory() || x.depot.find(request.ID) != nil {
		return
	}
	records, err := x.store.Records(request.After, 0)
	if err != nil || len(records) == 0 {
		return
	}
	record := records[0]
	if detachedReference(record) != request.Reference || !bundle.IsInline(record.Bundle) {
		return
	}
	x.depot.mu.Lock()
	if x.depot.shipments[request.ID] != nil || len(x.depot.shipments) >= maxShipments || x.life.Err() != nil {
		x.depot.mu.Unlock()
		return
	}
	s := x.add(bundle.NoticeOf(request.Reference, record.Entry)) // it is pushed to nobody: the others have the bundle
	s.land(record.Entry.Position)
	x.depot.mu.Unlock()
	defer s.Release()
	_ = s.produce(func(emit func(kind byte, body []byte) error) error { // the spool has the failure
		if err := emitRoots(emit, record.Entry.Targets()); err != nil {
			return err
		}
		return emit(partChunks, record.Bundle)
	})
}
