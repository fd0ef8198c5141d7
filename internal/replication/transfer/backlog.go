package transfer

import (
	"context"
	"slices"
	"sync"
	"time"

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
	// awaiters has those that are the first to name their shipments, and awaiterOf the same by the first one's ID.
	awaiters  []*deferred
	awaiterOf map[uint64]*deferred
	queues    refQueues
	// crossedAt is the latest entry that may build on a shipment for another ref, as a merge does.
	crossedAt reflog.Position
	// shortfall is nil unless the latest Replay has left something to the fill that is under way.
	shortfall *shortfall
}

// shortfall is what a Replay could not store. Later shipments for the same refs wait until it has been fetched. Otherwise
// each would lack its bases and be fetched a second time by hash, during which more would come.
type shortfall struct {
	until   reflog.Position
	notices []bundle.Notice
	// over is closed when the fill has ended.
	over chan struct{}
}

type deferred struct {
	position  reflog.Position
	at        time.Time
	bundle    []byte
	sum       reflog.BundleSum
	shipments []bundle.Reference
	// alone names a shipment with only this entry's bundle, if that is detached.
	alone   bundle.Reference
	notice  bundle.Notice
	targets []chunk.Addr
	// postponed says that an awaiter's one shipment has not been asked for. The backlog's lock guards it.
	postponed bool
	// replayed is closed when the entry has left the backlog.
	replayed chan struct{}
}

func (d *deferred) weight() int { return len(d.bundle) + 512 }

// Defer keeps the bundle of an entry that is applied without its chunks, until Replay can store them.
func (x *Exchange) Defer(record store.Record, shipments []bundle.Reference, postponed bool) {
	view := x.store.View()
	defer view.Release()
	followsLacking := slices.ContainsFunc(record.Entry.OldTargets(), func(old chunk.Addr) bool {
		present, _ := view.Has(old)
		return !present
	})
	d := &deferred{
		position: record.Entry.Position, bundle: record.Bundle, shipments: shipments, targets: record.Entry.Targets(),
		postponed: postponed, at: time.Now(), sum: record.Entry.BundleSum,
		notice: bundle.NoticeOf(bundle.Reference{}, record.Entry), replayed: make(chan struct{}),
	}
	if len(shipments) == 1 && IsDetached(shipments[0]) {
		d.alone = bundle.Reference{ID: detachedID(record.Entry.After(), record.Entry), After: record.Entry.After()}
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
	b.queues.add(d)
	if len(shipments) > 0 && b.awaiterOf[shipments[0].ID] == nil {
		if b.awaiterOf == nil {
			b.awaiterOf = map[uint64]*deferred{}
		}
		b.awaiters, b.awaiterOf[shipments[0].ID] = append(b.awaiters, d), d
	}
	for b.bytes > maxBacklog {
		b.dropFirst()
	}
}

func (b *backlog) dropFirst() {
	first := b.entries[0]
	b.entries[0] = nil
	b.entries, b.bytes = b.entries[1:], b.bytes-first.weight()
	b.queues.remove(first)
	if len(b.awaiters) > 0 && b.awaiters[0] == first {
		b.awaiters[0], b.awaiters = nil, b.awaiters[1:]
		delete(b.awaiterOf, first.shipments[0].ID)
	}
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
	if last != nil {
		if err := parallel.Await(ctx, last.replayed); err != nil {
			return err
		}
	}
	b.mu.Lock()
	short := b.shortfall
	waits := short != nil && notice.After >= short.until && slices.ContainsFunc(short.notices, notice.Overlaps)
	b.mu.Unlock()
	if waits {
		ctx, cancel := context.WithTimeout(ctx, turnPatience)
		defer cancel()
		_ = parallel.Await(ctx, short.over) // without its bases it still brings the chunks that are whole
	}
	return nil
}

func (b *backlog) fallShort(d *deferred, until reflog.Position) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shortfall == nil {
		b.shortfall = &shortfall{until: until, over: make(chan struct{})}
	}
	b.shortfall.notices = append(b.shortfall.notices, d.notice)
}

