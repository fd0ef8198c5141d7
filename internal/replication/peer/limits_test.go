package peer_test

import (
	"context"
	"errors"
	"io"
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

func serveEcho(t *testing.T, cluster peertest.Cluster, admit func(peer.Identity) error, handler peer.Handler) string {
	server := peer.NewServer(cluster.Node(t, "p", status.Primary), slog.New(slog.DiscardHandler))
	server.Admit = admit
	server.Handle(echo, handler)
	address, _ := peertest.Serve(t, server)
	return address
}

// linger greets, and keeps the connection until the caller sends or leaves.
func linger(_ context.Context, conn *peer.Conn) error {
	conn.Patience = time.Hour
	if err := conn.Send(1); err != nil {
		return err
	}
	_, _, err := conn.Receive()
	return err
}

func greeted(t *testing.T, caller *peer.Credentials, address string) (*peer.Conn, error) {
	conn, err := caller.Dial(t.Context(), address, echo)
	require.NoError(t, err)
	_, _, err = conn.Receive()
	return conn, err
}

func TestACallerThatIsShutOutLosesItsOpenConnections(t *testing.T) {
	t.Parallel()
	cluster := peertest.NewCluster(t)
	var shut atomic.Bool
	address := serveEcho(t, cluster, func(peer.Identity) error {
		if shut.Load() {
			return errors.New("forgotten")
		}
		return nil
	}, linger)
	conn, err := greeted(t, cluster.Node(t, "leaf", status.Replica), address)
	require.NoError(t, err)
	shut.Store(true)
	_, _, err = conn.Receive()
	require.ErrorIs(t, err, io.EOF)
}

func TestOneReplicaCannotTakeAllConnectionsOrSendMuch(t *testing.T) {
	t.Parallel()
	cluster := peertest.NewCluster(t)
	address, greedy := serveEcho(t, cluster, nil, linger), cluster.Node(t, "greedy", status.Replica)
	var last *peer.Conn
	for range 256 {
		var err error
		last, err = greeted(t, greedy, address)
		require.NoError(t, err)
	}
	_, err := greeted(t, greedy, address)
	require.ErrorContains(t, err, "which is the limit")
	_, err = greeted(t, cluster.Node(t, "modest", status.Replica), address)
	require.NoError(t, err)

	require.NoError(t, last.Send(1, make([]byte, 65<<10)))
	_, _, err = last.Receive()
	require.ErrorContains(t, err, "over the limit")
	last.Close()
	require.Eventually(t, func() bool {
		_, err := greeted(t, greedy, address)
		return err == nil
	}, time.Minute, 10*time.Millisecond)
}

// A follower stops reading its link while it fetches a big commit, however long that takes, and goes on reporting.
func TestASendWaitsForAPeerThatStillSpeaks(t *testing.T) {
	t.Parallel()
	const patience, size = 2 * time.Second, 32 << 20
	cluster := peertest.NewCluster(t)
	address := serveEcho(t, cluster, nil, func(_ context.Context, conn *peer.Conn) error {
		conn.Patience = patience
		go func() {
			for err := error(nil); err == nil; {
				_, _, err = conn.Receive()
			}
		}()
		if err := conn.Send(1, make([]byte, size)); err != nil {
			conn.Close()
			return err
		}
		<-t.Context().Done()
		return nil
	})
	conn, err := cluster.Node(t, "leaf", status.Replica).Dial(t.Context(), address, echo)
	require.NoError(t, err)
	for began := time.Now(); time.Since(began) < 2*patience; time.Sleep(20 * time.Millisecond) {
		require.NoError(t, conn.Send(1))
	}
	_, body, err := conn.Receive()
	require.NoError(t, err)
	require.Equal(t, size, len(body))
}
