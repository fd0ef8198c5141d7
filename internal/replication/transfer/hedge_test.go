package transfer

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/store"
)

func TestAReadGoesRoundASourceThatIsAliveAndGivesNothing(t *testing.T) {
	t.Parallel()
	for _, above := range []string{"the reader", "its only relay"} {
		t.Run(above, func(t *testing.T) {
			t.Parallel()
			f := newFamily(t)
			leaf := chunktest.New([]byte("a leaf"))
			require.NoError(t, f.upstream.store.Apply(t.Context(), store.Batch{Chunks: []chunk.Chunk{leaf}}))
			listener, stuck := f.listen()
			f.serve(f.exchange("stuck", status.Primary, ""), listener, func(server *peer.Server) {
				server.Handle(urgentService, func(ctx context.Context, conn *peer.Conn) error {
					for parallel.Sleep(ctx, aliveInterval/2) && conn.Send(kindAlive) == nil {
					}
					return nil
				})
			})
			reader := f.exchange("relay", status.Relay, "")
			reader.SetSources([]string{stuck.Addr(), f.uplink.Addr()})
			if above == "its only relay" {
				listener, door := f.listen()
				f.serve(reader, listener, reader.Serve)
				reader = f.exchange("replica", status.Replica, "")
				reader.SetSources([]string{door.Addr()})
			}
			data, remote, err := reader.Read(t.Context(), leaf.Addr)
			require.NoError(t, err)
			require.True(t, remote)
			require.Equal(t, leaf.Data, data)
		})
	}
}
