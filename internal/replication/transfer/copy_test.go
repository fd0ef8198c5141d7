package transfer_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/diskcache"
	"github.com/relaychain/relaychain/internal/replication/transfer"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestACopyEndsAlthoughBothSidesOfAMergeTakeSeveral(t *testing.T) {
	transfer.LimitCopies(t, 100<<10)
	p := newPair(t)
	var history chunktest.Commit
	commit := func(parents ...chunk.Addr) chunk.Addr {
		tree := p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 2000})
		c := chunktest.New(fmt.Appendf(nil, "%64d", len(history.Chunks)),
			append([]chunk.Addr{tree.Root}, parents...)...)
		history.Chunks = append(append(history.Chunks, tree.Chunks...), c)
		return c.Addr
	}
	left, right := commit(), commit()
	for range 40 {
		left, right = commit(left), commit(right)
	}
	history.Root = commit(left, right)
	p.point(t, history)

	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	require.NoError(t, p.client.Snapshot(ctx, ctx, p.address, nil, func(reflog.Head) error { return nil }))
	p.requireWhole(t, history.Root)
	require.Less(t, p.client.Received(), uint64(2<<20), "one uncut copy takes 1.85 MiB, and no commit comes twice")
}

func TestACopyThatHasNoSourceYetDoesNotTurnIntoALoadByHash(t *testing.T) {
	p := newPair(t)
	tree := p.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 8, LeafSize: 500})
	cache := diskcache.New(t.TempDir(), 1<<30)
	defer cache.Close()
	for _, c := range tree.Chunks {
		if c.Addr == tree.Root {
			cache.Put(c.Addr, chunk.Pack(c.Data))
		}
	}
	x := transfer.New(transfer.Options{Credentials: p.credentials, Store: p.to, Format: chunktest.Format{}, Cache: cache})
	defer x.Close()
	_, err := x.Fill(t.Context(), []chunk.Addr{tree.Root})
	require.Error(t, err)
	require.False(t, transfer.IsOwnFault(err))
	require.False(t, p.to.HasSavedStage(), "the next fill would go on with that, and take no copy")
}

var importShape = chunktest.Shape{Depth: 2, Fanout: 40, LeafSize: 1000}

// resync takes a snapshot, and returns the bytes that this cost.
func (p *pair) resync(t *testing.T, root chunk.Addr) int {
	before := p.client.Received()
	require.NoError(t, p.client.Snapshot(t.Context(), t.Context(), p.address, nil, func(reflog.Head) error { return nil }))
	p.requireWhole(t, root)
	return int(p.client.Received() - before)
}

func (p *pair) saveStage(t *testing.T, chunks []chunk.Chunk) {
	stage := p.to.NewStage()
	defer stage.Close()
	for _, c := range chunks {
		require.NoError(t, stage.PutChunk(t.Context(), c))
	}
	_, err := stage.Save(t.Context())
	require.NoError(t, err)
}

func TestWhatWasSavedOfADeletedImportDoesNotPreventACopy(t *testing.T) {
	p := newPair(t)
	p.saveStage(t, p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 8, LeafSize: 500}).Chunks[4:])
	require.Less(t, p.resync(t, p.scatter(t)), 1<<20, "by hash it takes 4 MB")
}

func TestAResyncAfterAnAmendBringsOnlyThatCommit(t *testing.T) {
	p := newPair(t)
	loaded := p.graph.Tree(importShape)
	first, amended := p.graph.Edit(loaded.Root), p.graph.Edit(loaded.Root)
	p.point(t, loaded)
	p.point(t, first)
	all := p.resync(t, first.Root)
	p.point(t, amended)
	_, err := p.from.Collect(t.Context(), store.CollectOptions{Floor: p.from.Head().Position, Full: true})
	require.NoError(t, err)
	require.Less(t, p.resync(t, amended.Root), all/50)
}

