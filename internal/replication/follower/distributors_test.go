package follower_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// A backup on trial has the data of a living node, and other upstreams.
func TestACopyUsesTheSavedDistributorsOnlyWithAnUpstreamWhichTheyCameBy(t *testing.T) {
	o := newOrigin(t)
	living := []protocol.Distributor{{Name: "living", Address: o.address, Role: status.Relay}}
	o.steer(func(route *protocol.Route) { route.Distributors = living })
	n := o.start("relay", status.Relay, o.address)
	eventually(t, func() bool { return n.store.Note("follower.feeders") != nil }, "the list is saved")
	silent := o.start("silent", status.Relay, o.address)
	silent.stop()
	o.steer(func(route *protocol.Route) { route.Path = nil }) // so that it is not learnt again

	knownWith := func(upstreams ...string) []protocol.Distributor {
		n.stop()
		n.run(upstreams...)
		n.Reconfigure(settings(upstreams...)) // which publishes the route
		route, _ := n.Route()
		return route.Distributors
	}
	require.Equal(t, living, knownWith(silent.address), "a node may be given other upstreams")
	n.credentials = o.cluster.Node(t, "trial", status.Relay)
	require.Empty(t, knownWith(silent.address))
	require.Equal(t, living, knownWith(silent.address, o.address))

	seed, err := n.store.Clone(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, seed.Close()) })
	n.credentials, n.store = o.cluster.Node(t, "relay", status.Relay), seed
	require.Empty(t, knownWith(silent.address))
}
