package transfer

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// maxBacklog bounds the memory of the backlog. Beyond it the oldest entries are dropped, and their chunks are fetched
// by hash.
const maxBacklog = 32 << 20

// backlog holds the bundles of the entries that were applied without their chunks, oldest first. Each commit is an edit
// of the one before it, so while one is missing, all that follow it wait here. Replaying them needs no other node,
// which is why a gap closes however fast commits come.
type backlog struct {
	mu      sync.Mutex
	entries []*deferred
	bytes   int
	// crossedAt is the latest entry that may build on a shipment for another ref, as a merge does.
	crossedAt reflog.Position
	// replaying is the entry that Replay is at, or nil.
	replaying atomic.Pointer[deferred]
}

type deferred struct {
	position  reflog.Position
	bundle    []byte
	shipments []bundle.Reference
	notice    bundle.Notice
	// replayed is closed when the entry has left the backlog.
	replayed chan struct{}
}

func (d *deferred) weight() int { return len(d.bundle) + 512 }

// claims reports whether the entry refers to a shipment, which has then landed. If Expect passed it over and it was
// pushed afterwards, it would otherwise wait for its entry while the entry waited for it. The caller holds the depot's
// lock.
func (d *deferred) claims(s *Shipment) bool {
	refers := slices.Contains(d.shipments, s.Reference)
	if refers {
		s.land(d.position)
	}
	return refers
}

// Expect is Receive and Landed for a shipment that an entry refers to. A node that is far behind asks only for those of
// recent entries, which are being pushed anyway. Its source has dropped the oldest, and a copy would bring the others a
// second time.
func (x *Exchange) Expect(shipment bundle.Reference, entry *reflog.Entry, isRecent bool) *Shipment {
	if !isRecent && x.isFarBehind() && x.depot.find(shipment.ID) == nil {
		return nil
	}
	defer x.Landed(shipment.ID, entry.Position)
	return x.Receive(bundle.NoticeOf(shipment, entry), "")
}

// isFarBehind reports whether the store's gap is long enough for a copy.
func (x *Exchange) isFarBehind() bool {
	wholeAt, head := x.store.WholeAt(), x.store.Head()
	return head.Holes().Count(wholeAt, head.Position) > shortGap
}

// Defer keeps the bundle of an entry that is applied without its chunks, until Replay can store them.
func (x *Exchange) Defer(record store.Record, shipments []bundle.Reference) {
	view := x.store.View()
	defer view.Release()
	followsLacking := slices.ContainsFunc(record.Entry.OldTargets(), func(old chunk.Addr) bool {
		present, _ := view.Has(old)
		return !present
	})
	d := &deferred{
		position: record.Entry.Position, bundle: record.Bundle, shipments: shipments,
		notice: bundle.NoticeOf(bundle.Reference{}, record.Entry), replayed: make(chan struct{}),
	}
	b := &x.backlog
	b.mu.Lock()
	defer b.mu.Unlock()
	if n := len(b.entries); n > 0 && b.entries[n-1].position >= d.position {
		return // it came on two links
	}
	if len(shipments) == 0 && !followsLacking {
		b.crossedAt = d.position
	}
	b.entries, b.bytes = append(b.entries, d), b.bytes+d.weight()
	for b.bytes > maxBacklog {
		b.dropFirst()
	}
}

func (b *backlog) dropFirst() {
	first := b.entries[0]
	b.entries[0] = nil
	b.entries, b.bytes = b.entries[1:], b.bytes-first.weight()
	close(first.replayed)
}

// advance removes done, if that is still there, and returns the oldest entry, or nil.
func (b *backlog) advance(done *deferred) *deferred {
	b.mu.Lock()
	defer b.mu.Unlock()
	if len(b.entries) > 0 && b.entries[0] == done {
		b.dropFirst()
	}
	if len(b.entries) == 0 {
		return nil
	}
	return b.entries[0]
}

// awaitBases waits until the entries that a shipment may build on have been replayed. It ignores those up to wholeAt,
// whose chunks are present.
func (b *backlog) awaitBases(ctx context.Context, notice bundle.Notice, wholeAt reflog.Position) error {
	var last *deferred
	b.mu.Lock()
	for _, d := range b.entries {
		if wholeAt < d.position && d.position <= notice.After && d.notice.Overlaps(notice) {
			last = d
		}
	}
	b.mu.Unlock()
	if last == nil {
		return nil
	}
	return parallel.Await(ctx, last.replayed)
}

// Replay stores the chunks of the deferred entries up to a position, each after its shipments. It skips an entry that
// cannot be stored. The fill that follows then fetches what is missing, or reports the cause.
func (x *Exchange) Replay(ctx context.Context, until reflog.Position) error {
	defer x.backlog.replaying.Store(nil)
	for d := x.backlog.advance(nil); d != nil && d.position <= until; d = x.backlog.advance(d) {
		x.backlog.replaying.Store(d)
		if err := x.depot.awaitUnloaded(ctx, d.claims); err != nil {
			return err
		}
		if err := x.applyBundle(ctx, d.bundle); err != nil && ctx.Err() != nil {
			return ctx.Err()
		}
	}
	return x.depot.awaitUnloaded(ctx, func(s *Shipment) bool { return s.position != 0 && s.position <= until })
}

// applyBundle stores the chunks of a small commit as if they had come with their entry, so that deltas stay deltas.
func (x *Exchange) applyBundle(ctx context.Context, packed []byte) error {
	contents, err := x.Unpack(ctx, x.store.Latest(), packed)
	if err != nil || len(contents.Chunks) == 0 {
		return err
	}
	defer x.awaited.brought(contents.Chunks...)
	if err := x.store.ClaimRoom(contents.Chunks); err != nil {
		return err
	}
	return x.store.Apply(ctx, store.Batch{Chunks: contents.Chunks, Edits: contents.Edits})
}

// Supersede drops the shipments for a ref that was deleted, or forced to a commit that is present, and reports whether
// there were any. Only a node that keeps no history may call it.
func (x *Exchange) Supersede(ref reflog.Ref) (found bool) {
	x.backlog.mu.Lock()
	neededUntil := max(x.backlog.crossedAt, x.store.WholeAt())
	x.backlog.mu.Unlock()
	x.depot.mu.Lock()
	defer x.depot.mu.Unlock()
	for _, s := range x.depot.shipments {
		if s.position > neededUntil && s.life.Err() == nil && slices.Equal(s.Refs, []reflog.Ref{ref}) {
			s.drop()
			found = true
		}
	}
	return found
}