func TestACopyLeavesOffABigCommitThatIsMostlyHere(t *testing.T) {
	for _, isSaved := range []bool{false, true} {
		p := newPair(t)
		loaded := p.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 4000})
		p.point(t, loaded)
		last := p.graph.Edit(loaded.Root)
		if isSaved {
			p.saveStage(t, loaded.Chunks[10:])
		} else {
			p.resync(t, loaded.Root)
			last = p.graph.Amend(loaded.Root)
		}
		p.point(t, last)
		before := p.client.Copied()
		p.resync(t, last.Root)
		require.Less(t, p.client.Copied()-before, uint64(10<<20), "all of it has 22 MB")
	}
}

// scatter gives the source a history that takes 4 MB by hash, and under 1 MB as a copy.
func (p *pair) scatter(t *testing.T) (tip chunk.Addr) {
	commit := p.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 4000})
	for range 100 {
		p.point(t, commit)
		commit = p.graph.Scatter(commit.Root, commit.Root)
	}
	p.point(t, commit)
	return commit.Root
}

func TestAVoterTakesTheCommitsOfItsOldLogAsACopy(t *testing.T) {
	p := newPair(t)
	p.to = openStoreWith(t, store.Options{FS: disktest.Memory(), Format: chunktest.Format{}, KeepHistory: true})
	p.client = newExchange(t, p.credentials, p.to, chunktest.Format{})
	old, other := p.scatter(t), p.graph.Tree(chunktest.Shape{LeafSize: 100})
	p.point(t, other)
	p.resync(t, other.Root)

	require.NoError(t, p.client.Backfill(t.Context(), p.address, 0))
	p.requireWhole(t, old)
	require.Less(t, p.client.Received(), uint64(1<<20))
}

func TestARelayThatIsBehindTheStartOfAVotersLogMustBeAskedAgain(t *testing.T) {
	p := newPair(t)
	tip := p.graph.Tree(chunktest.Shape{LeafSize: 100})
	p.point(t, tip)
	p.resync(t, tip.Root)
	behind := serve(t, p.cluster.Node(t, "relay", status.Relay), openStore(t, chunktest.Format{}))
	require.ErrorContains(t, p.client.Backfill(t.Context(), behind, 0), "does not reach that far yet")
}

// frozenDisk holds up the creation of files once it has a thaw to wait for.
type frozenDisk struct {
	disk.FS
	thaw atomic.Pointer[chan struct{}]
}

func (d *frozenDisk) Create(name string) (disk.File, error) {
	if thaw := d.thaw.Load(); thaw != nil {
		<-*thaw
	}
	return d.FS.Create(name)
}

func TestAVoterLeavesASourceOfItsOldLogWhoseDiskStalls(t *testing.T) {
	transfer.ShortenPastPatience(t, time.Second)
	p, frozen, thaw := newPair(t), &frozenDisk{FS: disktest.Memory()}, make(chan struct{})
	p.from = openStoreWith(t, store.Options{FS: frozen, Format: chunktest.Format{}})
	p.address = serve(t, p.cluster.Node(t, "stalled", status.Primary), p.from)
	p.to = openStoreWith(t, store.Options{FS: disktest.Memory(), Format: chunktest.Format{}, KeepHistory: true})
	p.client = newExchange(t, p.credentials, p.to, chunktest.Format{})
	old, other := p.scatter(t), p.graph.Tree(chunktest.Shape{LeafSize: 100})
	p.point(t, other)
	p.resync(t, other.Root)

	frozen.thaw.Store(&thaw)
	ctx, cancel := context.WithTimeout(t.Context(), 20*time.Second)
	defer cancel()
	err := p.client.Backfill(ctx, p.address, 0)
	close(thaw)
	require.ErrorContains(t, err, "gives none of the old commits")
	require.NoError(t, p.client.Backfill(t.Context(), serve(t, p.cluster.Node(t, "sound", status.Primary), p.from), 0))
	p.requireWhole(t, old)
}

