package transfer

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// Detached bundles are a shipment like any other to the node that takes them. One shipment has all the inline bundles of
// one ref, or of all refs, in a span of the log. It has no origin: it is named after the span's last entry, so any upstream
// that has the bundles in its log can make it when it is asked for. See protocol/window.go.

const (
	// detachedMark is the top two bits of such a shipment's ID. The ID of any other has the top bit set.
	detachedMark = 1
	// mixedBit is set in the ID of one that is for all refs. That takes the place of over mostUnmixed shipments, since each
	// costs every node a file and a stage.
	mixedBit    = 1 << 61
	mostUnmixed = 4
	// MaxSpan bounds the bytes of the records that Detach is given, unless there is only one.
	MaxSpan = 256 << 10
)

// Detach makes some of a run of records refer to shipments in place of their bundles. It asks detaches about each that
// has chunks inline. Once one is detached, so are the later ones of its ref, which could not be stored any sooner.
func Detach(records []store.Record, detaches func(store.Record) bool) {
	if at := slices.IndexFunc(records, func(r store.Record) bool { return !bundle.IsInline(r.Bundle) }); at >= 0 {
		defer Detach(records[at+1:], detaches) // no span reaches across another shipment, which it may build on
		records = records[:at]
	}
	byRef := map[reflog.Ref][]int{}
	var all []int
	for i, record := range records {
		if ref, ok := refOf(record); ok && (detaches(record) || byRef[ref] != nil) {
			byRef[ref], all = append(byRef[ref], i), append(all, i)
		}
	}
	spans, mixed := slices.Collect(maps.Values(byRef)), uint64(0)
	if len(spans) > mostUnmixed {
		spans, mixed = [][]int{all}, mixedBit
	}
	for _, span := range spans {
		first, last := records[span[0]].Entry, records[span[len(span)-1]].Entry
		reference := bundle.Refer(nil, bundle.Reference{ID: detachedID(first.After(), last) | mixed, After: first.After()})
		for _, i := range span {
			records[i].Bundle = reference
		}
	}
}

// refOf returns the first ref of a record that has a bundle.
func refOf(record store.Record) (ref reflog.Ref, ok bool) {
	if len(record.Bundle) == 0 || len(record.Entry.Changes) == 0 {
		return ref, false
	}
	return record.Entry.Changes[0].Ref, true
}

func detachedID(after reflog.Position, last *reflog.Entry) uint64 {
	return (binary.LittleEndian.Uint64(last.Hash[:])+uint64(after))<<3>>3 | detachedMark<<62
}

// IsDetached reports whether a shipment is of detached bundles.
func IsDetached(shipment bundle.Reference) bool { return shipment.ID>>62 == detachedMark }

func isMixed(shipment bundle.Reference) bool {
	return IsDetached(shipment) && shipment.ID&mixedBit != 0
}

// A follower asks for a detached shipment when its turn is near: among the first fetchAhead of its refs, and the first
// maxFetching of all. So a backlog of any length takes no more shipments, and none of them waits until it is given up.
const (
	fetchAhead  = 64
	maxFetching = 256
)

// Postpones reports whether a record's bundle is detached, and is to be fetched only by Replay.
func (x *Exchange) Postpones(record store.Record, shipments []bundle.Reference) bool {
	if len(shipments) != 1 || !IsDetached(shipments[0]) {
		return false
	}
	notice, before, fetching := bundle.NoticeOf(shipments[0], record.Entry), 0, 0
	x.backlog.mu.Lock()
	defer x.backlog.mu.Unlock()
	if first := x.backlog.awaiterOf[shipments[0].ID]; first != nil {
		return first.postponed
	}
	for _, d := range x.backlog.awaiters {
		if d.notice.Overlaps(notice) {
			before++
		}
		if !d.postponed {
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
	for _, d := range x.backlog.awaiters[:min(len(x.backlog.awaiters), fetchAhead)] {
		if d.postponed {
			d.postponed, due = false, append(due, d)
		}
	}
	x.backlog.mu.Unlock()
	for _, d := range due {
		x.Expect(bundle.Notice{Reference: d.shipments[0], Refs: d.notice.Refs}, d.position)
	}
}

// detachedIn returns the records whose bundles make a shipment, or none if this node's log does not have them all.
func (x *Exchange) detachedIn(shipment bundle.Reference) (span []store.Record) {
	var records []store.Record
	end := -1
	for after, size := shipment.After, 0; end < 0 && size <= MaxSpan; {
		more, _ := x.store.Records(after, frameSize) // what cannot be read is loaded by hash
		if len(more) == 0 {
			return nil
		}
		for _, record := range more {
			after, size = record.Entry.Position, size+len(record.Entry.Bytes())+len(record.Bundle)
		}
		records = append(records, more...)
		end = slices.IndexFunc(records, func(r store.Record) bool {
			return detachedID(shipment.After, r.Entry) == shipment.ID&^mixedBit
		})
	}
	if end < 0 {
		return nil
	}
	ref, _ := refOf(records[end])
	for _, record := range records[:end+1] {
		if its, ok := refOf(record); ok && (its == ref || isMixed(shipment)) {
			span = append(span, record)
		}
	}
	if slices.ContainsFunc(span, func(r store.Record) bool { return !bundle.IsInline(r.Bundle) }) {
		return nil
	}
	return span
}

// shipDetached makes the shipment that a caller wants, if that is of bundles in this node's log.
func (x *Exchange) shipDetached(request want) {
	if !IsDetached(request.Reference) || !x.store.KeepsHistory() || x.depot.find(request.ID) != nil {
		return
	}
	span := x.detachedIn(request.Reference)
	if len(span) == 0 {
		return
	}
	x.depot.mu.Lock()
	if x.depot.shipments[request.ID] != nil || len(x.depot.shipments) >= maxShipments || x.life.Err() != nil {
		x.depot.mu.Unlock()
		return
	}
	s := x.add(bundle.NoticeOf(request.Reference, span[0].Entry)) // it is pushed to nobody: the others have the bundles
	s.land(span[0].Entry.Position)
	x.depot.mu.Unlock()
	defer s.Release()
	var targets []chunk.Addr
	var commits []byte
	for _, record := range span {
		targets, commits = append(targets, record.Entry.Targets()...), codec.AppendBytes(commits, record.Bundle)
	}
	_ = s.produce(func(emit func(kind byte, body []byte) error) error { // the spool has the failure
		if err := emitRoots(emit, targets); err != nil {
			return err
		}
		return emit(partCommits, commits)
	})
}
