package follower_test

import (
	"crypto/ed25519"
	"io"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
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

// The entry is the group's own in each case, and the group's signature does not cover its bundle.
func TestAReplicaTakesFromACourierOnlyWhatTheUpstreamHasSigned(t *testing.T) {
	t.Parallel()
	o := newOrigin(t)
	o.create("main", 1)
	leaf, ahead := o.start("leaf", status.Replica, o.address), o.start("ahead", status.Relay, o.address)
	leaf.requireCurrent()
	ahead.requireCurrent()
	ahead.stop()
	ahead.forge(o.secret)
	head := leaf.store.Head().Position
	records, err := ahead.store.Records(head, 1<<20)
	require.NoError(t, err)
	next := records[0]
	key, upstream, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)
	_, stranger, err := ed25519.GenerateKey(nil)
	require.NoError(t, err)

	pickUp := func(secret ed25519.PrivateKey, record store.Record) error {
		server := peer.NewServer(o.cluster.Node(t, "courier", status.Replica), quiet)
		follower.CarryOnly(server, secret, record, next)
		address, _ := peertest.Serve(t, server)
		referral := protocol.Referral{Address: address, Key: [ed25519.PublicKeySize]byte(key)}
		return leaf.PickUp(t.Context(), o.address, protocol.Pickup{Referral: referral, Upstream: "origin", After: head})
	}
	require.ErrorContains(t, pickUp(stranger, next), "origin has not signed")
	require.ErrorContains(t, pickUp(upstream, store.Record{Entry: next.Entry}), "origin has not signed")
	require.Equal(t, head, leaf.store.Head().Position)
	require.ErrorIs(t, pickUp(upstream, next), io.EOF)
	require.Equal(t, next.Entry.Position, leaf.store.Head().Position)
}
