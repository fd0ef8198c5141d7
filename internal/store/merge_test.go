package store

import (
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"strings"
	"sync"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// stalledMerges is a store that merges in the background, on a disk that can stall a merge as it syncs its new run.
type stalledMerges struct {
	*fixture
	disk *vfs.MemFS
	// stalled is told of each stall, and closing goOn ends them all.
	stalled, goOn chan struct{}

	mu sync.Mutex
	// stallIn counts down the syncs of index files.
	stallIn int
	// fault, if not nil, precedes every write.
	fault func() error
}

// cloneableFS lets whoever holds mu call CrashClone. MemFS takes its read lock twice in Link and in Lock, so a clone in
// the middle of either would deadlock.
type cloneableFS struct {
	vfs.FS
	mu *sync.Mutex
}

func (fs cloneableFS) Link(from, to string) error {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Link(from, to)
}

func (fs cloneableFS) Lock(name string) (io.Closer, error) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	return fs.FS.Lock(name)
}

func newStalledMerges(t *testing.T) *stalledMerges {
	m := &stalledMerges{disk: vfs.NewCrashableMem(), stalled: make(chan struct{}), goOn: make(chan struct{})}
	opts := testOptions(errorfs.Wrap(cloneableFS{m.disk, &m.mu}, errorfs.InjectorFunc(m.intercept)))
	opts.SyncInterval = time.Hour
	m.fixture = newFixture(t, opts, roomyLimits())
	return m
}

func (m *stalledMerges) intercept(op errorfs.Op) (err error) {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	m.mu.Lock()
	stalls := false
	if op.Kind == errorfs.OpFileSyncData && strings.HasSuffix(op.Path, ".index") {
		m.stallIn--
		stalls = m.stallIn == 0
	}
	if m.fault != nil {
		err = m.fault()
	}
	m.mu.Unlock()
	if stalls {
		m.stalled <- struct{}{}
		<-m.goOn
	}
	return err
}

func (m *stalledMerges) setFault(fault func() error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.fault = fault
}

// addRun adds a run with a pack of its own, for a branch that is named after the position before it.
func (m *stalledMerges) addRun(chunks int) {
	m.stageTree(fmt.Sprint(m.Head().Position), chunktest.Shape{Depth: 1, Fanout: chunks - 1, LeafSize: 16})
}

// stallMergeOf adds four runs of so many chunks, and returns once their merge has stalled.
func (m *stalledMerges) stallMergeOf(chunks int) {
	const runs = 4
	m.mu.Lock()
	m.stallIn = runs + 1
	m.mu.Unlock()
	for range runs {
		m.addRun(chunks)
	}
	<-m.stalled
}

func TestRunsStayFewBehindALongMergeAndAPassThatWaitsForIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		m := newStalledMerges(t)
		m.stallMergeOf(300)
		var passing sync.WaitGroup
		most := 0
		for i := range 100 {
			if i == 50 {
				passing.Go(func() {
					_, err := m.Collect(t.Context(), CollectOptions{Full: true})
					assert.NoError(t, err)
				})
			}
			m.addRun(3)
			time.Sleep(time.Second)
			saved := m.state.Load().saved
			most = max(most, len(saved.Index), len(saved.Refs))
		}
		close(m.goOn)
		passing.Wait()
		require.Less(t, most, 15)
		m.requireSound()
	})
}

func TestAMergeHurriesOnceRunsPileUp(t *testing.T) {
	m := newStalledMerges(t)
	m.stallMergeOf(5)
	defer close(m.goOn)
	m.merger.planning.Lock()
	stalled := m.merger.running[0]
	m.merger.planning.Unlock()
	for range 8 {
		require.False(t, stalled.isBehind())
		m.addRun(5)
	}
	require.True(t, stalled.isBehind())
}

