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
	const maxBatch = 64
	lacked, err := x.store.LackedOfGivenUp(floor)
	if err != nil || len(lacked) == 0 {
		return err
	}
	slices.Reverse(lacked)
	return x.WithinRoomForHistory(ctx, func(ctx context.Context) error {
		for size := 1; len(lacked) > 0; size = min(size+1, maxBatch, len(lacked)) { // one that finds no room is lost whole
			if err := x.salvageAny(ctx, addresses, lacked[:size]); err != nil {
				return err
			}
			lacked = lacked[size:]
		}
		return nil
	})
}

// salvageAny leases nothing, so the log must name the targets.
func (x *Exchange) salvageAny(ctx context.Context, addresses []string, targets []chunk.Addr) error {
	lease, err := x.Salvage(ctx, addresses, targets, nil)
	lease.Release()
	if !chunk.IsMissing(err) {
		return err
	}
	for i := 0; len(targets) > 1 && i < len(targets); i++ {
		if err := x.salvageAny(ctx, addresses, targets[i:i+1]); err != nil {
			return err
		}
	}
	return nil
}
