package transfer

import (
	"context"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store"
)

// logStart dates the entry before a copy's log. Without it the copy could not tell that nothing changed from then until
// its first entry, which may be days later. It is zero if the sender does not know.
type logStart struct {
	After     reflog.Position
	UnixMicro int64
}

func startAfter(view *store.View, position reflog.Position) logStart {
	at := view.TimeAt(position)
	if at.IsZero() {
		return logStart{}
	}
	return logStart{After: position, UnixMicro: at.UnixMicro()}
}

func (s logStart) time() time.Time {
	if s.After == 0 {
		return time.Time{}
	}
	return time.UnixMicro(s.UnixMicro)
}

// noteStart does not fail the copy: without the date, only more times are refused.
func (x *Exchange) noteStart(ctx context.Context, start logStart) {
	if start.After != 0 {
		_ = x.store.DateStart(ctx, start.After, start.time())
	}
}
