package transfer

import (
	"context"
	"fmt"
	"slices"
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
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

const testVolume = 80 << 10

// faultyDisk can lose power, fill up, and hold up writes.
type faultyDisk struct {
	disk.FS
	memory *vfs.MemFS
	free   atomic.Int64
	// allowance is the bytes after which writes wait.
	allowance atomic.Int64
}

const plenty = 1 << 40

func newFaultyDisk(memory *vfs.MemFS) *faultyDisk {
	d := &faultyDisk{FS: disktest.Over(memory), memory: memory}
	d.free.Store(plenty)
	d.allowance.Store(plenty)
	return d
}

func (d *faultyDisk) Space(string) (available, total uint64, _ error) {
	return uint64(d.free.Load()), plenty, nil
}

func (d *faultyDisk) Create(name string) (disk.File, error) {
	file, err := d.FS.Create(name)
	return meteredFile{file, d}, err
}

type meteredFile struct {
	disk.File
	on *faultyDisk
}

func (f meteredFile) Write(p []byte) (int, error) {
	for f.on.allowance.Load() <= 0 {
		time.Sleep(time.Millisecond)
	}
	f.on.allowance.Add(-int64(len(p)))
	return f.File.Write(p)
}

// longCopy is a family that copies several times more volumes than a node keeps.
type longCopy struct {
	*family
	head  chunk.Addr
	entry store.Record
	size  int
	fills []chan error
}

func newLongCopy(t *testing.T, shape chunktest.Shape, edits int) *longCopy {
	c := &longCopy{family: newFamily(t)}
	c.uplink.SetOneWay(faultnet.Down, faultnet.Conditions{})
	c.complete()
	commit := c.graph.Tree(shape)
	for range edits {
		edit := c.graph.Edit(commit.Root)
		commit.Root, commit.Chunks = edit.Root, append(commit.Chunks, edit.Chunks...)
	}
	record := c.branchAt("b", commit)
	require.NoError(t, c.upstream.store.Sync(t.Context()))
	c.head, c.entry = commit.Root, record
	for _, made := range commit.Chunks {
		c.size += len(chunk.Pack(made.Data))
	}
	c.pause()
	for _, r := range c.replicas {
		require.NoError(t, r.store.Apply(t.Context(), store.Batch{Record: record, MayLack: true}))
		c.fills = append(c.fills, c.fill(r.Exchange))
	}
	return c
}

func (f *family) branchAt(name string, commit chunktest.Commit) store.Record {
	view := f.upstream.store.View()
	defer view.Release()
	entry, err := reflog.Next(view.Head(), view, &reflog.Proposal{
		Database: "db", Scope: reflog.AnyDatabase, Updates: []reflog.Update{{Name: name, Target: commit.Root}},
	}, time.Now())
	require.NoError(f, err)
	require.NoError(f, f.upstream.store.Apply(f.Context(), store.Batch{Record: store.Record{Entry: entry}, Chunks: commit.Chunks}))
	return store.Record{Entry: entry}
}

func (c *longCopy) fill(x *Exchange) chan error {
	done := make(chan error, 1)
	go func() {
		defer close(done)
		_, err := x.Fill(x.life, []chunk.Addr{c.head})
		done <- err
	}()
	c.Cleanup(func() {
		x.Close()
		for range done {
		}
	})
	return done
}

// pause keeps the upstream from beginning another volume until goOn.
func (c *longCopy) pause() {
	require.NoError(c, c.upstream.depot.packing.Acquire(c.Context(), maxPacking))
}

func (c *longCopy) goOn() { c.upstream.depot.packing.Release(maxPacking) }

// awaitAll waits until all replicas have asked for a volume of the same copy, and that ends the window.
func (c *longCopy) awaitAll(volume uint64) (at seat) {
	require.Eventually(c, func() bool {
		c.upstream.depot.mu.Lock()
		defer c.upstream.depot.mu.Unlock()
		for _, copying := range c.upstream.depot.copies {
			waiting := 0
			for _, taker := range copying.takers.at {
				if taker.volume == volume {
					at, waiting = seat{copying, copying.volume(volume)}, waiting+1
				}
			}
			if waiting == familySize {
				return len(copying.volumes) <= keptVolumes+1
			}
		}
		return false
	}, time.Minute, time.Millisecond)
	return at
}

// advance lets the paused copy come up to a volume, by posing as a taker that is never left behind.
func (c *longCopy) advance(to uint64) (at seat) {
	at = c.awaitAll(0)
	c.upstream.depot.hearTaker(thisNode, at.first.ID, 0)
	c.goOn()
	for oldest := uint64(1); oldest+keptVolumes <= to; oldest++ {
		c.awaitAll(oldest + keptVolumes - 1)
		c.upstream.depot.hearTaker(thisNode, at.first.ID, oldest)
	}
	at = c.awaitAll(to)
	c.pause()
	newCopyReader(at, true, bookmark{}).close(false)
	return at
}

// enter lets the paused copy come half way through a volume, on all replicas.
func (c *longCopy) enter(volume *Shipment) {
	allowance := &c.disks["upstream"].allowance
	c.Cleanup(func() { allowance.Store(plenty) })
	allowance.Store(testVolume / 2)
	c.goOn()
	for _, r := range c.replicas {
		hasHalf := func() bool { return r.depot.find(volume.ID).spool.extent().size >= testVolume/2 }
		require.Eventually(c, hasHalf, time.Minute, time.Millisecond)
	}
	require.False(c, volume.spool.extent().ended)
}

// restart starts a replica again, without siblings, and waits until it is back in the copy.
func (c *longCopy) restart(i int, losesPower bool, at seat) {
	r, name := c.replicas[i], fmt.Sprint("replica-", i)
	require.NoError(c, r.store.Sync(c.Context())) // as a node does every second
	left := c.disks[name].memory.CrashClone(vfs.CrashCloneCfg{})
	r.Close()
	require.ErrorIs(c, <-c.fills[i], context.Canceled)
	if !losesPower {
		require.NoError(c, r.store.Sync(c.Context()))
		left = c.disks[name].memory.CrashClone(vfs.CrashCloneCfg{})
	}
	sources := r.Sources()
	c.disks[name] = newFaultyDisk(left)
	r.Exchange = c.exchange(name, status.Replica, "")
	r.SetSources(sources)
	c.fills[i] = c.fill(r.Exchange)
	require.Eventually(c, func() bool { return r.depot.find(at.volume.ID) != nil }, time.Minute, time.Millisecond)
}

// finish returns the number of copies that left the upstream.
func (c *longCopy) finish() (copies float64) {
	for i, r := range c.replicas {
		require.NoError(c, <-c.fills[i])
		view := r.store.View()
		_, err := chunktest.Walk(c.Context(), view, c.head)
		view.Release()
		require.NoError(c, err)
		require.False(c, r.store.HasSavedStage())
		require.Nil(c, r.store.Note(noteBookmark))
	}
	copies = float64(c.uplink.Bytes(faultnet.Down)) / float64(c.size)
	c.Logf("%.2f copies of %d bytes", copies, c.size)
	return copies
}

// faultsOfACopy strike while the copy stands still, and call goOn to end that.
var faultsOfACopy = map[string]func(c *longCopy, at seat, goOn func()){
	"the upstream gives it up for room": func(c *longCopy, at seat, goOn func()) {
		c.upstream.depot.mu.Lock()
		at.viewTakenAt = at.viewTakenAt.Add(-longestPin)
		c.upstream.depot.mu.Unlock()
		c.upstream.MakeRoom()
		require.Error(c, at.life.Err())
		goOn()
		require.Less(c, c.finish(), familySize/2.0)
		for _, r := range c.replicas {
			require.Less(c, r.Received(), uint64(c.size*14/10))
		}
	},
	"a replica restarts": func(c *longCopy, at seat, goOn func()) {
		c.restart(3, false, at)
		goOn()
		require.Less(c, c.finish(), familySize/2.0)
		require.Less(c, c.replicas[3].Received(), uint64(c.size*8/10))
	},
	"a replica loses power": func(c *longCopy, at seat, goOn func()) {
		c.restart(3, true, at)
		goOn()
		require.Less(c, c.finish(), familySize/2.0)
		require.Less(c, c.replicas[3].Received(), uint64(c.size*8/10))
	},
	"a sibling dies": func(c *longCopy, _ seat, goOn func()) {
		c.replicas[3].door.Cut()
		c.replicas[3].Close()
		c.replicas, c.fills = slices.Delete(c.replicas, 3, 4), slices.Delete(c.fills, 3, 4)
		goOn()
		require.Less(c, c.finish(), familySize/2.0)
	},
	"a replica's disk is full for a while": func(c *longCopy, _ seat, goOn func()) {
		r, free := c.replicas[3], &c.disks["replica-3"].free
		free.Store(0)
		r.store.AskForRoom()
		goOn()
		require.ErrorIs(c, <-c.fills[3], syscall.ENOSPC)
		require.False(c, r.store.HasSavedStage())
		require.Empty(c, r.depot.soundCopies())
		free.Store(plenty)
		c.fills[3] = c.fill(r.Exchange)
		require.Less(c, c.finish(), familySize/2.0)
	},
}

func TestALongCopyIsShared(t *testing.T) {
	LimitCopies(t, testVolume)
	for name, begin := range map[string]func(*testing.T) *longCopy{
		"one big commit": func(t *testing.T) *longCopy {
			return newLongCopy(t, chunktest.Shape{Depth: 3, Fanout: 21, LeafSize: 220}, 10)
		},
		"small commits": func(t *testing.T) *longCopy {
			return newLongCopy(t, chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 8000}, 700)
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := begin(t)
			c.advance(2 * keptVolumes)
			c.goOn()
			require.Less(t, c.finish(), familySize/2.0)
		})
		for fault, strike := range faultsOfACopy {
			t.Run(name+", between volumes, "+fault, func(t *testing.T) {
				t.Parallel()
				c := begin(t)
				strike(c, c.advance(keptVolumes+4), c.goOn)
			})
			t.Run(name+", within a volume, "+fault, func(t *testing.T) {
				t.Parallel()
				c := begin(t)
				at := c.advance(keptVolumes + 4)
				c.enter(at.volume)
				strike(c, at, func() { c.disks["upstream"].allowance.Store(plenty) })
			})
		}
	}
}

