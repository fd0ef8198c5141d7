package node

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/replication/transfer"
)

// settle returns once the node has every entry up to a time.
func (i *instance) settle(ctx context.Context, when time.Time) error {
	ctx, cancel := context.WithTimeout(ctx, transfer.ReadPatience)
	defer cancel()
	settled, err := i.replicator.Settle(ctx, when)
	if err != nil {
		return err
	}
	return i.store.Await(ctx, settled.Head.Position)
}

// ownFloor lowers the cluster's floor to what the setting history keeps. No other node learns of it.
func (i *instance) ownFloor(ctx context.Context, floor reflog.Position) (own reflog.Position, _ error) {
	history, now := i.Config().History, time.Now()
	if history.IsOff() {
		return floor, nil
	}
	// Nobody else has what an archive prunes, so the primaries must agree that its clock is not ahead.
	if history.Forever || i.settle(ctx, now) != nil {
		return 0, nil
	}
	view := i.store.View()
	defer view.Release()
	own = min(floor, view.OldestEvent())
	for event, err := range view.Events(view.OldestEvent()) {
		if err != nil || event.Position > floor || now.Sub(event.Time) < history.Span {
			return own, err
		}
		own = event.Position
	}
	return own, nil
}

// seedAt makes a backup of an earlier moment.
func (i *instance) seedAt(ctx context.Context, dir string, request httpapi.SeedRequest) (reflog.Head, error) {
	position, when := request.Position, request.Time
	if head := i.store.Head(); !when.IsZero() && when.UnixMicro() > head.Time && when.Before(time.Now()) {
		if err := i.settle(ctx, when); err != nil {
			return reflog.Head{}, fmt.Errorf("this node may lack changes up to that time; its log ends at position "+
				"%d, which you can name instead: %w", head.Position, err)
		}
	}
	view := i.store.View()
	defer view.Release()
	if !when.IsZero() {
		var err error
		if position, err = repo.PositionAt(ctx, view, when); err != nil {
			return reflog.Head{}, err
		}
	}
	return view.SeedAt(ctx, dir, position)
}
