package follower

import (
	"context"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// TakeSnapshot runs the job that the core would start on finding the node below the floor at a position.
func (f *Follower) TakeSnapshot(ctx context.Context, address string, from reflog.Position) error {
	_, err := f.do(ctx, protocol.Job{Kind: protocol.Snapshot, Address: address, From: from})
	return err
}

// PauseForGoodWhenFull leaves a fill that did not fit to be woken by an event, until the test ends.
func PauseForGoodWhenFull(t testing.TB) {
	usual := diskPauses
	diskPauses = backoff.Range{Shortest: time.Hour, Longest: time.Hour}
	t.Cleanup(func() { diskPauses = usual })
}

func (f *Follower) TradeFootholds(ctx context.Context) error { return f.tradeFootholds(ctx) }