func TestAReplicaThatStartsLateJoinsTheSharedCopy(t *testing.T) {
	LimitCopies(t, testVolume)
	c := newLongCopy(t, chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 8000}, 700)
	c.advance(keptVolumes + 1)
	listener, door := c.listen()
	c.entrances = append(c.entrances, entrance{listener, door})
	c.add(nil)
	late := c.replicas[familySize]
	require.NoError(t, late.store.Apply(t.Context(), store.Batch{Record: c.entry, MayLack: true}))
	c.fills = append(c.fills, c.fill(late.Exchange))
	c.goOn()
	copies := c.finish()
	require.Less(t, copies, familySize/2.0)
	knownbug.Open(t, "late-replica-takes-its-own-copy", "a copy of its own", func(t require.TestingT) {
		require.Less(t, copies, 1.6, "it has missed under a quarter, and takes a copy of its own")
	})
}

func TestACopyPassesThroughAnUpstreamWithRoomForFewVolumes(t *testing.T) {
	LimitCopies(t, testVolume)
	c := newLongCopy(t, chunktest.Shape{Depth: 3, Fanout: 21, LeafSize: 220}, 10)
	room := c.upstream.store.Room()
	c.disks["upstream"].free.Store(room.Free - room.Spare + 5*testVolume)
	at := c.awaitAll(0)
	c.goOn()
	c.finish()
	c.upstream.depot.mu.Lock()
	defer c.upstream.depot.mu.Unlock()
	require.False(t, at.failed)
	require.Greater(t, at.volumes[0].Volume, uint64(2*keptVolumes))
}

