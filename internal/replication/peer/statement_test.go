package peer_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

func TestOnlyAPrimarysStatementIsBelieved(t *testing.T) {
	cluster := peertest.NewCluster(t)
	primary, reader := cluster.Node(t, "p", status.Primary), cluster.Node(t, "reader", status.Replica)
	sign := func(by *peer.Credentials, topic, value string) peer.Statement[string] {
		s, err := peer.Sign(by, topic, value)
		require.NoError(t, err)
		return s
	}
	good := sign(primary, "topic", "true")
	value, err := good.Verify(reader, "topic")
	require.NoError(t, err)
	require.Equal(t, "true", value)

	byRelay := sign(cluster.Node(t, "r", status.Relay), "topic", "false")
	altered, borrowed := good, byRelay
	altered.Value, borrowed.Certificate = byRelay.Value, good.Certificate
	for name, s := range map[string]peer.Statement[string]{
		"a relay's": byRelay, "altered": altered, "with another's certificate": borrowed, "empty": {},
		"on another topic":  sign(primary, "other", "false"),
		"another cluster's": sign(peertest.NewCluster(t).Node(t, "p", status.Primary), "topic", "false"),
	} {
		_, err := s.Verify(reader, "topic")
		require.Error(t, err, name)
	}
}
