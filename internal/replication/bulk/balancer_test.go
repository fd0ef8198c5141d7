package bulk_test

import (
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

// roundRobin gives each connection to the next of the backends.
func roundRobin(t *testing.T, backends []string) (address string) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	pipe := func(to, from net.Conn) {
		_, _ = io.Copy(to, from)
		_ = to.Close()
	}
	go func() {
		for turn := 0; ; turn++ {
			front, err := listener.Accept()
			if err != nil {
				return
			}
			if back, err := net.Dial("tcp", backends[turn%len(backends)]); err == nil {
				go pipe(front, back)
				go pipe(back, front)
			}
		}
	}()
	return listener.Addr().String()
}

func TestALinkFormsThroughARoundRobinBalancer(t *testing.T) {
	service := peer.Service{Name: "greet.1", Servers: peer.Distributors, Callers: peer.Everyone}
	cluster := peertest.NewCluster(t)
	var backends []string
	for i := range 5 {
		server := peer.NewServer(cluster.Node(t, fmt.Sprint("relay-", i), status.Relay), slog.New(slog.DiscardHandler))
		bulk.Handle(server, service, time.Minute, func(ctx context.Context, link *bulk.Server) error {
			err := link.Send(1, make([]byte, 1<<20))
			<-ctx.Done()
			return err
		})
		address, _ := peertest.Serve(t, server)
		backends = append(backends, address)

		caller := cluster.Node(t, "caller", status.Replica)
		link, err := bulk.Dial(t.Context(), caller, roundRobin(t, backends), service, time.Minute)
		require.NoError(t, err)
		_, body, err := link.ReceiveInto(nil)
		require.NoError(t, err)
		require.Len(t, body, 1<<20)
		link.Close()
	}
}
