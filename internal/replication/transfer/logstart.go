package transfer

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// LogStart dates the entry before a copy's log. Without it the copy could not tell that nothing changed from then until
// its first entry, which may be days later. It is zero if the sender does not know.
type LogStart struct {
	After     reflog.Position
	UnixMicro int64
	// isHearsay says that only a relay has said so.
	isHearsay bool
}

// StartAfter dates the entry at a position.
func StartAfter(view *store.View, position reflog.Position) LogStart {
	at := view.TimeAt(position)
	if at.IsZero() {
		return LogStart{}
	}
	return LogStart{After: position, UnixMicro: at.UnixMicro()}
}

func (s LogStart) time() time.Time {
	if s.After == 0 {
		return time.Time{}
	}
	return time.UnixMicro(s.UnixMicro)
}

// noteStart does not fail the copy: without the date, only more times are refused.
func (x *Exchange) noteStart(ctx context.Context, start LogStart) {
	if start.After != 0 {
		_ = x.store.DateStart(ctx, start.After, start.time())
	}
}
