package node

import (
	"log/slog"
	"net"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestOnlyAReplicaRunsWithoutItsPeerPort(t *testing.T) {
	address, quiet := config.Address{Host: "127.0.0.1"}, slog.New(slog.DiscardHandler)
	first, err := listen(address, status.Replica, quiet)
	require.NoError(t, err)
	defer first.close()
	address.PeerPort = first.peer.Addr().(*net.TCPAddr).Port

	second, err := listen(address, status.Replica, quiet)
	require.NoError(t, err)
	defer second.close()
	require.Nil(t, second.peer)

	relay, err := listen(address, status.Relay, quiet)
	defer relay.close()
	require.ErrorContains(t, err, "peer_port")
}
