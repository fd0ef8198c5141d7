package follower_test

import (
	"errors"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/follower"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
)

func (n *node) holds(addr chunk.Addr) bool {
	view := n.store.View()
	defer view.Release()
	present, _ := view.Has(addr)
	return present
}

// shipHalf lands a commit whose shipment stalls half way, until finish is called.
func (o *origin) shipHalf(id uint64, name string, commit chunktest.Commit) (finish func()) {
	notice, finish := o.stallHalfWay(id, name, commit)
	o.set(name, commit.Root, nil, notice.Reference)
	return finish
}

func (o *origin) stallHalfWay(id uint64, name string, commit chunktest.Commit) (_ bundle.Notice, finish func()) {
	notice := o.notice(id, name)
	require.NoError(o.t, o.store.Apply(o.t.Context(), store.Batch{Chunks: commit.Chunks}))
	shipment, stream := o.exchange.Ship(notice), bundletest.Commit(o.graph, o.update(name, commit.Root), commit.Chunks)
	stall := stalling{stream.Fresh, commit.Chunks[len(commit.Chunks)/2].Addr, make(chan struct{})}
	stream.Fresh = stall
	packed := make(chan error)
	go func() { packed <- shipment.Pack(o.t.Context(), stream) }()
	return notice, func() {
		defer shipment.Release()
		close(stall.resume)
		require.NoError(o.t, <-packed)
	}
}

func TestAGapIsFilledWithoutALeader(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	require.NoError(t, leaf.Keep(t.Context(), keeping()))
	o.create("b", 3)
	relay.requireCurrent()
	eventually(t, func() bool { return leaf.store.WholeAt() == 3 }, "the leaf shows it")
	o.stop()
	eventually(t, func() bool { route, _ := leaf.Route(); return len(route.Path) == 0 }, "the leaf has no leader")

	require.NoError(t, leaf.Keep(t.Context(), reflog.Selection{}))
	eventually(t, func() bool { return leaf.store.RequireAll() == nil }, "the leaf fills in from the relay")
}

func TestACommitThatNobodyHasHoldsBackNoOther(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	require.NoError(t, relay.Keep(t.Context(), keeping("b", "d")))
	require.NoError(t, leaf.Keep(t.Context(), keeping()))
	var roots []chunk.Addr
	for _, name := range []string{"a", "b", "c", "d"} {
		commit, notice := o.graph.Tree(small), o.notice(uint64(name[0]), name)
		o.ship(notice, commit)
		o.set(name, commit.Root, nil, notice.Reference)
		roots = append(roots, commit.Root)
	}
	eventually(t, func() bool { return leaf.store.WholeAt() == 4 && relay.store.WholeAt() == 4 }, "both show it")
	o.stop()
	eventually(t, func() bool { route, _ := leaf.Route(); return len(route.Path) == 0 }, "the leaf has no leader")

	require.NoError(t, leaf.Keep(t.Context(), reflog.Selection{}))
	eventually(t, func() bool { return leaf.holds(roots[1]) && leaf.holds(roots[3]) },
		"the leaf has what the relay has")
	require.True(t, leaf.store.HasGap())
}

func TestCommitsBehindAnImportNeedNoSecondFetch(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	commit := o.graph.Tree(big)
	finish, size := o.shipHalf(7, "b", commit), packedSize(commit)
	for id := range uint64(300) {
		commit = o.graph.Edit(commit.Root)
		if id%100 != 50 {
			o.set("b", commit.Root, commit.Chunks)
			continue
		}
		notice := o.notice(100+id, "b")
		o.ship(notice, commit)
		o.set("b", commit.Root, nil, notice.Reference)
	}
	eventually(t, func() bool { return reflect.DeepEqual(leaf.store.Head(), o.store.Head()) }, "the leaf shows it all")

	// Nothing can be had by hash any more.
	require.NoError(t, o.store.Keep(t.Context(), keeping()))
	collect(t, o.store, 0)
	require.Zero(t, o.store.Stats().Chunks)
	finish()
	eventually(t, func() bool { return !leaf.store.HasGap() }, "the leaf fills in")
	leaf.requireCurrent()
	require.Less(t, leaf.Status().BytesReceived, size*3/2)
}

func TestAReplicaGivesUpImportsThatWereDeleted(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	var size uint64
	for id := range uint64(3) {
		commit := o.graph.Tree(big)
		defer o.shipHalf(1+id, strconv.Itoa(int(id)), commit)()
		edit := o.graph.Edit(commit.Root)
		o.set(strconv.Itoa(int(id)), edit.Root, edit.Chunks)
		size += packedSize(commit)
	}
	for id := range 3 {
		o.set(strconv.Itoa(id), chunk.Addr{}, nil)
	}
	o.create("live", 2)
	leaf.requireCurrent()
	require.Less(t, leaf.Status().BytesReceived, size*99/100)
	require.Less(t, leaf.store.Stats().Chunks, uint64(100))
}

