package transfer

import (
	"context"
	"slices"
	"time"

	"golang.org/x/time/rate"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/codec"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// The backlog is replayed in the order of the log. So once one commit of a quiet ref is in it, all that follow wait for a
// flood on other refs, although their bundles are here. A read of that ref therefore pulls it forward: the few bundles that
// it lacks are fetched each by itself, and its commits are stored ahead of their turn. See journal/a-read-pulls-its-branch.md.

const (
	// A ref is not pulled if it lacks over maxPulled bundles. To read it by hash then costs less.
	maxPulled = 64
	// What is pulled crosses the link again in its turn, so it is bounded to pullRate bytes a second.
	pullRate  = 128 << 10
	pullBurst = 4 * MaxSpan
	// pullPatience ends a pull whose link is too slow for it.
	pullPatience = 5 * time.Second
)

// refQueues has the deferred entries that change one ref, and that no pull has stored. The backlog's lock guards it.
type refQueues struct {
	byRef    map[reflog.Ref]*refQueue
	byTarget map[chunk.Addr]*deferred
	// mixedAt is the latest entry whose shipment is for all refs.
	mixedAt reflog.Position
	budget  *rate.Limiter
}

type refQueue struct {
	entries []*deferred
	// pulled is closed when the pull that is under way has ended. It is nil if there is none.
	pulled chan struct{}
	// stuckAt is an entry that a pull could not store. No other is tried while it is in the queue.
	stuckAt reflog.Position
}

func (d *deferred) isQueued() bool { return len(d.notice.Refs) == 1 && len(d.targets) == 1 }

func (q *refQueues) add(d *deferred) {
	if slices.ContainsFunc(d.shipments, isMixed) {
		q.mixedAt = d.position
	}
	if !d.isQueued() {
		return
	} else if q.byRef == nil {
		q.byRef, q.byTarget, q.budget = map[reflog.Ref]*refQueue{}, map[chunk.Addr]*deferred{}, rate.NewLimiter(pullRate, pullBurst)
	}
	ref := d.notice.Refs[0]
	if q.byRef[ref] == nil {
		q.byRef[ref] = &refQueue{}
	}
	q.byRef[ref].entries, q.byTarget[d.targets[0]] = append(q.byRef[ref].entries, d), d
}

// remove takes an entry that is the first of its ref, or has been removed before.
func (q *refQueues) remove(d *deferred) {
	if !d.isQueued() {
		return
	}
	ref := d.notice.Refs[0]
	queue := q.byRef[ref]
	if queue == nil || queue.entries[0] != d {
		return
	}
	if queue.entries[0], queue.entries = nil, queue.entries[1:]; len(queue.entries) == 0 {
		delete(q.byRef, ref)
	}
	if q.byTarget[d.targets[0]] == d {
		delete(q.byTarget, d.targets[0])
	}
}

// pullable returns the entries of a queue, or none if they come as soon in their turn, or are too many.
func (b *backlog) pullable(queue *refQueue) []*deferred {
	if len(queue.entries) == 0 || queue.entries[0] == b.entries[0] || queue.entries[0].position <= queue.stuckAt {
		return nil
	}
	isTangled := b.queues.mixedAt >= b.entries[0].position // then every shipment waits for those before it
	lacking := 0
	for _, d := range queue.entries {
		if len(d.shipments) == 0 {
			continue
		} else if lacking++; lacking > maxPulled || d.alone.ID == 0 || !isTangled || b.queues.budget.Tokens() <= 0 {
			return nil
		}
	}
	return slices.Clone(queue.entries)
}

// pullForward takes a chunk that a query lacks. If that is a commit whose ref is being pulled, it returns what is closed
// at the end of that.
func (x *Exchange) pullForward(addr chunk.Addr) <-chan struct{} {
	b := &x.backlog
	b.mu.Lock()
	d := b.queues.byTarget[addr]
	if d == nil {
		b.mu.Unlock()
		return nil
	}
	queue := b.queues.byRef[d.notice.Refs[0]]
	var entries []*deferred
	if queue.pulled == nil {
		if entries = b.pullable(queue); entries != nil {
			queue.pulled = make(chan struct{})
		}
	}
	pulled := queue.pulled
	b.mu.Unlock()
	if entries != nil {
		x.depot.mu.Lock()
		defer x.depot.mu.Unlock()
		x.spawn(func() { x.pullQueue(queue, entries) })
	}
	return pulled
}

// pullQueue goes on with the entries that have come meanwhile, since the next would otherwise lack its base too.
func (x *Exchange) pullQueue(queue *refQueue, entries []*deferred) {
	ctx, cancel := context.WithTimeout(x.life, pullPatience)
	defer cancel()
	for b := &x.backlog; entries != nil; {
		stored := x.storeAhead(ctx, entries)
		b.mu.Lock()
		for _, d := range entries[:stored] {
			b.queues.remove(d)
		}
		if stored < len(entries) && ctx.Err() == nil {
			queue.stuckAt = entries[stored].position
		}
		if entries = b.pullable(queue); entries == nil || ctx.Err() != nil {
			close(queue.pulled)
			queue.pulled, entries = nil, nil
		}
		b.mu.Unlock()
	}
}

// storeAhead returns how many of a ref's entries it has stored. Replay stores them again, which changes nothing.
func (x *Exchange) storeAhead(ctx context.Context, entries []*deferred) int {
	shipments := make([]*Shipment, len(entries))
	x.depot.mu.Lock()
	for i, d := range entries {
		if shipments[i] = x.fetchUrgently(bundle.Notice{Reference: d.alone, Refs: d.notice.Refs}); shipments[i] != nil {
			shipments[i].land(d.position)
			defer shipments[i].Release()
		}
	}
	x.depot.mu.Unlock()
	for i, d := range entries {
		packed := d.bundle
		if shipments[i] != nil {
			packed = shipments[i].onlyCommit(ctx)
			x.backlog.queues.budget.ReserveN(time.Now(), min(len(packed), pullBurst))
		}
		if _, err := x.applyBundle(ctx, packed); err != nil || len(x.lacking(d.targets)) > 0 {
			return i
		}
		x.brought.Raise()
	}
	return len(entries)
}

// fetchUrgently is fetchShipment by the connection for queries, since bulk has the flood queued. It pushes it to nobody. A
// courier's parts need a key from elsewhere, so those come the usual way.
func (x *Exchange) fetchUrgently(notice bundle.Notice) *Shipment {
	sources := x.sources.Load()
	if sources.Courier.Address != "" || sources.best() == "" || x.depot.shipments[notice.ID] != nil || !x.hasRoomFor(notice) {
		return x.fetchShipment(notice, "")
	}
	s := x.add(notice)
	x.spawn(func() {
		if s.downloadFrom(x.session(sources.best(), urgentService), sources.replaced, 0) != nil {
			s.spool.end(s.download())
		}
	})
	return s
}

// onlyCommit waits for the bundle of a detached shipment that has one. It returns nil if that does not come.
func (s *Shipment) onlyCommit(ctx context.Context) []byte {
	parts := &partReader{spool: s.spool}
	for parts.nextKind(ctx) == partRoots {
		parts.take()
	}
	if parts.nextKind(ctx) != partCommits {
		return nil
	}
	return codec.NewReader(parts.take()).Bytes()
}

// awaitPull waits a moment for a commit whose ref can be pulled forward.
func (x *Exchange) awaitPull(ctx context.Context, addr chunk.Addr) chunk.Packed {
	pulled := x.pullForward(addr)
	if pulled == nil {
		return nil
	}
	for late := time.After(imminence); ; {
		brought, ended := x.brought.Next(), parallel.IsClosed(pulled)
		if packed := x.nearby.peek(addr); packed != nil || ended {
			return packed
		}
		select {
		case <-brought:
		case <-pulled:
		case <-late:
			return nil
		case <-ctx.Done():
			return nil
		}
	}
}
