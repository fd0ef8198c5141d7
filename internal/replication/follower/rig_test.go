package follower_test

import (
	"context"
	"errors"
	"log/slog"
	"reflect"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/peer"
	"github.com/relaychain/relaychain/internal/replication/peer/peertest"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
)

var (
	quiet = slog.New(slog.DiscardHandler)
	small = chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 200}
)

func eventually(t testing.TB, condition func() bool, what string) {
	t.Helper()
	require.Eventually(t, condition, time.Minute, 2*time.Millisecond, what)
}

func openStore(t testing.TB, role status.Role) *store.Store {
	return openStoreAs(t, role != status.Replica, false)
}

func openStoreAs(t testing.TB, keepHistory, isArchive bool) *store.Store {
	return openStoreWith(t, chunktest.Format{}, keepHistory, isArchive)
}

func openStoreWith(t testing.TB, format chunk.Format, keepHistory, isArchive bool) *store.Store {
	st, err := store.Open(store.Options{
		Dir: t.TempDir(), Cluster: "test", Format: format, KeepHistory: keepHistory,
		SyncInterval: 20 * time.Millisecond, Logger: quiet, Archives: func() bool { return isArchive },
	})
	require.NoError(t, err)
	t.Cleanup(func() { assert.NoError(t, st.Close()) })
	return st
}

// origin stands in for the primary group: a store that the test writes to, and a Source that the test steers.
type origin struct {
	stillLanding atomic.Bool
	t            testing.TB
	cluster      peertest.Cluster
	secret       []byte
	graph        *chunktest.Graph
	store        *store.Store
	exchange     *transfer.Exchange
	address      string
	stop         func()
	// swallowsNext is closed by the next question about landings, which gets no answer.
	swallowsNext atomic.Pointer[chan struct{}]

	mu      sync.Mutex
	route   protocol.Route
	changed chan struct{}
	starts  uint64
	reports map[string]protocol.Report
}

func newOrigin(t testing.TB) *origin { return newOriginIn(t, peertest.NewCluster(t), 1) }

func newOriginIn(t testing.TB, cluster peertest.Cluster, seed uint64) *origin {
	o := &origin{
		t: t, cluster: cluster, graph: chunktest.NewGraph(seed), store: openStore(t, status.Primary),
		route: protocol.Route{Path: []string{"origin"}, Writers: "origin:3306"}, changed: make(chan struct{}),
		reports: map[string]protocol.Report{},
	}
	credentials := cluster.Node(t, "origin", status.Primary)
	o.secret = credentials.GroupSecret
	o.exchange = transfer.New(transfer.Options{Credentials: credentials, Store: o.store, Format: chunktest.Format{}})
	t.Cleanup(o.exchange.Close)
	server := peer.NewServer(credentials, quiet)
	follower.Serve(server, o.store, o.exchange, o)
	o.address, o.stop = peertest.Serve(t, server)
	return o
}

func (o *origin) Route() (protocol.Route, <-chan struct{}) {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.route, o.changed
}

func (o *origin) Answer(_ context.Context, ask protocol.Ask) (protocol.Proof, error) {
	return protocol.Proof{Ask: ask, Head: o.store.Head().Mark, Pending: o.stillLanding.Load()}, nil
}

func (o *origin) Cluster(context.Context) (status.Cluster, error) {
	return status.Cluster{Leader: "origin"}, nil
}

func (o *origin) CallRoll(context.Context, repo.RollOrder) (repo.Roll, error) {
	return repo.Roll{}, errors.ErrUnsupported
}

func (o *origin) AnswerRoll(context.Context, repo.RollAnswer) (bool, error) {
	return false, errors.ErrUnsupported
}

func (o *origin) PostLock(context.Context, repo.LockNote) (repo.LockNews, error) {
	return repo.LockNews{}, errors.ErrUnsupported
}

func (o *origin) AwaitLanding(ctx context.Context) (repo.Landing, error) {
	if swallowed := o.swallowsNext.Swap(nil); swallowed != nil {
		close(*swallowed)
		<-ctx.Done()
		return repo.Landing{}, ctx.Err()
	}
	return repo.Landing{UnixMicro: time.Now().UnixMicro(), Pending: o.stillLanding.Load()}, nil
}

func (o *origin) Join(context.Context, protocol.Join) (uint64, error) {
	o.mu.Lock()
	defer o.mu.Unlock()
	o.starts++
	return o.starts, nil
}

func (o *origin) Report(reports []protocol.Report) {
	o.mu.Lock()
	defer o.mu.Unlock()
	for _, report := range reports {
		if report.Start >= o.reports[report.Name].Start {
			o.reports[report.Name] = report
		}
	}
}

func (o *origin) reportOf(name string) protocol.Report {
	o.mu.Lock()
	defer o.mu.Unlock()
	return o.reports[name]
}

func (o *origin) steer(edit func(*protocol.Route)) {
	o.mu.Lock()
	defer o.mu.Unlock()
	edit(&o.route)
	o.route.Rules.Version++
	close(o.changed)
	o.changed = make(chan struct{})
}

// set points a branch at target, or deletes it, and sends chunks with the entry, after references to shipments.
func (o *origin) set(name string, target chunk.Addr, chunks []chunk.Chunk, shipped ...bundle.Reference) {
	ctx, view := o.t.Context(), o.store.View()
	defer view.Release()
	p := &reflog.Proposal{Database: "db", Scope: reflog.AnyDatabase, Updates: o.update(name, target)}
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(o.t, err)
	packed, fits, err := bundletest.Commit(view, p.Updates, chunks).Pack(ctx)
	require.NoError(o.t, err)
	require.True(o.t, fits)
	record := store.Record{Entry: o.signed(entry), Bundle: bundle.Refer(packed, shipped...)}
	require.NoError(o.t, o.store.Apply(ctx, store.Batch{Record: record, Chunks: chunks}))
	for _, shipment := range shipped {
		o.exchange.Landed(shipment.ID, entry.Position)
	}
}

