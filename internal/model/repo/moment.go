package repo

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// ErrBeyondLog refuses a moment that a node's log does not show. An archive's may.
var ErrBeyondLog = errors.New("the log does not show that moment")

// PositionAt returns the position before the first entry of a view that is later than a time. The view must have every
// entry that is dated up to then.
func PositionAt(ctx context.Context, view View, when time.Time) (reflog.Position, error) {
	text := when.Format(time.RFC3339)
	if when.After(time.Now()) {
		return 0, fmt.Errorf("%s is in the future, by this node's clock", text)
	}
	if err := NewTimeline().Check(ctx, view, when); errors.Is(err, ErrTimeInDoubt) {
		return 0, fmt.Errorf("cannot go back to %s: %w; name a position instead", text, err)
	} else if err != nil {
		return 0, err
	}
	position, covered, err := LogBefore(view, when)
	if err != nil {
		return 0, err
	}
	for event, err := range view.Events(position) {
		if err = errors.Join(err, ctx.Err()); err != nil {
			return 0, err
		}
		if !event.Time.After(when) {
			position, covered = event.Position, true
			continue
		}
		if covered && event.Resync { // it hides when its changes were made
			return 0, fmt.Errorf("%w: it does not go back to %s without a break, as a resync skipped "+
				"from position %d to %d", ErrBeyondLog, text, event.After, event.Position)
		}
		break
	}
	if !covered {
		return 0, fmt.Errorf("%w: it does not go back to %s; min_history, and history on an archive, say how long "+
			"it is kept", ErrBeyondLog, text)
	}
	return position, nil
}
