package transfer

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

// relayAfterBurst is whole, and has got the bundles of all its entries after those, as one shipment. It is then restarted,
// which stands for a longer burst: its log is on disk, and the shipment is not among the keptShipments.
func relayAfterBurst(t *testing.T, entries int) (relay *Exchange, shipment want) {
	cluster, graph, logger := peertest.NewCluster(t), chunktest.NewGraph(1), slog.New(slog.DiscardHandler)
	start := func(role status.Role, fs disk.FS) *Exchange {
		st, err := store.Open(store.Options{
			Dir: "data", FS: fs, Cluster: "test", Format: chunktest.Format{}, Logger: logger, KeepHistory: true,
		})
		require.NoError(t, err)
		x := New(Options{Credentials: cluster.Node(t, string(role), role), Store: st, Format: chunktest.Format{}})
		t.Cleanup(func() {
			x.Close()
			require.NoError(t, st.Close())
		})
		return x
	}
	relayDisk := disktest.Memory()
	primary, relay := start(status.Primary, disktest.Memory()), start(status.Relay, relayDisk)
	server := peer.NewServer(primary.opts.Credentials, logger)
	primary.Serve(server)
	address, _ := peertest.Serve(t, server)
	relay.SetSources([]string{address})

	var records []store.Record
	var state reflog.State
	for commit := graph.Tree(chunktest.Shape{LeafSize: 20}); len(records) < entries; commit = graph.Edit(commit.Root) {
		updates := []reflog.Update{{Name: "b", Expect: state, Target: commit.Root}}
		packed, _, err := bundletest.Commit(graph, updates, commit.Chunks).Pack(t.Context())
		require.NoError(t, err)
		view := primary.store.View()
		entry, err := reflog.Next(view.Head(), view, &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: updates}, time.Now())
		view.Release()
		require.NoError(t, err)
		record := store.Record{Entry: entry, Bundle: packed}
		require.NoError(t, primary.store.Apply(t.Context(), store.Batch{Record: record, Chunks: commit.Chunks}))
		records, state = append(records, record), entry.Changes[0].After()
	}
	require.NoError(t, primary.store.Sync(t.Context()))

	Detach(records, func(store.Record) bool { return true })
	contents, err := relay.Unpack(t.Context(), relay.store, records[0].Bundle)
	require.NoError(t, err)
	shipment = want{Notice: bundle.NoticeOf(contents.Shipments[0], records[0].Entry), Position: records[0].Entry.Position}
	relay.Expect(shipment.Notice, shipment.Position)
	for _, record := range records {
		relay.Defer(record, contents.Shipments, false)
		require.NoError(t, relay.store.Apply(t.Context(), store.Batch{Record: record, MayLack: true}))
	}
	require.NoError(t, relay.Replay(t.Context(), relay.store.Head().Position))
	require.Empty(t, relay.lacking(records[entries-1].Entry.Targets()))
	require.NoError(t, relay.store.Sync(t.Context()))
	relay.Close()
	require.NoError(t, relay.store.Close())
	return start(status.Relay, relayDisk), shipment
}

func TestARelayPassesOnTheBundlesThatCameAfterTheirEntries(t *testing.T) {
	relay, shipment := relayAfterBurst(t, 10)
	relay.shipDetached(shipment)
	isShipped := relay.depot.find(shipment.ID) != nil
	knownbug.Open(t, "relay-repacks-burst-for-each-replica", "the bundles are gone", func(t require.TestingT) {
		require.True(t, isShipped, "the bundles are gone")
	})
}

func TestARelayReadsLittleOfItsLogForBundlesThatItLacks(t *testing.T) {
	const entries = 200
	relay, shipment := relayAfterBurst(t, entries)
	// Each record that is decoded takes an allocation or more.
	allocations := testing.AllocsPerRun(10, func() { require.Empty(t, relay.detachedIn(shipment.Reference)) })
	knownbug.Open(t, "relay-rescans-log-after-burst", "it decodes the whole span", func(t require.TestingT) {
		require.Less(t, allocations, float64(entries), "it decodes the whole span")
	})
}