func TestACopyThatAnEarlierReleaseLeftGoesOnWithoutABookmark(t *testing.T) {
	for _, isSaved := range []bool{true, false} {
		f := newFamily(t)
		f.uplink.SetOneWay(faultnet.Down, faultnet.Conditions{})
		f.add(nil)
		r, edit := f.replicas[0], f.graph.Edit(f.commit.Root)
		f.branchAt("b", chunktest.Commit{Root: edit.Root, Chunks: slices.Concat(f.commit.Chunks, edit.Chunks)})
		require.NoError(t, r.store.Apply(t.Context(), store.Batch{Notes: map[string][]byte{noteCopied: f.commit.Root[:]}}))
		stage, size := r.store.NewStage(), 0
		for i, c := range f.commit.Chunks {
			if size += len(chunk.Pack(c.Data)); isSaved && (i%2 == 0 || c.Addr == f.commit.Root) {
				require.NoError(t, stage.PutChunk(t.Context(), c))
				size -= len(chunk.Pack(c.Data))
			}
		}
		_, err := stage.Save(t.Context())
		require.NoError(t, err)
		stage.Close()

		_, err = r.Fill(t.Context(), []chunk.Addr{edit.Root})
		require.NoError(t, err)
		require.Equal(t, f.upstream.store.Stats().Chunks, r.store.Stats().Chunks)
		require.Less(t, r.Received(), uint64(size*11/10))
		require.Nil(t, r.store.Note(noteCopied))
	}
}

