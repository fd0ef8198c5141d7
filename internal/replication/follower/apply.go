package follower

import (
	"context"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// apply adds an entry to the store, with its chunks if they are all here. Otherwise it holds the entry back, if mayHold
// and its shipments are arriving, or else adds the entry alone, which opens a gap that fillGaps closes. It never waits
// for another node.
func (f *Follower) apply(ctx context.Context, record store.Record, mayHold bool) error {
	contents, err := f.transfer.Unpack(ctx, f.store.Latest(), record.Bundle)
	if err != nil && !chunk.IsMissing(err) {
		return err
	}
	arriving := f.expect(record.Entry, contents.Shipments)
	if len(arriving) > 0 && mayHold && f.hold(record, arriving) {
		return nil
	}
	kept := f.store.Keeps().Touches(record.Entry.Changes)
	if kept && f.store.ClaimRoom(contents.Chunks) == nil {
		err := f.store.Apply(ctx, store.Batch{Record: record, Chunks: contents.Chunks, Edits: contents.Edits})
		if err == nil {
			f.supersede(record.Entry)
		}
		if !chunk.IsMissing(err) {
			return err
		}
	}
	// The entry is for refs that this node does not keep, or it needs chunks that have yet to come, were pruned or do
	// not fit on the disk.
	if kept {
		f.transfer.Defer(record, contents.Shipments)
	}
	f.cache(contents)
	f.rewarm(record.Entry)
	return f.store.Apply(ctx, store.Batch{Record: record, MayLack: true})
}

// supersede stops a replica from fetching shipments that nothing needs any more, because an entry has deleted their ref
// or forced it elsewhere. The entry's own chunks must be present.
func (f *Follower) supersede(entry *reflog.Entry) {
	if f.opts.Self.Role != status.Replica || !f.store.HasGap() {
		return
	}
	for _, change := range entry.Changes {
		if (change.Kind == reflog.Delete || change.Kind == reflog.Force) && f.transfer.Supersede(change.Ref) {
			f.restartFill()
		}
	}
}

// cache keeps the chunks of a bundle that the store could not take. Queries and the filling of the gap find them there.
func (f *Follower) cache(contents bundle.Contents) {
	for i, c := range contents.Chunks {
		packed := contents.Packed[i]
		if packed == nil {
			packed = chunk.Pack(c.Data)
		}
		f.opts.Cache.Put(c.Addr, packed)
	}
}

// keepsUp reports whether the entries that arrive were made a moment ago.
func (f *Follower) keepsUp() bool {
	f.mu.Lock()
	defer f.mu.Unlock()
	return f.core.MayHold(f.opts.Clock())
}

// expect requests the shipments that an entry refers to, unless they are here or on their way. It returns a channel for
// each that is still arriving, which is closed once that has brought all that it will.
func (f *Follower) expect(entry *reflog.Entry, shipments []bundle.Reference) (arriving []<-chan struct{}) {
	for _, reference := range shipments {
		shipment := f.transfer.Expect(reference, entry, f.keepsUp())
		if shipment != nil && !parallel.IsClosed(shipment.Unloaded()) {
			arriving = append(arriving, shipment.Unloaded())
		}
		shipment.Release()
	}
	return arriving
}
