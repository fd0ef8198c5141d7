package transfer

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// ErrNoRoomForHistory ends a copy that a node can do without.
var ErrNoRoomForHistory = errors.New("the rest of the disk is kept for new writes")

// WithinRoomForHistory runs such a copy. It leaves half of the spare room or a quarter of the disk, whichever is less, and
// always half of a small disk. A promoted replica was sized for the live data alone, and could not give the history up again
// for days.
func (x *Exchange) WithinRoomForHistory(ctx context.Context, copyIt func(context.Context) error) error {
	const small, checkInterval = 4 << 30, 10 * time.Millisecond
	x.spareBeforeHistory.CompareAndSwap(0, x.store.Room().Spare)
	hasRoom := func() bool {
		room := x.store.Room()
		return room.Spare >= max(min(room.Total/4, x.spareBeforeHistory.Load()/2), min(room.Total, small)/2)
	}
	if !hasRoom() {
		return ErrNoRoomForHistory
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	go func() {
		for parallel.Sleep(ctx, checkInterval) && hasRoom() {
		}
		cancel(ErrNoRoomForHistory)
	}()
	if err := copyIt(ctx); err != nil {
		return cmp.Or(context.Cause(ctx), err)
	}
	return nil
}

// Reclaim asks some nodes for the commits above the floor that a promotion gave up, the latest first. It returns nil once it
// has all that they can give.
func (x *Exchange) Reclaim(ctx context.Context, addresses []string, floor reflog.Position) error {
	return x.reclaim(ctx, addresses, maxHops, floor)
}

// ReclaimThrough is Reclaim for a node that cannot dial the relays which have those commits. The nodes pass its requests up,
// and a voter passes them on to its keepers. A keeper that fails looks like one that has nothing.
func (x *Exchange) ReclaimThrough(ctx context.Context, addresses []string, floor reflog.Position) error {
	return x.reclaim(ctx, addresses, 0, floor)
}

// SetKeepers names the relays that have history for which this voter has no room.
func (x *Exchange) SetKeepers(addresses []string) { x.keepers.Store(&addresses) }

// askKeepers adds what they have to the load of a follower's copy. They pass the request on to nobody.
func (c *caller) askKeepers(ctx context.Context, request get, l *load) {
	keepers := c.keepers.Load()
	if keepers == nil || len(*keepers) == 0 || c.urgency != background || request.hops >= maxHops || c.peer.Role != status.Relay {
		return
	}
	l.from, l.hops, l.cached = func() []string { return *keepers }, maxHops, false
	c.passedUp.Add(1)
	defer c.passedUp.Add(-1)
	_ = l.run(ctx) // no other copy may fail for a keeper's sake
}

func (x *Exchange) reclaim(ctx context.Context, addresses []string, hops byte, floor reflog.Position) error {
	const maxBatch = 4096
	lacked, err := x.store.LackedOfGivenUp(floor)
	if err != nil || len(lacked) == 0 {
		return err
	}
	slices.Reverse(lacked)
	from := fetcher{Exchange: x, addresses: append([]string{}, addresses...), hops: hops}
	copyAll := func(ctx context.Context) error {
		for size := 1; len(lacked) > 0; size = min(2*size, maxBatch, len(lacked)) {
			if err := from.obtainAny(ctx, lacked[:size]); err != nil {
				return err
			}
			lacked = lacked[size:]
		}
		return nil
	}
	if x.store.IsArchive() {
		return copyAll(ctx)
	}
	return x.WithinRoomForHistory(ctx, copyAll)
}

// obtainAny passes over the targets that no source has. It leases nothing, so the log must name them.
func (f fetcher) obtainAny(ctx context.Context, targets []chunk.Addr) error {
	targets, err := f.offered(ctx, f.lacking(targets))
	if err != nil || len(targets) == 0 {
		return err
	}
	lease, err := f.obtainOld(ctx, targets)
	lease.Release()
	if err != nil {
		f.dropUnfinished(context.WithoutCancel(ctx))
	}
	if !chunk.IsMissing(err) {
		return err
	}
	for _, target := range f.lacking(targets) {
		lease, err := f.pull(ctx, []chunk.Addr{target}, nil)
		if lease.Release(); err != nil && !chunk.IsMissing(err) {
			return err
		}
	}
	return nil
}

// offered lists the commits of which a source gives at least the root.
func (f fetcher) offered(ctx context.Context, commits []chunk.Addr) (found []chunk.Addr, _ error) {
	for batch := range slices.Chunk(commits, pullBatchSize) {
		l := &load{Exchange: f.Exchange, urgency: background, from: f.from, hops: f.hops, patience: sessionPatience}
		l.want(batch)
		l.take = func(_ int, c chunk.Chunk, _ chunk.Packed) error {
			found = append(found, c.Addr)
			return nil
		}
		if err := l.run(ctx); err != nil && !chunk.IsMissing(err) {
			return nil, err
		}
	}
	return found, nil
}

// dropUnfinished frees what obtain has saved, unless the filling of a gap may need that. A failure costs only room.
func (f fetcher) dropUnfinished(ctx context.Context) {
	if !f.store.HasGap() && f.obtaining.TryAcquire(1) {
		defer f.obtaining.Release(1)
		_ = f.store.DropSavedStage(ctx)
	}
}
