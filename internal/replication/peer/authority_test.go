package peer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

func TestOnlyPrimariesShareTheGroupSecret(t *testing.T) {
	authority, err := peer.NewAuthority("one")
	require.NoError(t, err)
	secret := peertest.Cluster{Authority: authority}.Node(t, "first", status.Primary).GroupSecret
	require.NotEmpty(t, secret)

	authority, err = peer.LoadAuthority(authority.KeyPair)
	require.NoError(t, err)
	later := peertest.Cluster{Authority: authority}
	require.Equal(t, secret, later.Node(t, "second", status.Primary).GroupSecret)
	require.Empty(t, later.Node(t, "relay", status.Relay).GroupSecret)

	authority, err = peer.NewAuthority("one")
	require.NoError(t, err)
	require.NotEqual(t, secret, peertest.Cluster{Authority: authority}.Node(t, "first", status.Primary).GroupSecret)
}
