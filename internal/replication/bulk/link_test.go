package bulk_test

import (
	"context"
	"log/slog"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/bulk"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
)

func TestFramesOfAnySizeArriveWholeAndInOrder(t *testing.T) {
	t.Run("new link", func(t *testing.T) { requireEchoes(t, func(*bulk.Server) {}) })
	t.Run("quick link", func(t *testing.T) { requireEchoes(t, (*bulk.Server).CountAsQuick) })
}

func requireEchoes(t *testing.T, beforeEach func(*bulk.Server)) {
	service := peer.Service{Name: "echo.1", Servers: peer.Distributors, Callers: peer.Everyone}
	cluster := peertest.NewCluster(t)
	server := peer.NewServer(cluster.Node(t, "relay", status.Relay), slog.New(slog.DiscardHandler))
	bulk.Handle(server, service, time.Minute, func(_ context.Context, link *bulk.Server) error {
		for {
			kind, body, err := link.ReceiveInto(nil)
			if err == nil {
				beforeEach(link)
				err = link.Send(kind, body[:len(body)/3], nil, body[len(body)/3:])
			}
			if err != nil {
				return err
			}
		}
	})
	address, stop := peertest.Serve(t, server)
	link, err := bulk.Dial(t.Context(), cluster.Node(t, "caller", status.Relay), address, service, time.Minute)
	require.NoError(t, err)
	defer link.Close()

	random, buffer := rand.NewChaCha8([32]byte{}), []byte{}
	for i, size := range []int{0, 1, 2047, 2048, 3073, 65_536, 0, 98_305, 3 << 20, 5, 1 << 20, 70_000, 9} {
		sent := make([]byte, size)
		_, _ = random.Read(sent)
		require.NoError(t, link.Send(peer.Kind(1+i), sent))
		var kind peer.Kind
		kind, buffer, err = link.ReceiveInto(buffer)
		require.NoError(t, err)
		require.EqualValues(t, 1+i, kind)
		require.Equal(t, sent, buffer)
	}
	stop()
	_, _, err = link.ReceiveInto(nil)
	require.Error(t, err)
}