func TestAReplicaThatKeepsSomeRefsGivesUpADeletedImportToo(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	require.NoError(t, leaf.Keep(t.Context(), keeping("small", "import")))
	o.create("small", 1)
	leaf.requireCurrent()
	defer o.shipHalf(1, "import", o.graph.Tree(big))()
	eventually(t, func() bool { return leaf.store.HasGap() }, "the leaf shows the import")
	o.set("import", chunk.Addr{}, nil)
	leaf.requireCurrent()
	require.Less(t, leaf.store.Stats().Chunks, uint64(100))
}

// countingFormat counts the chunks that it has hashed.
type countingFormat struct {
	chunktest.Format
	hashed *atomic.Int64
}

func (c countingFormat) Hash(data []byte) chunk.Addr {
	c.hashed.Add(1)
	return c.Format.Hash(data)
}

func (c countingFormat) HashAll(chunks []chunk.Chunk) { chunktest.HashEach(c, chunks) }

func openStoreOn(t *testing.T, disk vfs.FS) (st *store.Store, closeStore func()) {
	st, err := store.Open(store.Options{
		Dir: "/node", FS: disktest.Over(disk), Cluster: "test", Format: chunktest.Format{},
		SyncInterval: 20 * time.Millisecond, Logger: quiet,
	})
	require.NoError(t, err)
	return st, func() { assert.NoError(t, st.Close()) }
}

// savedOn counts the chunks of a commit that the saved stage would have after a power loss.
func savedOn(t *testing.T, disk *vfs.MemFS, commit chunktest.Commit) (saved int) {
	st, closeStore := openStoreOn(t, disk.CrashClone(vfs.CrashCloneCfg{}))
	defer closeStore()
	stage, err := st.ResumeStage(t.Context())
	require.NoError(t, err)
	defer stage.Close()
	for _, c := range commit.Chunks {
		held, err := stage.Holds(c.Addr)
		require.NoError(t, err)
		if held {
			saved++
		}
	}
	return saved
}

