package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// The pauses between the tries of a request double from the first to the last, and so take about three seconds.
const (
	firstPause = 100 * time.Millisecond
	lastPause  = 16 * firstPause
)

// transient marks the failure of a request that may succeed if it is sent again.
type transient struct{ error }

func (t transient) Unwrap() error { return t.error }

func withRetries[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for pause := firstPause; ; pause *= 2 {
		reply, err := request()
		if _, again := errors.AsType[transient](err); !again || pause > lastPause || ctx.Err() != nil {
			return reply, err
		}
		parallel.Sleep(ctx, pause)
	}
}
