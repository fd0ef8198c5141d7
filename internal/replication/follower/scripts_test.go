package follower_test

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
)

// scatterInARush edits every leaf of a branch, and names them in the bundle.
func (o *origin) scatterInARush(name string) chunktest.Commit {
	view := o.store.View()
	defer view.Release()
	p := &reflog.Proposal{Database: "db", Updates: o.update(name, chunk.Addr{})}
	old := p.Updates[0].Expect.Target
	commit := o.graph.Scatter(old, old)
	p.Updates[0].Target = commit.Root
	packed, contents, err := bundletest.Commit(view, p.Updates, commit.Chunks).PackAndKeep(o.t.Context())
	require.NoError(o.t, err)
	packed, err = bundle.NameLeaves(packed, contents)
	require.NoError(o.t, err)
	p.BundleSum = bundle.Sum(packed)
	entry, err := reflog.Next(view.Head(), view, p, time.Now())
	require.NoError(o.t, err)
	record := store.Record{Entry: o.signed(entry), Bundle: packed}
	require.NoError(o.t, o.store.Apply(o.t.Context(), store.Batch{Record: record, Chunks: commit.Chunks}))
	return commit
}

// hashLog notes the chunks that a store has made.
type hashLog struct {
	chunktest.Format
	hashed sync.Map
}

func (l *hashLog) HashAll(chunks []chunk.Chunk) {
	l.Format.HashAll(chunks)
	for _, c := range chunks {
		l.hashed.Store(c.Addr, true)
	}
}

func TestAFollowerKeepsScriptsInAndBesideAGap(t *testing.T) {
	o, log := newOrigin(t), &hashLog{}
	n := &node{origin: o, credentials: o.cluster.Node(t, "relay", status.Relay), store: openStoreWith(t, log, true, false), format: log}
	n.run(o.address)
	o.create("beside", 1)
	root := o.create("behind", 1)
	n.requireCurrent()
	late, notice := o.graph.Scatter(root, root), o.notice(1, "behind")
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: late.Chunks}))
	shipment := o.exchange.Ship(notice)
	t.Cleanup(shipment.Release)
	updates := o.update("behind", late.Root)
	o.set("behind", late.Root, nil, notice.Reference)
	leaves := []chunk.Addr{o.scatterInARush("beside").Chunks[0].Addr, o.scatterInARush("behind").Chunks[0].Addr}
	eventually(t, func() bool { return n.store.Head().Position == o.store.Head().Position }, "it shows all")
	require.True(t, n.store.HasGap())
	require.NoError(t, shipment.Pack(t.Context(), bundletest.Commit(o.graph, updates, late.Chunks)))
	eventually(t, func() bool { return !n.store.HasGap() }, "the gap closes")
	for i, leaf := range leaves {
		_, isMade := log.hashed.Load(leaf)
		require.False(t, isMade, i)
	}
	n.requireCurrent()
}

func TestOnlyAnArchiveMakesTheLeavesThatAnEntryVouchesFor(t *testing.T) {
	o := newOrigin(t)
	start := func(name string, role status.Role, upstream string) (*node, *hashLog) {
		log := &hashLog{}
		n := &node{origin: o, credentials: o.cluster.Node(t, name, role)}
		n.store = openStoreWith(t, log, role == status.Relay, name == "archive")
		n.run(upstream)
		return n, log
	}
	archive, ofArchive := start("archive", status.Relay, o.address)
	relay, ofRelay := start("relay", status.Relay, o.address)
	replica, ofReplica := start("replica", status.Replica, relay.address)
	partial := o.start("partial", status.Replica, relay.address)
	require.NoError(t, partial.Keep(t.Context(), keeping("main")))
	o.create("main", 1)
	for _, n := range []*node{archive, relay, replica, partial} {
		n.requireCurrent()
	}

	leaf := o.scatterInARush("main").Chunks[0].Addr
	for n, log := range map[*node]*hashLog{archive: ofArchive, relay: ofRelay, replica: ofReplica} {
		eventually(t, func() bool { return n.store.Durable().Position == 2 }, "the entry is durable")
		_, isMade := log.hashed.Load(leaf)
		require.Equal(t, n == archive, isMade, n.credentials.Name)
	}
	o.scatterInARush("main")
	for _, n := range []*node{archive, relay, replica, partial} {
		n.requireCurrent()
	}
	o.start("copy", status.Relay, relay.address).requireCurrent()
}
