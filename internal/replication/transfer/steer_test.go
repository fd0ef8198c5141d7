package transfer_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestACargoThatIsSteeredToANodeWithoutItStillComes(t *testing.T) {
	for _, way := range []string{"shipment", "pull"} {
		p := newPair(t)
		commit := p.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 16, LeafSize: 2000})
		p.point(t, commit)
		credentials := p.cluster.Node(t, "origin", status.Primary)
		origin, server := newExchange(t, credentials, p.from, chunktest.Format{}), peer.NewServer(credentials, quiet)
		origin.Serve(server)
		address, _ := peertest.Serve(t, server)
		link, err := faultnet.Listen(address)
		require.NoError(t, err)
		t.Cleanup(func() { _ = link.Close() })
		link.Set(faultnet.Conditions{Delay: 50 * time.Millisecond})
		empty := serve(t, p.cluster.Node(t, "empty", status.Primary), openStore(t, chunktest.Format{}))

		notice := bundle.Notice{Reference: bundle.Reference{ID: 1 << 63}}
		cargo := transfer.Cargo{Shipments: []bundle.Reference{notice.Reference}, Roots: []chunk.Addr{commit.Root}}
		ended := make(chan error, 1)
		if way == "shipment" {
			updates := []reflog.Update{{Name: "b", Target: commit.Root}}
			require.NoError(t, origin.Ship(notice).Pack(t.Context(), bundletest.Commit(p.graph, updates, commit.Chunks)))
			shipment := p.client.Receive(notice, link.Addr())
			go func() {
				<-shipment.Unloaded()
				_, err := shipment.Roots()
				ended <- err
			}()
		} else {
			go func() {
				_, err := p.client.Pull(t.Context(), link.Addr(), cargo.Roots, nil)
				ended <- err
			}()
		}
		require.Eventually(t, func() bool {
			p.client.Steer(cargo, empty)
			return len(ended) > 0
		}, time.Minute, time.Millisecond)
		require.NoError(t, <-ended, way)
		p.requireWhole(t, commit.Root)
	}
}
