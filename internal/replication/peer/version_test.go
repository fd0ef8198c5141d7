package peer_test

import (
	"crypto/tls"
	"fmt"
	"io"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

// speaking is the TLS of a node that knows only one offer.
func speaking(node *peer.Credentials, offer string) *tls.Config {
	return &tls.Config{
		Certificates: []tls.Certificate{node.Keys().Certificate}, NextProtos: []string{offer}, InsecureSkipVerify: true,
	}
}

func TestACallerOfAnotherVersionIsRefusedByName(t *testing.T) {
	cluster := peertest.NewCluster(t)
	address := serve(t, cluster.Node(t, "north", status.Primary))
	for _, offer := range []string{"relaychain.echo.1", fmt.Sprintf("relaychain/%d/echo", peer.Version+1)} {
		conn, err := tls.Dial("tcp", address, speaking(cluster.Node(t, "south", status.Relay), offer))
		require.NoError(t, err)
		require.NoError(t, conn.CloseWrite())
		answer, err := io.ReadAll(conn)
		require.NoError(t, err)
		require.Contains(t, string(answer),
			fmt.Sprintf("north speaks version %d of the protocol, and south asks for %q", peer.Version, offer))
		require.NoError(t, conn.Close())
	}
}

func TestAServerThatEndsTheHandshakeIsSaidToBeOfAnotherVersion(t *testing.T) {
	cluster := peertest.NewCluster(t)
	listener, err := tls.Listen("tcp", "127.0.0.1:0", speaking(cluster.Node(t, "north", status.Primary), "relaychain.echo.1"))
	require.NoError(t, err)
	defer listener.Close()
	go func() {
		if conn, err := listener.Accept(); err == nil {
			_, _ = io.Copy(io.Discard, conn)
			_ = conn.Close()
		}
	}()
	_, err = cluster.Node(t, "south", status.Relay).Dial(t.Context(), listener.Addr().String(), echo)
	require.ErrorContains(t, err, listener.Addr().String())
	require.ErrorContains(t, err, fmt.Sprintf("another protocol than version %d", peer.Version))
}
