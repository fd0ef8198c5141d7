package faults

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
)

// A relay caches what it fetches for a follower. Here that is an orphan, which only the voter still has.
func TestAWholeRelayCollectsWhatItHasPassedOn(t *testing.T) {
	// Only the test collects. A pass of the relay's own could take the chunk before the test has seen it there.
	r := start(t, shape(config.Overrides{"min_history": "1s", "gc_interval": "0s"}, voters("p1"), relay("hub", "p1")))
	a, hub, p := r.atlas(r.Node("p1")), r.Node("hub"), places{"doomed", 1, 100}
	a.load(p)
	orphan := a.head(p)
	a.drop(p)
	a.awaitCollected(orphan, hub)

	require.NoError(t, a.fetch(r.ctx, hub, orphan, true))
	r.await("the relay has cached it", func(ctx context.Context) error { return a.fetch(ctx, hub, orphan, false) })
	r.collect(hub)
	require.NoError(t, a.lacks(r.ctx, hub, orphan))
}
