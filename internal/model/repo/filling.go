package repo

import (
	"context"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/base/drain"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

const (
	logPatience = 10 * time.Second
	logPoll     = 10 * time.Millisecond
)

// AwaitLog waits for the log that n asks for. awaits reports whether the node lacks some entries after a position, and
// expects to get them.
func (n Need) AwaitLog(ctx context.Context, awaits func(after reflog.Position) bool) error {
	if !n.Log {
		return nil
	}
	ctx, cancel := drain.WithTimeout(ctx, logPatience)
	defer cancel()
	for awaits(n.LogAfter) {
		if !parallel.Sleep(ctx, logPoll) {
			return fmt.Errorf("%w: it has yet to fill in its log back to position %d: %w", ErrStale, n.LogAfter, ctx.Err())
		}
	}
	return nil
}
