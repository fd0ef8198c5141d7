package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/node/config"
)

// A relay caches what it fetches for a follower. Here that is an orphan, which only the voter still has.
func TestAWholeRelayCollectsWhatItHasPassedOn(t *testing.T) {
	group := voters("p1")
	group[0].Settings = config.Overrides{"gc_interval": "0s"}
	r := start(t, shape(config.Overrides{"min_history": "1s"}, group, relay("hub", "p1")))
	a, hub, p := r.atlas(r.Node("p1")), r.Node("hub"), places{"doomed", 1, 100}
	a.load(p)
	orphan := a.head(p)
	a.drop(p)
	a.awaitCollected(orphan, hub)

	require.NoError(t, hub.Set(config.Overrides{"gc_interval": "0s"}))
	r.awaitLogged([]string{hub.Log}, "reloaded")
	require.NoError(t, a.fetch(r.ctx, hub, orphan, true))
	require.Error(t, a.lacks(r.ctx, hub, orphan), "the relay passed nothing on")
	r.collect(hub)
	require.NoError(t, a.lacks(r.ctx, hub, orphan))
}
