package follower

import (
	"context"
	"sync"
	"time"

	"github.com/relaychain/relaychain/internal/base/owndelay"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/status"
)

const (
	watchInterval = owndelay.LeastDetour / 2
	// A replica whose log stands still watches for watchFor in each watchPause, since hundreds may share a machine.
	watchFor, watchPause = time.Second, 30 * time.Second
)

// watchScheduler measures how long the node waits for a CPU, until ctx ends.
func watchScheduler(ctx context.Context, meter *owndelay.Meter, opts Options) {
	for ctx.Err() == nil {
		changed := opts.Store.Changed()
		watching, cancel := context.WithTimeout(ctx, watchFor)
		meter.Watch(watching, opts.Clock, watchInterval)
		cancel()
		if opts.Self.Role == status.Replica {
			parallel.AwaitFor(ctx, changed, watchPause)
		}
	}
}

const (
	// A rest makes up for workPerRest times as much work, so a node that is idle for a quarter of the time stays rested.
	workPerRest = 3
	// mostUnrested bounds the rest that a node needs after a long backlog.
	mostUnrested = 15 * time.Second
)

// toil measures for how long a node has been taking in records with hardly a break.
type toil struct {
	mu sync.Mutex
	// working counts the links that have a record in hand.
	working      int
	unrested, at time.Duration
}

// add changes the number of working links, and returns the measure.
func (t *toil) add(now time.Duration, working int) time.Duration {
	t.mu.Lock()
	defer t.mu.Unlock()
	passed := max(now-t.at, 0)
	if t.working > 0 {
		t.unrested = min(t.unrested+passed, mostUnrested)
	} else {
		t.unrested = max(t.unrested-workPerRest*min(passed, mostUnrested), 0)
	}
	t.at += passed
	t.working += working
	return t.unrested
}
