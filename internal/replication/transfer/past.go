package transfer

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/store"
)

// pastPatience is how long the only source of old commits may give none. It doubles each time that it runs out, so that
// one which is merely slow still gets done.
var pastPatience = 30 * time.Second

const maxPastDoublings = 10

var errPastStalled = fmt.Errorf("%w: it is alive, but gives none of the old commits", errOutage)

// obtainOld is obtain for commits that no ref may reach. A fetch bears with its only source for ever, so this ends one
// that has stalled, and the caller can ask another node.
func (f fetcher) obtainOld(ctx context.Context, roots []chunk.Addr) (*store.Lease, error) {
	if f.ofThePast = true; len(f.addresses) != 1 {
		return f.obtain(ctx, roots)
	}
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	patience := pastPatience << min(f.pastStalls.Load(), maxPastDoublings)
	f.watchdog = watchdog{time.AfterFunc(patience, func() { cancel(errPastStalled) }), patience}
	defer f.watchdog.pause()
	lease, err := f.obtain(ctx, roots)
	if err != nil && errors.Is(context.Cause(ctx), errPastStalled) {
		f.pastStalls.Add(1)
		return nil, errPastStalled
	}
	return lease, err
}

// watchdog ends a fetch that makes no progress. The zero one does nothing.
type watchdog struct {
	timer    *time.Timer
	patience time.Duration
}

func (w watchdog) restart() {
	if w.timer != nil {
		w.timer.Reset(w.patience)
	}
}

func (w watchdog) pause() {
	if w.timer != nil {
		w.timer.Stop()
	}
}
