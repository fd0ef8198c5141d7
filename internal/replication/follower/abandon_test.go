package follower

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
)

// triesToFill returns how many tries a fill takes whose phases last so long, beside 50 deletes a second, or gives up at 100.
func triesToFill(t *testing.T, listing, waiting, loading time.Duration) (tries int) {
	synctest.Test(t, func(t *testing.T) {
		var interrupt context.CancelFunc
		a := &abandonment{restart: func() { interrupt() }}
		// work goes on from where it was interrupted.
		work := func(ctx context.Context, left *time.Duration) bool {
			const step = 20 * time.Millisecond
			for ; *left > 0 && parallel.Sleep(ctx, step); *left -= step {
				a.gone(1, 0)
			}
			return *left <= 0
		}
		for isFilled := false; !isFilled && tries < 100; tries++ {
			ctx, cancel := context.WithCancel(t.Context())
			a.listing()
			interrupt = cancel
			work(t.Context(), new(listing))
			waited := a.waiting(1, listing)
			hasWaited := work(ctx, &waiting)
			if waited(); hasWaited && ctx.Err() == nil {
				ended := a.loading(0)
				isFilled = work(ctx, &loading)
				ended(isFilled)
			}
			cancel()
		}
	})
	return tries
}

func TestNoStreamOfDeletesStarvesAFill(t *testing.T) {
	require.Equal(t, 2, triesToFill(t, time.Second, 0, time.Minute))
	require.InDelta(t, 11, triesToFill(t, time.Second, 10*time.Second, time.Minute), 2)
}
