package transfer_test

import (
	"context"
	"fmt"
	"io"
	"math"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// distributor serves one chunk, and repairs it from its sources once its packs are damaged. Its repairs are passed up,
// so that they can come back to it by the most ways.
type distributor struct {
	credentials *peer.Credentials
	address     string
	damaged     atomic.Bool
	sources     atomic.Pointer[[]string]
	repairs     atomic.Int64
}

func newDistributor(t *testing.T, credentials *peer.Credentials, c chunk.Chunk) *distributor {
	v := &distributor{credentials: credentials}
	disk := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(op errorfs.Op) error {
		if v.damaged.Load() && op.Kind == errorfs.OpFileReadAt && strings.HasSuffix(op.Path, ".pack") {
			return store.ErrCorrupt
		}
		return nil
	}))
	st, err := store.Open(store.Options{
		Dir: "data", FS: disktest.Over(disk), Cluster: "test", Format: chunktest.Format{}, Logger: quiet,
		Repair: func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
			v.repairs.Add(1)
			return transfer.Fetch(ctx, v.credentials, *v.sources.Load(), addr, true)
		},
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, st.Close()) })
	require.NoError(t, st.Apply(t.Context(), store.Batch{Chunks: []chunk.Chunk{c}}))
	require.NoError(t, st.Sync(t.Context()))
	v.address = serve(t, v.credentials, st)
	return v
}

func (v *distributor) damage(sources ...string) {
	v.sources.Store(&sources)
	v.damaged.Store(true)
}

// A node that takes an error for ErrCorrupt discards its data directory.
func TestDamageAtTheSourceIsNotTakenForDamageHere(t *testing.T) {
	cluster, c := peertest.NewCluster(t), chunktest.New([]byte("rotten"))
	source := newDistributor(t, cluster.Node(t, "source", status.Primary), c)
	source.damage()
	client := newExchange(t, cluster.Node(t, "sound", status.Primary), openStore(t, chunktest.Format{}),
		chunktest.Format{})
	_, err := client.Pull(t.Context(), source.address, []chunk.Addr{c.Addr}, nil)
	require.ErrorContains(t, err, "damaged")
	require.NotErrorIs(t, err, store.ErrCorrupt)
}

func TestARepairDoesNotCircleBetweenTwoDamagedNodes(t *testing.T) {
	for _, role := range []status.Role{status.Primary, status.Relay} {
		cluster, c := peertest.NewCluster(t), chunktest.New([]byte("rotten"))
		node := func(name string) *distributor { return newDistributor(t, cluster.Node(t, name, role), c) }
		a, b, sound := node("a"), node("b"), node("sound")
		a.damage(b.address, sound.address)
		b.damage(a.address, sound.address)
		leaf := cluster.Node(t, "leaf", status.Replica)
		_, err := transfer.Fetch(t.Context(), leaf, []string{a.address}, c.Addr, true)
		require.LessOrEqual(t, a.repairs.Load()+b.repairs.Load(), int64(3), role)
		require.NoError(t, err, role)
	}
}

// The relay in between lacks the chunk, and passes the repair up to its parent, which is the damaged one.
func TestARepairDoesNotCircleThroughARelayThatLacksTheChunk(t *testing.T) {
	cluster, c := peertest.NewCluster(t), chunktest.New([]byte("rotten"))
	damaged := newDistributor(t, cluster.Node(t, "damaged", status.Relay), c)
	sound := newDistributor(t, cluster.Node(t, "sound", status.Relay), c)
	credentials := cluster.Node(t, "between", status.Relay)
	between := newExchange(t, credentials, openStore(t, chunktest.Format{}), chunktest.Format{})
	between.SetSources([]string{damaged.address})
	server := peer.NewServer(credentials, quiet)
	between.Serve(server)
	address, _ := peertest.Serve(t, server)
	damaged.damage(address, sound.address)

	leaf := cluster.Node(t, "leaf", status.Replica)
	_, err := transfer.Fetch(t.Context(), leaf, []string{damaged.address}, c.Addr, true)
	require.NoError(t, err)
	require.LessOrEqual(t, damaged.repairs.Load(), int64(2))
}

// brittleLink forwards to address, and breaks each connection after limit bytes have come back.
// The first one is slow to start, so that a pull through it has taken a while.
func brittleLink(t *testing.T, address string, limit int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for delay := 2 * time.Second; ; delay = 0 {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go func() {
				defer func() { _ = caller.Close() }()
				time.Sleep(delay)
				if server, err := net.Dial("tcp", address); err == nil {
					go func() { _, _ = io.Copy(server, caller); _ = server.Close() }()
					_, _ = io.CopyN(caller, server, limit)
				}
			}()
		}
	}()
	return listener.Addr().String()
}

