package store

import (
	"encoding/binary"
	"flag"
	"fmt"
	"iter"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"regexp"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sys/unix"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/index"
)

var atScale = flag.Bool("scale", false, "run the tests that take minutes and gigabytes")

func needsScale(t *testing.T) {
	if !*atScale {
		t.Skip("run with -scale -v")
	}
}

// privateMemory is what the process has that is not a mapped file, after a Go collection.
func privateMemory() string {
	debug.FreeOSMemory()
	status, _ := os.ReadFile("/proc/self/status")
	return string(regexp.MustCompile(`RssAnon:\s+\d+ kB`).Find(status))
}

func TestScaleCatchUp(t *testing.T) {
	needsScale(t)
	a := newAtlas(t, 4, 40_000)
	var took, cpu time.Duration
	for range 27 {
		batches := a.edits(8000, true)
		started, before := time.Now(), cpuTime(t)
		a.applyAll(batches)
		took, cpu = took+time.Since(started), cpu+cpuTime(t)-before
	}
	t.Logf("216,000 entries of 8 chunks: %v, %v of CPU, %d MB on disk", took, cpu, a.Stats().DiskBytes>>20)
	t.Logf("full pass: %+v", a.mustCollect(CollectOptions{Full: true}))
}

// TestScaleManyNodes has 240 stores on one disk each take 200 entries a second.
func TestScaleManyNodes(t *testing.T) {
	needsScale(t)
	const nodes, interval = 240, time.Second / 200
	a := newAtlas(t, 4, 40_000)
	batches := a.edits(1500, true)
	followers := make([]*fixture, nodes)
	for i := range followers {
		opts := a.opts
		opts.Dir = t.TempDir()
		_, err := a.Seed(t.Context(), opts.Dir)
		require.NoError(t, err)
		followers[i] = newFixture(t, opts, a.limits)
	}
	started, before := time.Now(), cpuTime(t)
	lags := make([]time.Duration, nodes*len(batches))
	var running sync.WaitGroup
	for i, f := range followers {
		running.Go(func() {
			for n, batch := range batches {
				due := started.Add(time.Duration(n) * interval)
				time.Sleep(time.Until(due))
				assert.NoError(t, f.Apply(t.Context(), batch))
				lags[i*len(batches)+n] = time.Since(due)
			}
		})
	}
	running.Wait()
	slices.Sort(lags)
	t.Logf("lag p50 %v, p99 %v, worst %v; %v of CPU an entry",
		lags[len(lags)/2], lags[len(lags)*99/100], lags[len(lags)-1], (cpuTime(t)-before)/time.Duration(len(lags)))
}

func TestScaleRoutinePassAndSeed(t *testing.T) {
	needsScale(t)
	for _, trees := range []int{4, 40} {
		a := newAtlas(t, trees, 10_000*trees)
		for range 3 {
			a.applyAll(a.edits(2000, true))
			for i := range 500 {
				a.push(fmt.Sprint("brief", i), a.origin.Edit(a.root))
				a.drop(fmt.Sprint("brief", i))
			}
			floor := a.Head().Position
			t.Logf("%d chunks: %+v", a.Stats().Chunks, a.mustCollect(CollectOptions{Floor: floor}))
			t.Logf("then, with nothing changed: %v", a.mustCollect(CollectOptions{Floor: floor}).Duration)
		}
		started, nodes := time.Now(), t.TempDir()
		for i := range 240 {
			_, err := a.Seed(t.Context(), filepath.Join(nodes, fmt.Sprint(i)))
			require.NoError(t, err)
		}
		t.Logf("240 seeds of %d MB: %v", a.Stats().DiskBytes>>20, time.Since(started))
		t.Logf("full pass: %+v", a.mustCollect(CollectOptions{Full: true}))
	}
}

