package mirror

import (
	"context"
	"errors"
	"time"

	"github.com/relaychain/relaychain/internal/base/backoff"
	"github.com/relaychain/relaychain/internal/base/parallel"
)

// A request is sent again up to retries times, which takes about three seconds.
const retries = 5

var retryPauses = backoff.Range{Shortest: 100 * time.Millisecond, Longest: 2 * time.Second}

// transient marks the failure of a request that may succeed if it is sent again.
type transient struct{ error }

func (t transient) Unwrap() error { return t.error }

func withRetries[T any](ctx context.Context, request func() (T, error)) (T, error) {
	for try := 0; ; try++ {
		reply, err := request()
		if _, again := errors.AsType[transient](err); !again || try == retries || ctx.Err() != nil {
			return reply, err
		}
		parallel.Sleep(ctx, retryPauses.Nth(try))
	}
}
