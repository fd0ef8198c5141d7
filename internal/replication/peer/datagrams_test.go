package peer_test

import (
	"bytes"
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/datagram"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

func TestEitherEndSendsDatagramsIfBothHaveASocket(t *testing.T) {
	for name, c := range map[string]struct {
		callerSends, atServer, atCaller bool
		want                            datagram.Way
	}{
		"from the server":       {false, true, true, datagram.ByDatagrams},
		"from the caller":       {true, true, true, datagram.ByDatagrams},
		"the sender has none":   {false, false, true, datagram.NotOffered},
		"the receiver has none": {true, false, true, datagram.NotOffered},
		"the caller has none":   {false, true, false, datagram.OffAtCaller},
	} {
		t.Run(name, func(t *testing.T) {
			service := peer.Service{Name: "echo", Servers: peer.Voters, Callers: peer.Voters, Window: 1 << 20, CallerSends: c.callerSends}
			cluster := peertest.NewCluster(t)
			listener, err := net.Listen("tcp", "127.0.0.1:0")
			require.NoError(t, err)
			node := func(name, address string, hasSocket bool) *peer.Credentials {
				credentials := cluster.Node(t, name, status.Primary)
				if hasSocket {
					endpoint, err := datagram.Listen(address, 0)
					require.NoError(t, err)
					t.Cleanup(endpoint.Close)
					credentials.Datagrams.Store(endpoint)
				}
				return credentials
			}
			server := peer.NewServer(node("server", listener.Addr().String(), c.atServer), slog.New(slog.DiscardHandler))
			server.Handle(service, func(_ context.Context, conn *peer.Conn) error {
				for {
					kind, body, err := conn.Receive()
					if err != nil || conn.Send(kind, body) != nil {
						return err
					}
				}
			})
			go func() { _ = server.Serve(t.Context(), listener) }()
			conn, err := node("caller", "127.0.0.1:0", c.atCaller).Dial(t.Context(), listener.Addr().String(), service)
			require.NoError(t, err)
			defer conn.Close()
			for seen, began := 0, time.Now(); seen < 5; {
				require.Less(t, time.Since(began), time.Minute)
				sent := bytes.Repeat([]byte(time.Now().String()), 1000)
				require.NoError(t, conn.Send(1, sent))
				_, got, err := conn.Receive()
				require.NoError(t, err)
				require.Equal(t, sent, got)
				if conn.Way() == c.want {
					seen++
				}
			}
		})
	}
}
