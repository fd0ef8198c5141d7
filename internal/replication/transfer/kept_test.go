package transfer

import (
	"log/slog"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/store"
)

type shrinkingDisk struct {
	disk.FS
	free atomic.Uint64
}

func (d *shrinkingDisk) Space(string) (free, total uint64, _ error) {
	return d.free.Load(), d.free.Load(), nil
}

func TestKeptShipmentsGiveWayToData(t *testing.T) {
	fs := &shrinkingDisk{FS: disktest.Memory()}
	fs.free.Store(1 << 30)
	st, err := store.Open(store.Options{
		Dir: "data", FS: fs, Cluster: "test", Format: chunktest.Format{}, Logger: slog.New(slog.DiscardHandler),
	})
	require.NoError(t, err)
	defer func() { assert.NoError(t, st.Close()) }()
	credentials := peertest.NewCluster(t).Node(t, "voter", status.Primary)
	x := New(Options{Credentials: credentials, Store: st, Format: chunktest.Format{}})
	defer x.Close()

	graph := chunktest.NewGraph(1)
	commit := graph.Tree(chunktest.Shape{Depth: 2, Fanout: 16, LeafSize: 2000})
	s := x.Ship(bundle.NewNotice(bundle.Reference{ID: 1}, []reflog.Ref{{Database: "db", Name: "b"}}))
	updates := []reflog.Update{{Name: "b", Target: commit.Root}}
	require.NoError(t, s.Pack(t.Context(), bundletest.Commit(graph, updates, commit.Chunks)))
	x.Landed(1, 1)
	s.Release()
	isKept := func() bool {
		x.depot.mu.Lock()
		s.idleAt = time.Now().Add(-shipmentGrace)
		x.depot.mu.Unlock()
		x.sweep(false)
		x.depot.mu.Lock()
		defer x.depot.mu.Unlock()
		return len(x.depot.shipments) == 1
	}
	require.True(t, isKept())
	fs.free.Store(uint64(4 * s.spool.extent().size))
	require.False(t, isKept())
}

func TestAPassAfterMakeRoomTakesTheChunksOfIdleShipments(t *testing.T) {
	t.Parallel()
	f := newFamily(t)
	f.commit = f.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 3, LeafSize: 100})
	receiver := f.exchange("receiver", status.Relay, "")
	updates := []reflog.Update{{Name: "b", Target: f.commit.Root}}
	for round := range uint64(50) {
		notice := bundle.Notice{Reference: bundle.Reference{ID: 1<<63 + round}}
		origin := f.upstream.Ship(notice)
		require.NoError(t, origin.Pack(t.Context(), bundletest.Commit(f.graph, updates, f.commit.Chunks)))
		taken := receiver.Receive(notice, f.uplink.Addr())
		taken.Release()
		require.Eventually(t, func() bool {
			receiver.depot.mu.Lock()
			defer receiver.depot.mu.Unlock()
			return taken.holds == 0
		}, time.Minute, time.Millisecond)
		origin.Release()
		require.NoError(t, taken.unloading.err)

		receiver.MakeRoom()
		collected, err := receiver.store.Collect(t.Context(), store.CollectOptions{Full: true, Hurry: true})
		require.NoError(t, err)
		require.EqualValues(t, len(f.commit.Chunks), collected.ChunksRemoved, "round %d", round)
	}
}