// signed signs an entry, unless the origin has no secret, like a relay or an earlier release.
func (o *origin) signed(entry *reflog.Entry) *reflog.Entry {
	if o.secret != nil {
		reflog.NewSigner(o.secret).Sign(entry)
	}
	return entry
}

func (o *origin) update(name string, target chunk.Addr) []reflog.Update {
	view := o.store.View()
	defer view.Release()
	state, err := view.Ref(reflog.Ref{Database: "db", Name: name})
	require.NoError(o.t, err)
	return []reflog.Update{{Name: name, Expect: state, Target: target}}
}

// notice describes a shipment for a branch.
func (o *origin) notice(id uint64, name string) bundle.Notice {
	reference := bundle.Reference{ID: 1<<63 | id, After: o.store.Head().Position}
	return bundle.NewNotice(reference, []reflog.Ref{{Database: "db", Name: name}})
}

// ship puts a commit in the origin's store, and makes its shipment.
func (o *origin) ship(notice bundle.Notice, commit chunktest.Commit) {
	require.NoError(o.t, o.store.Apply(o.t.Context(), store.Batch{Chunks: commit.Chunks}))
	shipment := o.exchange.Ship(notice)
	o.t.Cleanup(shipment.Release)
	updates := o.update(notice.Refs[0].Name, commit.Root)
	require.NoError(o.t, shipment.Pack(o.t.Context(), bundletest.Commit(o.graph, updates, commit.Chunks)))
}

// create makes a branch with a tree of its own and some commits.
func (o *origin) create(name string, commits int) chunk.Addr {
	commit := o.graph.Tree(small)
	o.set(name, commit.Root, commit.Chunks)
	for range commits - 1 {
		commit = o.graph.Edit(commit.Root)
		o.set(name, commit.Root, commit.Chunks)
	}
	return commit.Root
}

func collect(t testing.TB, st *store.Store, floor reflog.Position) {
	require.NoError(t, st.Sync(t.Context()))
	_, err := st.Collect(t.Context(), store.CollectOptions{Floor: floor, Full: true})
	require.NoError(t, err)
}

// node is a follower with a store that outlives its runs.
type node struct {
	advertised string
	dirBirth   time.Time
	*follower.Follower
	origin      *origin
	credentials *peer.Credentials
	store       *store.Store
	address     string
	stop        func()
	// format, if set, is what the node's next run fetches chunks with.
	format chunk.Format
	// checkpointInterval is that of the next run.
	checkpointInterval time.Duration
}

func (o *origin) start(name string, role status.Role, upstreams ...string) *node {
	n := &node{origin: o, credentials: o.cluster.Node(o.t, name, role), store: openStore(o.t, role)}
	n.run(upstreams...)
	return n
}

func settings(upstreams ...string) follower.Settings {
	return follower.Settings{Upstreams: upstreams, MaxStaleness: time.Minute}
}

func (n *node) run(upstreams ...string) {
	t := n.origin.t
	cache := diskcache.New(t.TempDir(), 1<<30)
	if n.format == nil {
		n.format = chunktest.Format{}
	}
	exchange := transfer.New(transfer.Options{
		Credentials: n.credentials, Store: n.store, Format: n.format, Cache: cache,
		CheckpointInterval: n.checkpointInterval,
	})
	running := follower.NewFollower(follower.Options{
		Settings: settings(upstreams...), Self: status.Self{Name: n.credentials.Name, Role: n.credentials.Role, Peer: n.advertised},
		Credentials: n.credentials, Store: n.store, Exchange: exchange, Cache: cache, Format: chunktest.Format{},
		Logger: quiet, DirBirth: n.dirBirth,
	})
	server := peer.NewServer(n.credentials, quiet)
	follower.Serve(server, n.store, exchange, running)
	address, stopServer := peertest.Serve(t, server)
	ctx, cancel := context.WithCancel(context.Background())
	done := make(chan error, 1)
	go func() { done <- running.Run(ctx) }()
	n.Follower, n.address, n.stop = running, address, sync.OnceFunc(func() {
		stopServer()
		cancel()
		assert.NoError(t, <-done)
		exchange.Close()
		cache.Close()
	})
	t.Cleanup(n.stop)
}

// requireCurrent is requireShown, and then waits until the node has all that it keeps.
func (n *node) requireCurrent() {
	n.origin.t.Helper()
	n.requireShown()
	eventually(n.origin.t, func() bool {
		return n.store.ProvenWholeAt() == n.store.Head().Position && !n.store.HasGap()
	}, n.credentials.Name+" fills in")
	n.requireShown()
}

// requireShown waits until the node shows what the origin does, and reads all of it.
func (n *node) requireShown() {
	t := n.origin.t
	t.Helper()
	head := n.origin.store.Head()
	eventually(t, func() bool { return reflect.DeepEqual(n.store.Head(), head) && n.Status().State == status.Ready },
		n.credentials.Name+" catches up")
	view, err := n.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	var digest reflog.Digest
	for live, err := range view.Refs("db", "") {
		require.NoError(t, err)
		digest = digest.Add(live.Ref, live.State)
		_, err = chunktest.Walk(t.Context(), view, live.Target)
		require.NoError(t, err)
	}
	require.Equal(t, head.Digest, digest)
}

func (n *node) has(kind status.ProblemKind) bool {
	return slices.ContainsFunc(n.Status().Problems, func(p status.Problem) bool { return p.Kind == kind })
}