// TestFaultsDuringSeveralMerges lets three merges end in any order, beside a writer, a seed and a pass, while the disk
// fills up or loses power at random.
func TestFaultsDuringSeveralMerges(t *testing.T) {
	for seed := range uint64(12) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newStalledMerges(t)
			for _, chunks := range []int{100, 20, 4} {
				m.stallMergeOf(chunks)
			}
			m.drop("1")
			m.drop("6")
			_, err := m.Seed(t.Context(), "/early")
			require.NoError(t, err)

			random, promised := rand.New(rand.NewPCG(seed, 1)), map[*vfs.MemFS]reflog.Position{}
			m.setFault(func() error {
				if len(promised) == 0 || random.IntN(16) == 0 {
					durable := m.Durable().Position
					kept := vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random}
					promised[m.disk.CrashClone(kept)] = durable
				} else if seed%2 == 0 && random.IntN(16) == 0 {
					return syscall.ENOSPC
				}
				return nil
			})
			seeds := m.goOnBesideOtherWork(seed%3 == 0)
			m.setFault(nil)

			m.requireSound()
			m.requireLiveBytesCounted()
			require.NoError(t, m.Close())
			require.Zero(t, m.space.promised.Load())
			m.reopen()
			m.requireSound()
			for _, dir := range append(seeds, "/early") {
				m.requireSoundCopy(m.disk, dir, 0)
			}
			for crashed, durable := range promised {
				m.requireSoundCopy(crashed, m.opts.Dir, durable)
			}
		})
	}
}

// goOnBesideOtherWork ends the stalls, and lists the seeds that it could make.
func (m *stalledMerges) goOnBesideOtherWork(fullPass bool) (seeds []string) {
	ctx := m.t.Context()
	succeeded := func(err error) bool { return !errors.Is(err, syscall.ENOSPC) && assert.NoError(m.t, err) }
	var working sync.WaitGroup
	working.Go(func() {
		_, err := m.Collect(ctx, CollectOptions{Full: fullPass, Hurry: true})
		succeeded(err)
	})
	working.Go(func() {
		if _, err := m.Seed(ctx, "/late"); succeeded(err) {
			seeds = []string{"/late"}
		}
	})
	close(m.goOn)
	for range 6 {
		m.push("main", m.origin.Tree(smallTree))
		succeeded(m.flusher.checkpoint(ctx))
	}
	working.Wait()
	return seeds
}

func (f *fixture) requireSoundCopy(on vfs.FS, dir string, durable reflog.Position) {
	opts := testOptions(on)
	opts.Dir = dir
	found := newFixture(f.t, opts, f.limits)
	found.origin = f.origin
	require.GreaterOrEqual(f.t, found.Head().Position, durable)
	found.requireSound()
}

// requireLiveBytesCounted checks the figure by which packs are dropped.
func (f *fixture) requireLiveBytesCounted() {
	require.NoError(f.t, f.flusher.checkpoint(f.t.Context()))
	view := f.View()
	defer view.Release()
	named, counted := map[uint32]int64{}, map[uint32]int64{}
	for _, run := range view.state.saved.Index {
		for _, entry := range gather(f.t, run.All()) {
			named[entry.Pack] += int64(entry.Length)
		}
	}
	for _, p := range view.state.saved.Packs {
		counted[p.File.ID] = p.Live
	}
	require.Equal(f.t, named, counted)
}

// fixedSpace is a disk that always has so many bytes free.
type fixedSpace struct {
	disk.FS
	free uint64
}

func (fs fixedSpace) Space(string) (free, total uint64, _ error) { return fs.free, fs.free, nil }

func TestMergesShareTheFreeDisk(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.FS = fixedSpace{opts.FS, 1000}
	f := newFixture(t, opts, defaultLimits())
	first, second := f.newRepacker(nil, nil), f.newRepacker(nil, nil)
	require.True(t, first.takeRoom(400))
	require.True(t, second.takeRoom(300))
	require.False(t, second.takeRoom(300))
	first.release()
	require.True(t, second.takeRoom(300))
	require.False(t, second.takeRoom(300))
}
