package follower_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestAReplicaServesOnlySiblingsThatAreNotForgotten(t *testing.T) {
	o := newOrigin(t)
	server := peer.NewServer(o.cluster.Node(t, "sharer", status.Replica), quiet)
	follower.Share(server, o.exchange, o)
	address, _ := peertest.Serve(t, server)
	o.steer(func(r *protocol.Route) { r.Rules.Forgotten = []string{"forgotten"} })
	greet := func(name string, role status.Role, service string) error {
		anyone := peer.Service{Name: service, Servers: peer.Everyone}
		link, err := bulk.Dial(t.Context(), o.cluster.Node(t, name, role), address, anyone, time.Minute)
		if err != nil {
			return err
		}
		defer link.Close()
		heard := make(chan error, 2)
		link.Heard = func(int) { heard <- nil }
		go func() {
			_, _, err := link.ReceiveInto(nil)
			heard <- err
		}()
		return <-heard
	}
	require.NoError(t, greet("sibling", status.Replica, "sibling"))
	require.ErrorContains(t, greet("forgotten", status.Replica, "sibling"), "forgotten")
	require.ErrorContains(t, greet("relay", status.Relay, "sibling"), "may not use")
	require.NoError(t, greet("heir", status.Relay, "bulk"), "a node that is being promoted")
	require.ErrorContains(t, greet("forgotten", status.Relay, "bulk"), "forgotten")
	for _, service := range []string{"follow", "snapshot"} {
		require.ErrorContains(t, greet("sibling", status.Replica, service), "has no service")
	}
}
