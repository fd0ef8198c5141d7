package follower

import (
	"context"
	"hash/maphash"
	"slices"
	"sync/atomic"
	"time"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// This file keeps the cache warm for refs that the node reads but does not keep. When such a ref moves, new chunks
// replace some of the cached ones, and queries would miss them. They do not all come with the entry: the base of a
// delta may be absent, and shipments are not sent for such refs. So the node fetches the replacement of each chunk that
// it has cached, and no others.
const (
	// readLately is how long after a read a ref is kept warm.
	readLately = 10 * time.Minute
	// maxMoves bounds the moves that wait. Further ones are left to the queries.
	maxMoves = 1024
	// maxReplaced bounds the chunks that are followed on one level.
	maxReplaced = 16 << 10
)

type warmer struct {
	seed maphash.Seed
	// readUntil has, for each hash of a ref, the uptime in seconds until which the ref is kept warm. A collision only
	// costs a needless fetch.
	readUntil [1 << 16]atomic.Uint32
	moves     chan bundle.Replacement
}

func newWarmer() *warmer {
	return &warmer{seed: maphash.MakeSeed(), moves: make(chan bundle.Replacement, maxMoves)}
}

func (w *warmer) slot(ref reflog.Ref) *atomic.Uint32 {
	return &w.readUntil[maphash.Comparable(w.seed, ref)%uint64(len(w.readUntil))]
}

func (w *warmer) noteRead(now time.Duration, ref reflog.Ref) {
	if slot, until := w.slot(ref), uint32((now + readLately).Seconds()); slot.Load() != until {
		slot.Store(until)
	}
}

// rewarm queues the moves in an entry whose refs were read lately and are not kept.
func (f *Follower) rewarm(entry *reflog.Entry) {
	for _, change := range entry.Changes {
		if change.Old.IsZero() || change.New.IsZero() || f.store.Keeps().Has(change.Ref) ||
			f.warmer.slot(change.Ref).Load() <= uint32(f.opts.Clock().Seconds()) {
			continue
		}
		select {
		case f.warmer.moves <- bundle.Replacement{Old: change.Old, New: change.New}:
		default:
		}
	}
}

// keepWarm runs until ctx ends. It walks down the trees of all queued moves together, so each level costs one round
// trip.
func (f *Follower) keepWarm(ctx context.Context) {
	for {
		var level []bundle.Replacement
		select {
		case move := <-f.warmer.moves:
			level = append(level, move)
		case <-ctx.Done():
			return
		}
		for range len(f.warmer.moves) {
			level = append(level, <-f.warmer.moves)
		}
		for len(level) > 0 && ctx.Err() == nil {
			level = f.warmLevel(ctx, level)
		}
	}
}

// warmLevel fetches the new chunks, and returns the replacements among their children whose old chunk is cached.
func (f *Follower) warmLevel(ctx context.Context, level []bundle.Replacement) (below []bundle.Replacement) {
	var addrs []chunk.Addr
	for _, r := range level {
		addrs = append(addrs, r.New, r.Old) // the old one may be in memory only
	}
	f.transfer.Warm(slices.DeleteFunc(addrs, f.opts.Cache.Has))
	// followed has the new chunks of the next level, which a later move may have replaced in turn.
	followed := map[chunk.Addr]bool{}
	for _, r := range level {
		before, oldErr := f.childrenOf(ctx, r.Old)
		if oldErr != nil && !chunk.IsMissing(oldErr) {
			return nil
		}
		after, err := f.childrenOf(ctx, r.New)
		if err != nil && !chunk.IsMissing(err) {
			return nil
		}
		f.opts.Cache.Favor(r.New)
		for _, child := range bundle.Replacements(before, after) {
			isCached := followed[child.Old] || f.opts.Cache.Has(child.Old) || f.opts.Cache.InUse(child.Old)
			if isCached && len(below) < maxReplaced {
				below, followed[child.New] = append(below, child), true
			}
		}
	}
	return below
}

func (f *Follower) childrenOf(ctx context.Context, addr chunk.Addr) ([]chunk.Addr, error) {
	data, _, err := f.transfer.Read(ctx, addr)
	if err != nil {
		return nil, err
	}
	return f.opts.Format.Children(nil, data)
}