func TestASalvageOfTheLogKeepsWhatCameInTimeAndTheNextGoesOn(t *testing.T) {
	p := newPair(t)
	var tip chunktest.Commit
	for range 2000 {
		tip = p.graph.Tree(chunktest.Shape{LeafSize: 10})
		p.point(t, tip)
	}
	p.resync(t, tip.Root)
	slow, err := faultnet.Listen(p.address)
	require.NoError(t, err)
	defer func() { require.NoError(t, slow.Close()) }()
	slow.Set(faultnet.Conditions{BytesPerSecond: 64 << 10})
	replica := newExchange(t, p.cluster.Node(t, "replica", status.Replica), p.to, chunktest.Format{})

	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	require.ErrorIs(t, replica.SalvageLog(ctx, []string{slow.Addr()}, 0), context.DeadlineExceeded)
	require.NotZero(t, p.to.Oldest())
	require.Less(t, p.to.Oldest(), p.to.Head().Position)
	require.NoError(t, replica.SalvageLog(t.Context(), []string{p.address}, 0))
	require.Zero(t, p.to.Oldest())
}

func TestALogThatIsSalvagedFromARelayKnowsSinceWhenItIsComplete(t *testing.T) {
	p := newPair(t)
	var tip chunktest.Commit
	for range 3 {
		tip = p.graph.Tree(chunktest.Shape{LeafSize: 10})
		p.point(t, tip)
	}
	_, err := p.from.Collect(t.Context(), store.CollectOptions{Floor: 1})
	require.NoError(t, err)
	p.resync(t, tip.Root)
	relay := serve(t, p.cluster.Node(t, "relay", status.Relay), p.from)
	replica := newExchange(t, p.cluster.Node(t, "replica", status.Replica), p.to, chunktest.Format{})
	require.NoError(t, replica.SalvageLog(t.Context(), []string{relay}, 1))
	source, salvaged := p.from.View(), p.to.View()
	defer source.Release()
	defer salvaged.Release()
	require.EqualValues(t, 1, salvaged.OldestEvent())
	require.NotZero(t, source.PrunedUntil())
	knownbug.Open(t, "promoted-log-start-is-undated", "it has no date", func(t require.TestingT) {
		require.WithinDuration(t, source.PrunedUntil(), salvaged.PrunedUntil(), time.Microsecond, "it has no date")
	})
}

func TestAReplicaWithNoRoomToLoadFromItsCourierTakesACopyFromItsUpstream(t *testing.T) {
	p, disk := newPair(t), disktest.Over(disktest.Small(vfs.NewMem(), 16<<20))
	p.to = openStoreWith(t, store.Options{FS: disk, Format: chunktest.Format{}})
	filler, err := disk.Create("data/filler")
	require.NoError(t, err)
	_, err = filler.Write(make([]byte, 12<<20))
	require.NoError(t, errors.Join(err, filler.Close()))
	replica := newExchange(t, p.cluster.Node(t, "replica", status.Replica), p.to, chunktest.Format{})
	courier := serve(t, p.cluster.Node(t, "courier", status.Replica), p.from)
	replica.SetWays([]string{p.address}, transfer.Ways{Courier: transfer.Courier{Address: courier}})
	tip := p.scatter(t)

	_, err = replica.Fill(t.Context(), []chunk.Addr{tip})
	require.ErrorIs(t, err, syscall.ENOSPC)
	require.NoError(t, disk.Remove("data/filler")) // the tests' chunks are stored whole, even from a copy
	byHash := replica.Received()
	lease, err := replica.Fill(t.Context(), []chunk.Addr{tip})
	require.NoError(t, err)
	defer lease.Release()
	p.requireWhole(t, tip)
	require.Less(t, replica.Received()-byHash, uint64(1<<20))
}

func TestABacklogComesByWayOfACourierAsACopy(t *testing.T) {
	p := newPair(t)
	replica := newExchange(t, p.cluster.Node(t, "replica", status.Replica), p.to, chunktest.Format{})
	courier := serve(t, p.cluster.Node(t, "courier", status.Replica), p.from)
	replica.SetWays([]string{p.address}, transfer.Ways{Courier: transfer.Courier{Address: courier}})
	tip := p.scatter(t)

	lease, err := replica.Fill(t.Context(), []chunk.Addr{tip})
	require.NoError(t, err)
	defer lease.Release()
	p.requireWhole(t, tip)
	knownbug.Open(t, "siblings-load-backlog-whole", "each version comes whole", func(t require.TestingT) {
		require.Less(t, replica.Received(), uint64(1<<20), "each version comes whole")
	})
}