func TestScaleTwoMillionTombstones(t *testing.T) {
	needsScale(t)
	for _, keepHistory := range []bool{false, true} {
		opts := diskOptions(t)
		opts.KeepHistory, opts.SyncInterval = keepHistory, time.Second
		f := newFixture(t, opts, defaultLimits())
		root := f.push("main", f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 100, LeafSize: 4000}))
		f.origin.Graph = nil
		push := func(n int) {
			commit := chunktest.New(fmt.Appendf(nil, "%200d", n), root)
			f.push(fmt.Sprint("refs/heads/", n), chunktest.Commit{Root: commit.Addr, Chunks: []chunk.Chunk{commit}})
			f.origin.heads, f.origin.records = append(f.origin.heads[:0], f.origin.head()), nil
		}
		collectAsANodeDoes := func(behind reflog.Position) {
			floor := f.Head().Position
			floor -= min(floor, behind)
			f.mustCollect(CollectOptions{Floor: floor, Full: f.FullPassDue()})
		}
		const live = 40_000
		for n := range live {
			push(n)
		}
		collectAsANodeDoes(0)
		fresh, started := f.Stats(), time.Now()
		t.Logf("history %v, at first: %+v, %s", keepHistory, fresh, privateMemory())
		var peak int64
		for n := range 2_000_000 {
			push(live + n)
			f.drop(fmt.Sprint("refs/heads/", n))
			if n%20_000 == 0 {
				peak = max(peak, f.Stats().DiskBytes)
				collectAsANodeDoes(200_000)
			}
		}
		collectAsANodeDoes(0)
		collectAsANodeDoes(0)
		t.Logf("after %v, peak %d bytes: %+v, %s", time.Since(started), peak, f.Stats(), privateMemory())
		require.Less(t, f.Stats().DiskBytes, fresh.DiskBytes*3/2)
	}
}

// spreadAddr is the i-th, in order, of count made-up addresses.
func spreadAddr(i, count uint64) (addr chunk.Addr) {
	noise := rand.NewPCG(i, count)
	// Each falls at random within a stretch of 64 shares, so that buckets are uneven, and yet in order.
	gap := math.MaxUint64 / count
	shift := rand.NewPCG(i/64, count).Uint64()%32 + 32
	binary.BigEndian.PutUint64(addr[:], i/64*64*gap+i%64*(gap/64*shift))
	binary.BigEndian.PutUint64(addr[8:], noise.Uint64())
	binary.BigEndian.PutUint32(addr[16:], uint32(noise.Uint64()))
	return addr
}

func spreadEntries(count uint64) iter.Seq2[index.Entry, error] {
	return func(yield func(index.Entry, error) bool) {
		for i := uint64(0); i < count && yield(index.Entry{Addr: spreadAddr(i, count)}, nil); i++ {
		}
	}
}

// TestScaleIndex has 1e8 entries that point at no data, in runs as merges leave them.
func TestScaleIndex(t *testing.T) {
	needsScale(t)
	f := newFixture(t, diskOptions(t), defaultLimits())
	counts := []uint64{67_000_000, 22_000_000, 8_000_000, 2_000_000, 800_000, 170_000, 30_000}
	started := time.Now()
	for _, count := range counts {
		run, err := index.Write(t.Context(), f.dir, count, spreadEntries(count))
		require.NoError(t, err)
		require.NoError(t, run.File.Sync())
		require.NoError(t, f.flusher.commit(t.Context(), func(next *catalog) { next.Index = append(next.Index, run) }))
		run.File.Release()
	}
	t.Logf("written in %v: %+v", time.Since(started), f.Stats())
	lookUp := func(label string, times int, present bool) {
		view, started := f.View(), time.Now()
		defer view.Release()
		for range times {
			i, run := rand.Uint64N(1e8), 0
			for ; i >= counts[run]; run++ {
				i -= counts[run]
			}
			addr := spreadAddr(i, counts[run])
			if !present {
				addr[12]++
			}
			if found, err := view.Has(addr); found != present || err != nil {
				t.Fatal(addr, found, err)
			}
		}
		t.Logf("%s, present %v: %v a look-up", label, present, time.Since(started)/time.Duration(times))
	}
	lookUp("first touch", 1e6, true)
	lookUp("mapped", 3e6, true)
	lookUp("mapped", 1e6, false)
	t.Log(privateMemory())

	require.NoError(t, f.Close())
	evict(t, f.opts.Dir)
	started = time.Now()
	f.reopen()
	t.Logf("cold start: %v, %s", time.Since(started), privateMemory())
	lookUp("cold", 2000, true)
}

// evict drops a directory's files from the page cache.
func evict(t *testing.T, dir string) {
	paths, err := filepath.Glob(filepath.Join(dir, "*"))
	require.NoError(t, err)
	for _, path := range paths {
		file, err := os.Open(path)
		require.NoError(t, err)
		require.NoError(t, unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED))
		require.NoError(t, file.Close())
	}
}