func TestABookmarkBringsNoUnsavedCommitThatIsNoLongerWanted(t *testing.T) {
	f := newFamily(t)
	f.add(nil)
	r, wanted := f.replicas[0], f.graph.Tree(chunktest.Shape{LeafSize: 10})
	require.NoError(t, f.upstream.store.Apply(t.Context(), store.Batch{Chunks: f.commit.Chunks}))
	f.branchAt("b", wanted)
	interrupted := &copier{fetcher: fetcher{Exchange: r.Exchange}}
	require.NoError(t, interrupted.note(t.Context(), f.commit.Root, bookmark{Copy: 1, Place: f.commit.Root[:]}))

	_, err := r.Fill(t.Context(), []chunk.Addr{wanted.Root})
	require.NoError(t, err)
	require.EqualValues(t, len(wanted.Chunks), r.store.Stats().Chunks)
}

func TestALostCopyGoesOnFromBothSidesOfAMerge(t *testing.T) {
	f := newFamily(t)
	f.complete()
	r := f.replicas[0].Exchange
	interrupted := &copier{fetcher: fetcher{Exchange: r}, taken: r.store.NewLease(), tips: map[chunk.Addr]bool{}}
	defer interrupted.taken.Release()
	var history chunktest.Commit
	commit := func(leafSize int, parents ...chunk.Addr) chunk.Chunk {
		tree := f.graph.Tree(chunktest.Shape{LeafSize: leafSize})
		made := chunktest.New(make([]byte, 64), append([]chunk.Addr{tree.Root}, parents...)...)
		history.Root, history.Chunks = made.Addr, append(append(history.Chunks, tree.Chunks...), made)
		return made
	}
	const sideSize = 50_000
	left, right := commit(sideSize), commit(sideSize)
	require.NoError(t, r.store.Apply(t.Context(), store.Batch{Chunks: history.Chunks}))
	interrupted.addCommit(t.Context(), left.Addr)
	interrupted.addCommit(t.Context(), right.Addr)
	require.NoError(t, interrupted.note(t.Context(), right.Addr, bookmark{Copy: 1}))
	commit(10, left.Addr, right.Addr)
	f.branchAt("b", history)

	_, err := r.Fill(t.Context(), []chunk.Addr{history.Root})
	require.NoError(t, err)
	require.Less(t, r.Received(), uint64(sideSize/10))
}

func TestTheWindowOfACopyWaitsForATakerOnlySoLong(t *testing.T) {
	now := time.Now()
	all := newTakers(now)
	// waited returns how long it takes until the window leaves volume 0.
	waited := func(behind string, isAlive bool) (passed time.Duration) {
		all.hear(behind, 0, now)
		for ; passed < time.Hour; now, passed = now.Add(time.Second), passed+time.Second {
			if all.hear("ahead", keptVolumes, now); isAlive {
				all.hear(behind, 0, now)
			}
			if all.allow(1, keptVolumes, now) {
				break
			}
		}
		return passed
	}
	require.Equal(t, firstWait, waited("slow", true))
	require.Zero(t, waited("as slow", true))
	now = now.Add(time.Minute)
	require.Equal(t, time.Minute/waitShare, waited("slow", true))
	now = now.Add(time.Hour)
	require.Equal(t, stallPatience, waited("dead", false))
	require.Equal(t, longestWait-stallPatience, waited("slow", true))
	require.Equal(t, time.Hour, waited(thisNode, false))
	require.False(t, all.allow(0, keptVolumes+2, now), "nobody is near that volume")
}

func TestReplicasThatHaveReplayedAShortLogShareACopy(t *testing.T) {
	c := &longCopy{family: newFamily(t)}
	c.complete()
	first := c.graph.Tree(chunktest.Shape{Depth: 2, Fanout: 40, LeafSize: 10})
	require.Greater(t, len(first.Chunks), nearlyEmpty)
	replayed := []store.Batch{
		{Record: c.branchAt("small", first), Chunks: first.Chunks}, {Record: c.branchAt("b", c.commit), MayLack: true},
	}
	c.head = c.commit.Root
	for _, made := range c.commit.Chunks {
		c.size += len(chunk.Pack(made.Data))
	}
	c.pause()
	for _, r := range c.replicas {
		for _, batch := range replayed {
			require.NoError(t, r.store.Apply(t.Context(), batch))
		}
		c.fills = append(c.fills, c.fill(r.Exchange))
	}
	c.awaitAll(0)
	c.goOn()
	require.Less(t, c.finish(), familySize/2.0)
}
