package transfer

import (
	"context"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// longCopy is a family that copies several times more volumes than a node keeps.
type longCopy struct {
	*family
	head  chunk.Addr
	size  int
	fills []chan error
}

func newLongCopy(t *testing.T, shape chunktest.Shape, edits int) *longCopy {
	LimitVolumes(t, 40<<10)
	c := &longCopy{family: newFamily(t)}
	c.complete()
	commit := c.graph.Tree(shape)
	for range edits {
		edit := c.graph.Edit(commit.Root)
		commit.Root, commit.Chunks = edit.Root, append(commit.Chunks, edit.Chunks...)
	}
	c.branchAt("b", commit)
	c.head = commit.Root
	for _, made := range commit.Chunks {
		c.size += len(chunk.Pack(made.Data))
	}
	c.pause()
	for _, r := range c.replicas {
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
	newCopyReader(at, true, bookmark{}).close()
	return at
}

// finish returns the number of copies that left the upstream.
func (c *longCopy) finish() (copies float64) {
	c.goOn()
	for i, r := range c.replicas {
		require.NoError(c, <-c.fills[i])
		view := r.store.View()
		_, err := chunktest.Walk(c.Context(), view, c.head)
		view.Release()
		require.NoError(c, err)
	}
	copies = float64(c.uplink.Bytes(faultnet.Down)) / float64(c.size)
	c.Logf("%.2f copies of %d bytes", copies, c.size)
	return copies
}

func TestALongCopyIsShared(t *testing.T) {
	for name, begin := range map[string]func(*testing.T) *longCopy{
		"one big commit": func(t *testing.T) *longCopy {
			return newLongCopy(t, chunktest.Shape{Depth: 3, Fanout: 16, LeafSize: 600}, 10)
		},
		"small commits": func(t *testing.T) *longCopy {
			return newLongCopy(t, chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 8000}, 500)
		},
	} {
		t.Run(name, func(t *testing.T) {
			c := begin(t)
			c.advance(2 * keptVolumes)
			require.Less(t, c.finish(), familySize/2.0)
		})
		t.Run(name+", which the upstream loses", func(t *testing.T) {
			c := begin(t)
			lost := c.advance(2 * keptVolumes)
			c.upstream.depot.mu.Lock()
			lost.close()
			c.upstream.depot.mu.Unlock()
			c.awaitAll(0)
			require.Less(t, c.finish(), familySize/2.0)
			require.Less(t, c.replicas[0].Received(), uint64(c.size*14/10))
		})
		t.Run(name+", in which a replica loses power", func(t *testing.T) {
			const name = "replica-3"
			c := begin(t)
			before, r := c.advance(2*keptVolumes), c.replicas[3]
			require.NoError(t, r.store.Sync(t.Context())) // as a node does every second
			c.disks[name] = c.disks[name].CrashClone(vfs.CrashCloneCfg{})
			r.Close()
			require.ErrorIs(t, <-c.fills[3], context.Canceled)
			sources := r.Sources()
			r.Exchange = c.exchange(name, status.Replica, "")
			r.SetSources(sources)
			c.fills[3] = c.fill(r.Exchange)
			hasRejoined := func() bool { return r.depot.find(before.volume.ID) != nil }
			require.Eventually(t, hasRejoined, time.Minute, time.Millisecond)
			require.Less(t, c.finish(), familySize/2.0)
			require.Less(t, r.Received(), uint64(c.size*8/10))
		})
	}
}

func TestALostCopyGoesOnFromBothSidesOfAMerge(t *testing.T) {
	f := newFamily(t)
	f.complete()
	r := f.replicas[0].Exchange
	interrupted := &copier{fetcher: fetcher{Exchange: r}, tips: map[chunk.Addr]bool{}}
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
	interrupted.addTip(left)
	interrupted.addTip(right)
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
	require.Less(t, c.finish(), familySize/2.0)
}
