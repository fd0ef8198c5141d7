package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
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
	n.dirBirth = time.Now()
	require.Empty(t, knownWith(silent.address), "a plain copy under the same name")
	n.dirBirth, n.advertised = time.Time{}, "spare:7401"
	require.Empty(t, knownWith(silent.address), "a snapshot of the disk, on another machine")
	n.credentials = o.cluster.Node(t, "trial", status.Relay)
	require.Empty(t, knownWith(silent.address))
	require.Equal(t, living, knownWith(silent.address, o.address))

	require.NoError(t, n.store.Apply(t.Context(), store.Batch{Notes: map[string][]byte{"follower.name": nil, "follower.upstreams": nil}}))
	require.Empty(t, knownWith(silent.address), "the data of an earlier release")
	require.Equal(t, living, knownWith(o.address))

	seed, err := n.store.Clone(t.Context(), t.TempDir())
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, seed.Close()) })
	n.credentials, n.store = o.cluster.Node(t, "relay", status.Relay), seed
	require.Empty(t, knownWith(silent.address))
}
