package store

import (
	"context"
	"flag"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"runtime/metrics"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/base/pace"
	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

var (
	coldPacks = flag.Bool("cold", false, "in TestScaleUpkeep, drop the packs from the page cache 200 times a second")
	askedFor  = flag.Bool("hurry", false, "in TestScaleUpkeep, let passes choose deltas too, as those that are asked for do")
)

// TestScaleUpkeep measures a start, Verify, and full passes before and after a third of the chunks have died.
func TestScaleUpkeep(t *testing.T) {
	f := openGrown(t)
	if f.Head().Position == 0 {
		t.Skip("give -store to this test and to TestScaleIntake")
	}
	view := f.View()
	f.origin.heads[0] = view.Head()
	for _, live := range gather(t, view.All()) {
		f.origin.refs[live.Ref] = live.State
	}
	view.Release()
	chunks := f.Stats().Chunks
	t.Logf("%d chunks, %d MB on disk", chunks, f.dir.Bytes()>>20)
	// It is the pass that a node starts by itself, but without the pauses, which make that five times as long.
	fullPass := func() {
		p := &pass{store: f.Store, result: &Collected{Full: true}}
		if !*askedFor {
			p.pacer = new(pace.Pacer).Unless(func() bool { return true })
		}
		assert.NoError(t, p.run(t.Context()))
	}
	t.Run("verify", func(t *testing.T) {
		f.logCosts(t, func() {
			verified, err := f.Verify(t.Context(), nil)
			assert.NoError(t, err)
			assert.Empty(t, verified.Problems)
		})
	})
	t.Run("start", f.logStartAfterAKill)
	t.Run("pass", func(t *testing.T) { f.logCosts(t, fullPass) })
	t.Run("garbage", func(t *testing.T) {
		f.drop(grownBranches[0])
		f.logCosts(t, fullPass)
		require.Less(t, f.Stats().Chunks, chunks*8/10)
	})
}

// logStartAfterAKill opens links to the files of the running store, with a log to replay.
func (f *fixture) logStartAfterAKill(t *testing.T) {
	require.NoError(t, f.flusher.checkpoint(t.Context()))
	require.NoError(t, f.merger.settle(t.Context()))
	for range 3000 {
		f.change()
	}
	require.NoError(t, f.Sync(t.Context()))
	opts := f.opts
	opts.Dir += ".killed"
	require.NoError(t, os.Mkdir(opts.Dir, 0o700))
	t.Cleanup(func() { _ = os.RemoveAll(opts.Dir) })
	names, err := opts.FS.List(f.opts.Dir)
	require.NoError(t, err)
	for _, name := range slices.DeleteFunc(names, func(name string) bool { return name == "LOCK" }) {
		require.NoError(t, os.Link(filepath.Join(f.opts.Dir, name), filepath.Join(opts.Dir, name)))
	}
	evict(t, opts.Dir)
	started := time.Now()
	again := newFixture(t, opts, f.limits)
	t.Logf("%v; %s", time.Since(started), privateMemory())
	require.Equal(t, f.Head(), again.Head())
}

// change makes a commit of three chunks, which the origin forgets.
func (f *fixture) change() {
	chunks := []chunk.Chunk{tinyLeaf(rand.Int()), tinyLeaf(rand.Int())}
	root := chunktest.New(nil, chunks[0].Addr, chunks[1].Addr)
	f.push("busy", chunktest.Commit{Root: root.Addr, Chunks: append(chunks, root)})
	f.origin.heads, f.origin.records = append(f.origin.heads[:0], f.origin.head()), nil
}

// logCosts makes 200 changes a second while work runs.
func (f *fixture) logCosts(t *testing.T, work func()) {
	runtime.GC()
	started, cpu, before := time.Now(), cpuTime(t), f.dir.Bytes()
	working, done := context.WithCancel(t.Context())
	var worker sync.WaitGroup
	defer worker.Wait()
	worker.Go(func() {
		defer done()
		work()
	})
	var heap uint64
	var disk int64
	var changes []time.Duration
	live := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
	for due := started; len(changes) == 0 || parallel.Sleep(working, time.Until(due)); due = due.Add(time.Second / 200) {
		began := time.Now()
		f.change()
		changes = append(changes, time.Since(began))
		metrics.Read(live)
		heap, disk = max(heap, live[0].Value.Uint64()), max(disk, f.dir.Bytes()-before)
		if *coldPacks {
			f.evictPacks()
		}
	}
	slices.Sort(changes)
	t.Logf("%v, %v of CPU, at most %d MB of live heap and %d MB more disk; a change took %v at p99, and at most %v",
		time.Since(started), cpuTime(t)-cpu, heap>>20, disk>>20, changes[len(changes)*99/100], slices.Max(changes))
}

func (f *fixture) evictPacks() {
	for _, p := range f.state.Load().saved.Packs {
		if file, err := os.Open(filepath.Join(f.opts.Dir, p.File.String())); err == nil {
			_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
			_ = file.Close()
		}
	}
}
