package repo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrBeyondLog refuses a time for which another node's log may do.
var ErrBeyondLog = errors.New("this node's log does not go back")

// PositionAt returns the position before the view's first entry that is later than a time. It refuses a time that the
// log does not show.
func PositionAt(ctx context.Context, view View, when time.Time) (reflog.Position, error) {
	shown := when.Format(time.RFC3339)
	if when.After(time.Now()) {
		return 0, fmt.Errorf("%s is in the future", shown)
	}
	pruned := view.PrunedUntil()
	covered := view.OldestEvent() == 0 || !pruned.IsZero() && !pruned.After(when)
	position := view.OldestEvent()
	for event, err := range view.Events(position) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return 0, err
		}
		if !event.Time.After(when) {
			position, covered = event.Position, true
			continue
		}
		switch {
		case time.Until(event.Time) > time.Minute: // it may have been made before the time that was asked for
			return 0, fmt.Errorf("the log's clock had jumped ahead to %s by then: name a position instead",
				event.Time.Format(time.RFC3339))
		case covered && event.Resync:
			return 0, fmt.Errorf("%w to %s without a break: a resync skipped from position %d to %d",
				ErrBeyondLog, shown, event.After, event.Position)
		case covered && event.Position > event.After+1:
			return 0, fmt.Errorf("the changes around %s may have been lost in a promotion, which kept the log up to "+
				"position %d: name that instead", shown, event.After)
		}
		break
	}
	if !covered {
		return 0, fmt.Errorf("%w to %s; min_history, and history on an archive, say how long it is kept",
			ErrBeyondLog, shown)
	}
	return position, nil
}
