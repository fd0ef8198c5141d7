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