func TestALongPullOutlastsItsConnections(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 500})
	p.point(t, tree)
	_, err := p.client.Pull(t.Context(), brittleLink(t, p.address, 700<<10), []chunk.Addr{tree.Root}, nil)
	require.NoError(t, err)
	require.Greater(t, p.client.Received(), uint64(3*700<<10), "no connection was broken")
	p.requireWhole(t, tree.Root)
}

// A voter's copy once read the refs again at its end, over a connection that any reset on the way had broken.
func TestASnapshotOutlastsAResetOfEveryConnection(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 500})
	p.point(t, tree)
	var whole uint64
	for _, c := range tree.Chunks {
		whole += uint64(len(chunk.Pack(c.Data)))
	}
	link, err := faultnet.Listen(p.address)
	require.NoError(t, err)
	defer link.Close()
	reset := func() {
		link.Cut()
		link.Heal()
	}
	client := newExchange(t, p.credentials, p.to, &countingFormat{limit: int64(len(tree.Chunks)) / 2, reached: reset})
	require.NoError(t, client.Snapshot(t.Context(), t.Context(), link.Addr(), nil, func(reflog.Head) error { return nil }))
	p.requireWhole(t, tree.Root)
	require.Less(t, client.Received(), whole*21/20)
}

// countingFormat calls reached when it has hashed limit chunks.
type countingFormat struct {
	chunktest.Format
	hashed  atomic.Int64
	limit   int64
	reached func()
}

func (f *countingFormat) Hash(data []byte) chunk.Addr {
	if f.hashed.Add(1) == f.limit {
		f.reached()
	}
	return f.Format.Hash(data)
}

func (f *countingFormat) HashAll(chunks []chunk.Chunk) { chunktest.HashEach(f, chunks) }

func TestAnInterruptedSnapshotGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 32, LeafSize: 1000})
	p.point(t, tree)
	accept, whole := func(reflog.Head) error { return nil }, uint64(0)
	for _, c := range tree.Chunks {
		whole += uint64(len(chunk.Pack(c.Data)))
	}

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	format := &countingFormat{limit: int64(len(tree.Chunks)) * 2 / 3, reached: interrupt}
	require.Error(t, newExchange(t, p.credentials, p.to, format).Snapshot(ctx, ctx, p.address, nil, accept))
	require.Zero(t, p.to.Stats().Chunks)

	require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, accept))
	p.requireWhole(t, tree.Root)
	require.Less(t, p.client.Received(), whole*2/3)
}

func TestAFollowersInterruptedFillGoesOnWhereItStopped(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 32, LeafSize: 1000})
	p.point(t, tree)
	var whole uint64
	for _, c := range tree.Chunks {
		whole += uint64(len(chunk.Pack(c.Data)))
	}
	leaf := p.cluster.Node(t, "leaf", status.Replica)
	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	first := newExchange(t, leaf, p.to, &countingFormat{limit: int64(len(tree.Chunks)) * 2 / 3, reached: interrupt})
	first.SetSources([]string{p.address})
	_, err := first.Fill(ctx, []chunk.Addr{tree.Root})
	require.Error(t, err)
	require.Zero(t, p.to.Stats().Chunks)

	second := newExchange(t, leaf, p.to, chunktest.Format{})
	second.SetSources([]string{p.address})
	_, err = second.Fill(t.Context(), []chunk.Addr{tree.Root})
	require.NoError(t, err)
	p.requireWhole(t, tree.Root)
	require.Less(t, second.Received(), whole*2/3)
}

// breakOnce forwards to address, and breaks the first connection after limit bytes have come back.
func breakOnce(t *testing.T, address string, limit int64) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	go func() {
		for ; ; limit = math.MaxInt64 {
			caller, err := listener.Accept()
			if err != nil {
				return
			}
			go func(limit int64) {
				defer func() { _ = caller.Close() }()
				if server, err := net.Dial("tcp", address); err == nil {
					go func() { _, _ = io.Copy(server, caller); _ = server.Close() }()
					_, _ = io.CopyN(caller, server, limit)
				}
			}(limit)
		}
	}()
	return listener.Addr().String()
}

func TestAPullThatBreaksAtAnyPointNeverCallsAChunkMissing(t *testing.T) {
	t.Parallel()
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 4, Fanout: 3, LeafSize: 500})
	p.point(t, tree)
	const step, beyondTheEnd = 500, 24_000
	for limit := int64(0); limit < beyondTheEnd; limit += step {
		t.Run(fmt.Sprint(limit), func(t *testing.T) {
			t.Parallel()
			to := openStore(t, chunktest.Format{})
			client := newExchange(t, p.credentials, to, chunktest.Format{})
			lease, err := client.Pull(t.Context(), breakOnce(t, p.address, limit), []chunk.Addr{tree.Root}, nil)
			if err != nil {
				require.False(t, chunk.IsMissing(err), err)
				return
			}
			defer lease.Release()
			view := to.View()
			defer view.Release()
			_, err = chunktest.Walk(t.Context(), view, tree.Root)
			require.NoError(t, err)
		})
	}
}
