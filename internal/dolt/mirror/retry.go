package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A request is sent again up to maxRetries times, whose pauses take about three seconds.
const maxRetries = 5

var retrying = backoff.Range{Shortest: 100 * time.Millisecond, Longest: 2 * time.Second}

// transient marks the failure of a request that may succeed if it is sent again.
type transient struct{ error }

func (t transient) Unwrap() error { return t.error }

func withRetries[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for retries := 0; ; retries++ {
		reply, err := request()
		if _, again := errors.AsType[transient](err); !again || retries == maxRetries || ctx.Err() != nil {
			return reply, err
		}
		parallel.Sleep(ctx, retrying.Nth(retries))
	}
}