func (b *backlog) endShortfall() {
	b.mu.Lock()
	defer b.mu.Unlock()
	if b.shortfall != nil {
		close(b.shortfall.over)
		b.shortfall = nil
	}
}

// Replayed is the position up to which no entry waits for Replay.
func (x *Exchange) Replayed() reflog.Position {
	head := x.store.Head().Position // first, since an entry is deferred before it is applied
	if first := x.backlog.advance(nil); first != nil {
		return min(head, first.position-1)
	}
	return head
}

// Replay stores the chunks of the deferred entries up to a position, each after its shipments. It skips an entry that
// cannot be stored. The fill that follows then fetches what is missing, or reports the cause.
func (x *Exchange) Replay(ctx context.Context, until reflog.Position) error {
	x.backlog.endShortfall()
	defer x.brought.Raise()
	for d := x.backlog.advance(nil); d != nil && d.position <= until; d = x.backlog.advance(d) {
		x.brought.Raise()
		x.fetchPostponed()
		if err := x.Await(ctx, d.shipments); err != nil {
			return err
		}
		if !x.KeepScripts(ctx, store.Record{Bundle: d.bundle}, d.sum) {
			if _, err := x.applyBundle(ctx, d.bundle); err != nil && ctx.Err() != nil {
				return ctx.Err()
			}
		}
		if len(x.lacking(d.targets)) > 0 {
			x.backlog.fallShort(d, until)
		} else {
			x.progress.add(uint64(len(d.bundle)))
		}
	}
	return x.depot.awaitUnloaded(ctx, func(s *Shipment) bool { return s.position != 0 && s.position <= until })
}

// KeepScripts reports whether it has applied a record with the scripts of its leaves. Its entry, which may be nil, has the sum.
// A node with a gap needs that to keep up with a rush, since its bases are scripts and so are slow to read. Whatever fails
// here is met again when the bundle is unpacked in full.
func (x *Exchange) KeepScripts(ctx context.Context, record store.Record, sum reflog.BundleSum) bool {
	if x.store.IsArchive() || x.store.Keeps().Partial || !bundle.IsVouchedFor(record.Bundle, sum) {
		return false
	}
	made, err := bundle.UnpackButLeaves(ctx, x.opts.Format, x.store, record.Bundle)
	return err == nil && x.store.Apply(ctx, store.Batch{Record: record, Chunks: made.Chunks, Edits: made.Edits, Leaves: made.Leaves}) == nil
}

// applyBundle stores the chunks of a small commit as if they had come with their entry, so that deltas stay deltas. It
// returns the address of the first chunk.
func (x *Exchange) applyBundle(ctx context.Context, packed []byte) (root chunk.Addr, err error) {
	contents, err := x.Unpack(ctx, x.store, packed)
	if err != nil || len(contents.Chunks) == 0 {
		return root, err
	}
	if err := x.store.ClaimRoom(ctx, contents.Chunks); err != nil {
		return root, err
	}
	return contents.Chunks[0].Addr, x.store.Apply(ctx, store.Batch{Chunks: contents.Chunks, Edits: contents.Edits})
}

// Supersede drops the shipments for a ref that was deleted, or forced to a commit that is present, and reports whether
// there were any. Only a node that keeps no history may call it.
func (x *Exchange) Supersede(ref reflog.Ref) (found bool) {
	x.backlog.mu.Lock()
	neededUntil := max(x.backlog.crossedAt, x.store.WholeAt())
	for _, d := range x.backlog.awaiters {
		if d.postponed && d.position > neededUntil && !isMixed(d.shipments[0]) && slices.Equal(d.notice.Refs, []reflog.Ref{ref}) {
			d.postponed, found = false, true
		}
	}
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
