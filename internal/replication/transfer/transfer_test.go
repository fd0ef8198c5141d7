package transfer_test

import (
	"errors"
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

var quiet = slog.New(slog.DiscardHandler)

type pair struct {
	graph       *chunktest.Graph
	from, to    *store.Store
	cluster     peertest.Cluster
	address     string
	credentials *peer.Credentials
	client      *transfer.Exchange
}

func openStore(t *testing.T, format chunk.Format) *store.Store {
	return openStoreWith(t, store.Options{FS: disktest.Memory(), Format: format})
}

func openStoreWith(t *testing.T, opts store.Options) *store.Store {
	opts.Dir, opts.Cluster, opts.Logger = "data", "test", quiet
	st, err := store.Open(opts)
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, st.Close()) })
	return st
}

func newPair(t *testing.T) *pair {
	cluster, format := peertest.NewCluster(t), chunktest.Format{}
	p := &pair{graph: chunktest.NewGraph(1), from: openStore(t, format), to: openStore(t, format)}
	p.cluster, p.credentials = cluster, cluster.Node(t, "learner", status.Primary)
	p.address = serve(t, cluster.Node(t, "source", status.Primary), p.from)
	p.client = newExchange(t, p.credentials, p.to, format)
	return p
}

func newExchange(t *testing.T, credentials *peer.Credentials, st *store.Store, format chunk.Format) *transfer.Exchange {
	exchange := transfer.New(transfer.Options{Credentials: credentials, Store: st, Format: format})
	t.Cleanup(exchange.Close)
	return exchange
}

func serve(t *testing.T, credentials *peer.Credentials, st *store.Store) (address string) {
	server := peer.NewServer(credentials, quiet)
	newExchange(t, credentials, st, chunktest.Format{}).Serve(server)
	address, _ = peertest.Serve(t, server)
	return address
}

// point makes the source's only branch point at a commit, or deletes it.
func (p *pair) point(t *testing.T, commit chunktest.Commit) {
	view := p.from.View()
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: "db", Name: "b"})
	require.NoError(t, err)
	update := reflog.Update{Name: "b", Expect: state, Target: commit.Root}
	entry, err := reflog.Next(view.Head(), view, &reflog.Proposal{
		Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{update},
	}, time.Now())
	require.NoError(t, err)
	require.NoError(t,
		p.from.Apply(t.Context(), store.Batch{Record: store.Record{Entry: entry}, Chunks: commit.Chunks}))
}

func (p *pair) requireWhole(t *testing.T, root chunk.Addr) {
	view := p.to.View()
	defer view.Release()
	_, err := chunktest.Walk(t.Context(), view, root)
	require.NoError(t, err)
}

func TestPullFetchesOnlyWhatIsMissing(t *testing.T) {
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 3, Fanout: 24, LeafSize: 500})
	edit := p.graph.Edit(tree.Root)
	p.point(t, tree)
	p.point(t, edit)

	_, err := p.client.Pull(t.Context(), p.address, []chunk.Addr{tree.Root}, nil)
	require.NoError(t, err)
	whole := p.client.Received()
	_, err = p.client.Pull(t.Context(), p.address, []chunk.Addr{edit.Root}, nil)
	require.NoError(t, err)
	p.requireWhole(t, edit.Root)
	require.Less(t, p.client.Received()-whole, whole/1000)
}

func TestAFailedPullLeavesNothingPresentAndIsNoProgressTwice(t *testing.T) {
	p := newPair(t)
	known := p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 4, LeafSize: 50})
	unknown := chunktest.New([]byte("nobody has this"))
	p.point(t, known)
	var progress []uint64
	for range 2 {
		_, err := p.client.Pull(t.Context(), p.address, []chunk.Addr{known.Root, unknown.Addr}, nil)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		require.True(t, ok, "got %v", err)
		require.Equal(t, []chunk.Addr{unknown.Addr}, missing.Addrs)
		progress = append(progress, p.client.Copied())
	}
	require.Zero(t, p.to.Stats().Chunks)
	require.Equal(t, progress[0], progress[1])
}

func TestAChunkWithTheWrongContentIsRefused(t *testing.T) {
	p := newPair(t)
	forged := chunk.Chunk{Addr: chunktest.New([]byte("true")).Addr, Data: chunktest.New([]byte("false")).Data}
	p.point(t, chunktest.Commit{Root: forged.Addr, Chunks: []chunk.Chunk{forged}})
	_, err := p.client.Pull(t.Context(), p.address, []chunk.Addr{forged.Addr}, nil)
	require.ErrorContains(t, err, "wrong content")
}

func TestASnapshotOutlastsCollectionAtItsSource(t *testing.T) {
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 8, LeafSize: 50})
	p.point(t, tree)
	collect := func() error {
		_, err := p.from.Collect(t.Context(), store.CollectOptions{Floor: 2, Full: true})
		return err
	}
	require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, func(reflog.Head) error {
		p.point(t, chunktest.Commit{})
		return collect()
	}))
	require.EqualValues(t, 1, p.to.Head().Position)
	p.requireWhole(t, tree.Root)
	isEmptied := func() bool { return collect() == nil && p.from.Stats().Chunks == 0 }
	require.Eventually(t, isEmptied, time.Minute, 10*time.Millisecond, "only the snapshot kept the chunks")
}

func TestNotesAreForVotersOnly(t *testing.T) {
	p := newPair(t)
	leaf := newExchange(t, p.cluster.Node(t, "leaf", status.Replica), p.to, chunktest.Format{})
	err := leaf.Snapshot(t.Context(), t.Context(), p.address, []string{"secrets"}, func(reflog.Head) error { return nil })
	require.ErrorContains(t, err, "only a voter")
}

func FuzzDecodeRecord(f *testing.F) {
	create := &reflog.Proposal{
		Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: "b", Target: chunk.Addr{1}}},
	}
	entry, err := reflog.Next(reflog.Head{}, reflogtest.Refs{}, create, time.Now())
	require.NoError(f, err)
	f.Add(append(append([]byte{byte(len(entry.Bytes())), 0, 0, 0}, entry.Bytes()...), "bundle"...))
	f.Fuzz(func(t *testing.T, body []byte) {
		if record, err := transfer.DecodeRecord(body); err == nil {
			require.Len(t, body, 4+len(record.Entry.Bytes())+len(record.Bundle))
		}
	})
}