// interruptShipment stops a replica that has a part of a big commit, and returns the share of the commit that its next
// run fetches. Unless the stop is orderly, nothing that it saved while stopping is left.
func interruptShipment(t *testing.T, orderly bool) (fetchedAgain float64) {
	o, disk := newOrigin(t), vfs.NewCrashableMem()
	leaf := &node{origin: o, credentials: o.cluster.Node(t, "leaf", status.Replica)}
	boot := func(disk vfs.FS) {
		st, closeStore := openStoreOn(t, disk)
		t.Cleanup(closeStore)
		leaf.store = st
	}
	boot(disk)
	leaf.run(o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	leaf.stop()
	var hashed atomic.Int64
	leaf.format = countingFormat{hashed: &hashed}
	if !orderly {
		leaf.checkpointInterval = 10 * time.Millisecond
	}
	leaf.run(o.address)
	commit := o.graph.Tree(big)
	finish := o.shipHalf(1, "import", commit)
	eventually(t, func() bool { return leaf.store.HasGap() && hashed.Load() > int64(len(commit.Chunks)/3) },
		"a part has come")
	if !orderly {
		require.NoError(t, leaf.store.Sync(t.Context()))
		eventually(t, func() bool { return savedOn(t, disk, commit) > len(commit.Chunks)/3 }, "it saves what has come")
		boot(disk.CrashClone(vfs.CrashCloneCfg{}))
	}
	leaf.stop()
	finish()
	leaf.run(o.address)
	leaf.requireCurrent()
	return float64(leaf.Status().BytesReceived) / float64(packedSize(commit))
}

func TestAnInterruptedShipmentGoesOnWhereItWas(t *testing.T) {
	require.Less(t, interruptShipment(t, true), 0.9)
}

func TestAShipmentGoesOnAfterACrash(t *testing.T) {
	require.Less(t, interruptShipment(t, false), 0.9)
}

func TestSeveralInterruptedShipmentsGoOnWhereTheyWere(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	leaf.stop()
	var hashed atomic.Int64
	leaf.format = countingFormat{hashed: &hashed}
	leaf.run(o.address)
	commits := []chunktest.Commit{o.graph.Tree(big), o.graph.Tree(big)}
	for i, commit := range commits {
		before := hashed.Load()
		defer o.shipHalf(uint64(1+i), strconv.Itoa(i), commit)()
		eventually(t, func() bool { return hashed.Load()-before > int64(len(commit.Chunks)/3) }, "a part has come")
	}
	leaf.requireShown()
	leaf.stop()
	saved, err := leaf.store.ResumeStage(t.Context())
	require.NoError(t, err)
	defer saved.Close()
	isSaved := func(c chunk.Chunk) bool {
		held, err := saved.Holds(c.Addr)
		require.NoError(t, err)
		return held
	}
	both := slices.ContainsFunc(commits[0].Chunks, isSaved) && slices.ContainsFunc(commits[1].Chunks, isSaved)
	require.True(t, both)
}

func TestAShipmentThatIsInterruptedBeforeItsEntryGoesOnWhereItWas(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	leaf.stop()
	var hashed atomic.Int64
	leaf.format = countingFormat{hashed: &hashed}
	leaf.run(o.address)
	commit := o.graph.Tree(big)
	notice, finish := o.stallHalfWay(1, "import", commit)
	o.list(notice)
	eventually(t, func() bool { return hashed.Load() > int64(len(commit.Chunks)/3) }, "a part has come")
	leaf.stop()

	leaf.run(o.address)
	o.create("meanwhile", 1)
	leaf.requireCurrent()
	o.set("import", commit.Root, nil, notice.Reference)
	finish()
	leaf.requireCurrent()
	require.Less(t, float64(leaf.Status().BytesReceived)/float64(packedSize(commit)), 0.9)
}

// gatedFormat holds up the hashing of leaves until open is closed, and calls reach for each.
type gatedFormat struct {
	chunktest.Format
	reach func()
	open  chan struct{}
}

func (g gatedFormat) Hash(data []byte) chunk.Addr {
	if children, _ := g.Children(nil, data); len(children) == 0 {
		g.reach()
		<-g.open
	}
	return g.Format.Hash(data)
}

func (g gatedFormat) HashAll(chunks []chunk.Chunk) { chunktest.HashEach(g, chunks) }

func TestDeletesOfOtherBranchesDoNotMakeAFillStartAgain(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("small", 1)
	leaf.requireCurrent()
	leaf.stop()
	commit := o.graph.Tree(big)
	require.NoError(t, o.store.Apply(t.Context(), store.Batch{Chunks: commit.Chunks}))
	o.set("main", commit.Root, nil)

	reached, open := make(chan struct{}), make(chan struct{})
	release := sync.OnceFunc(func() { close(open) })
	defer release()
	leaf.format = gatedFormat{reach: sync.OnceFunc(func() { close(reached) }), open: open}
	leaf.run(o.address)
	<-reached
	o.set("bot", commit.Root, nil)
	o.set("bot", chunk.Addr{}, nil)
	o.set("last", commit.Root, nil)
	eventually(t, func() bool { return reflect.DeepEqual(leaf.store.Head(), o.store.Head()) }, "the leaf shows the delete")
	release()
	leaf.requireCurrent()
	require.Less(t, leaf.Status().BytesReceived, packedSize(commit)*6/5)
}

func TestAReadOfTheLogDoesNotWaitForAReplicasFirstCopy(t *testing.T) {
	o := newOrigin(t)
	o.create("main", 100)
	open := make(chan struct{})
	defer close(open)
	leaf := &node{
		origin: o, credentials: o.cluster.Node(t, "leaf", status.Replica), store: openStore(t, status.Replica),
		format: gatedFormat{reach: func() {}, open: open},
	}
	leaf.run(o.address)
	eventually(t, func() bool { return leaf.Status().State == status.Ready }, "the leaf serves")

	view, err := leaf.Read(t.Context(), repo.Need{Log: true, LogAfter: 1})
	require.NoError(t, err)
	defer view.Release()
	require.Zero(t, view.OldestEvent())
	require.Zero(t, leaf.store.WholeAt())
}

func (o *origin) startSmall(role status.Role, diskBytes int64) (*node, disk.FS) {
	fs := disktest.Over(disktest.Small(vfs.NewMem(), diskBytes))
	st, err := store.Open(store.Options{
		Dir: "/node", FS: fs, Cluster: "test", Format: chunktest.Format{},
		KeepHistory: role == status.Relay, SyncInterval: 20 * time.Millisecond, Logger: quiet,
	})
	require.NoError(o.t, err)
	o.t.Cleanup(func() { assert.NoError(o.t, st.Close()) })
	n := &node{origin: o, credentials: o.cluster.Node(o.t, "small", role), store: st}
	n.run(o.address)
	return n, fs
}

// fullReplica has a branch of 4 MB, which is forced to other data again and again.
type fullReplica struct {
	*node
	disk   disk.FS
	forces uint64
	// target is the branch's commit upstream.
	target chunk.Addr
}

var fourMB = chunktest.Shape{Depth: 2, Fanout: 45, LeafSize: 4000}

func newFullReplica(t *testing.T) *fullReplica {
	r := &fullReplica{}
	r.node, r.disk = newOrigin(t).startSmall(status.Replica, 16<<20)
	r.force(fourMB)
	r.requireCurrent()
	return r
}

func (r *fullReplica) force(to chunktest.Shape) (old chunk.Addr) {
	commit, notice := r.origin.graph.Tree(to), r.origin.notice(r.forces, "import")
	r.origin.ship(notice, commit)
	r.origin.set("import", commit.Root, nil, notice.Reference)
	old, r.target = r.target, commit.Root
	r.forces++
	return old
}

// forceWhenFull first takes all the room that the replica has to spare.
func (r *fullReplica) forceWhenFull(to chunktest.Shape) (old chunk.Addr) {
	require.NoError(r.origin.t, r.store.Sync(r.origin.t.Context()))
	ballast, err := r.disk.Create("/node/ballast" + strconv.FormatUint(r.forces, 10))
	require.NoError(r.origin.t, err)
	_, err = ballast.Write(make([]byte, max(r.store.Room().Spare, 0)))
	require.NoError(r.origin.t, errors.Join(err, ballast.Close()))
	r.store.AskForRoom() // so that it looks at the disk
	return r.force(to)
}

var littleData = chunktest.Shape{Depth: 2, Fanout: 12, LeafSize: 4000}

func TestAFullReplicaFollowsForcesToLittleData(t *testing.T) {
	leaf := newFullReplica(t)
	old := leaf.forceWhenFull(littleData)
	leaf.requireCurrent()
	eventually(t, func() bool { return !leaf.holds(old) && leaf.store.Room().Spare > 3<<20 }, "the old data goes")

	old = leaf.forceWhenFull(chunktest.Shape{Depth: 2, Fanout: 9, LeafSize: 4000})
	leaf.requireCurrent()
	eventually(t, func() bool { return !leaf.holds(old) && leaf.store.Room().Spare > 0 }, "the next old data goes too")
}

func TestAFullReplicaLendsItsReserveOnlyToAForcedBranch(t *testing.T) {
	leaf := newFullReplica(t)
	leaf.stop()
	other := leaf.origin.graph.Tree(chunktest.Shape{LeafSize: 400_000}).Chunks
	var lentToOther atomic.Bool
	old, open := leaf.forceWhenFull(littleData), make(chan struct{})
	close(open)
	leaf.format = gatedFormat{open: open, reach: func() {
		if leaf.store.ClaimRoom(t.Context(), other) == nil && leaf.holds(old) {
			lentToOther.Store(true)
		}
	}}
	leaf.run(leaf.origin.address)
	leaf.requireCurrent()
	require.False(t, lentToOther.Load())
}

func TestAFullReplicaKeepsAForcedBranchsDataUntilItHasTheNew(t *testing.T) {
	leaf := newFullReplica(t)
	first, isWhole := leaf.target, true
	for range 2 {
		leaf.forceWhenFull(fourMB)
		leaf.requireShown()
		eventually(t, func() bool { return leaf.has(status.Disk) || !leaf.store.HasGap() }, "the replica has tried")
		leaf.MakeRoom(t.Context())
		for deadline := time.Now().Add(3 * time.Second); leaf.store.HasGap() && time.Now().Before(deadline); {
			require.True(t, leaf.holds(first) || leaf.holds(leaf.target), "a promotion would delete the branch")
			time.Sleep(5 * time.Millisecond)
		}
		if isWhole = isWhole && !leaf.store.HasGap(); isWhole {
			first = leaf.target
		}
	}
	knownbug.Open(t, "forced-branch-keeps-replica-full", "it stays full", func(t require.TestingT) {
		require.True(t, isWhole, "it stays full")
	})
}

func TestAFullRelayTriesAgainOnceItNeedsLess(t *testing.T) {
	follower.PauseForGoodWhenFull(t)
	o := newOrigin(t)
	relay, _ := o.startSmall(status.Relay, 2<<20)
	st := relay.store
	o.create("small", 1)
	relay.requireCurrent()

	commit, notice := o.graph.Tree(big), o.notice(1, "import")
	o.ship(notice, commit)
	o.set("import", commit.Root, nil, notice.Reference)
	eventually(t, func() bool { return relay.has(status.Disk) }, "the import does not fit")
	o.set("import", chunk.Addr{}, nil)
	eventually(t, func() bool { return st.Head().Position == 3 }, "the relay shows the delete")
	require.True(t, st.HasGap(), "its followers may still need the import")

	o.steer(func(r *protocol.Route) { r.Rules.Floor = 3 })
	relay.requireCurrent()
}
