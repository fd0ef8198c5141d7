package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/store/index"
)

// withBundle gives the record at a position a real bundle of some chunks.
func (o *origin) withBundle(t testing.TB, position reflog.Position, chunks []chunk.Chunk) Record {
	record := &o.records[position-1]
	change := record.Entry.Changes[0]
	updates := []reflog.Update{{Expect: reflog.State{Target: change.Old}, Target: change.New}}
	var err error
	record.Bundle, _, err = bundletest.Commit(o, updates, chunks).Pack(t.Context())
	require.NoError(t, err)
	return *record
}

// TestOpeningsAgainstModel is TestAgainstModel with entries that show first. Some of their bundles lack chunks.
func TestOpeningsAgainstModel(t *testing.T) {
	for seed := range *modelSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.showsFirst = true
			m.start(vfs.NewCrashableMem(), m.opts.KeepHistory)
			for range 250 {
				m.step()
			}
			m.finish()
		})
	}
}

// dawdlingFormat lets openings last for a few of the model's steps.
type dawdlingFormat struct{ chunktest.Format }

func (f dawdlingFormat) HashAll(chunks []chunk.Chunk) {
	time.Sleep(rand.N(100 * time.Microsecond))
	f.Format.HashAll(chunks)
}

// showNext reports whether it has applied the next entry from a bundle.
func (m *model) showNext() bool {
	entry := m.origin.records[m.Head().Position].Entry
	old := m.origin.closure(m.t, entry.OldTargets()...)
	chunks := slices.DeleteFunc(m.origin.closure(m.t, entry.Targets()...), func(c chunk.Chunk) bool {
		return m.random.IntN(100) == 0 || slices.ContainsFunc(old, func(had chunk.Chunk) bool { return had.Addr == c.Addr })
	})
	record := m.origin.withBundle(m.t, entry.Position, chunks)
	batch := Batch{Record: record, Notes: positionNote(entry.Position), ShowFirst: true, MayLack: m.gaps}
	if !bundle.IsWorthOpening(record.Bundle) || !m.CanShowFirst() || m.random.IntN(4) == 0 {
		view := m.View()
		defer view.Release()
		contents, _ := bundle.Unpack(m.t.Context(), chunktest.Format{}, view, record.Bundle)
		batch = Batch{Record: record, Notes: batch.Notes, Chunks: contents.Chunks, Edits: contents.Edits}
	}
	err := m.Apply(m.t.Context(), batch)
	return !chunk.IsMissing(err) && !errors.Is(err, ErrNotWhole) && m.tolerate(err)
}

func (m *model) checkWhileOpening() {
	view := m.View()
	defer view.Release()
	requireShows(m.t, view, m.origin)
	m.awaitOpened()
}

func (f *fixture) awaitOpened() {
	require.Eventually(f.t, func() bool { return len(f.state.Load().openings) == 0 }, time.Minute, time.Millisecond)
}

// gatedFormat stops at the hashing of one chunk until the gate is closed.
type gatedFormat struct {
	chunktest.Format
	stopAt atomic.Pointer[chunk.Addr]
	gate   chan struct{}
}

func (f *gatedFormat) HashAll(chunks []chunk.Chunk) {
	f.Format.HashAll(chunks)
	if at := f.stopAt.Load(); at != nil && slices.ContainsFunc(chunks, func(c chunk.Chunk) bool { return c.Addr == *at }) {
		<-f.gate
	}
}

// scattered is a store that has a tree on its branch "big", and an edit of that tree's every leaf which it has not.
type scattered struct {
	*fixture
	disk   *vfs.MemFS
	format *gatedFormat
	edit   chunktest.Commit
}

func newScattered(t *testing.T) *scattered {
	s := &scattered{disk: vfs.NewCrashableMem(), format: &gatedFormat{gate: make(chan struct{})}}
	opts := testOptions(s.disk)
	opts.Format, opts.KeepHistory = s.format, true
	s.fixture = newFixture(t, opts, defaultLimits())
	tree := s.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 16, LeafSize: 600})
	s.push("big", tree)
	require.NoError(t, s.Sync(t.Context()))
	s.edit = s.origin.Scatter(tree.Root)
	return s
}

// showStalled applies the edit, whose opening cannot get past its first leaf until resume is called.
func (s *scattered) showStalled(chunks []chunk.Chunk) (resume func()) {
	s.format.stopAt.Store(&s.edit.Chunks[0].Addr)
	s.show(s.record(chunks), true)
	return func() {
		close(s.format.gate)
		s.awaitOpened()
	}
}

func (s *scattered) record(chunks []chunk.Chunk) Record {
	return s.origin.withBundle(s.t, s.origin.set(s.t, branch("big"), s.edit.Root).Entry.Position, chunks)
}

func (s *scattered) show(record Record, mayLack bool) {
	require.True(s.t, bundle.IsWorthOpening(record.Bundle) && s.CanShowFirst())
	require.NoError(s.t, s.Apply(s.t.Context(), Batch{Record: record, ShowFirst: true, MayLack: mayLack}))
}

func (s *scattered) afterPowerLoss() *fixture {
	f := &fixture{t: s.t, origin: s.origin}
	f.open(testOptions(s.disk.CrashClone(vfs.CrashCloneCfg{})), s.limits)
	s.t.Cleanup(func() { _ = f.Close() })
	return f
}

func TestNothingWaitsForThePartsOfAnOpeningThatItDoesNotNeed(t *testing.T) {
	s := newScattered(t)
	resume := s.showStalled(s.edit.Chunks)
	view := s.View()
	defer view.Release()
	var last chunk.Addr
	for children := []chunk.Addr{s.edit.Root}; len(children) > 0; {
		last = children[len(children)-1]
		data, err := view.Get(t.Context(), last)
		require.NoError(t, err)
		require.Equal(t, last, s.format.Hash(data))
		children, _ = s.format.Children(nil, data)
	}
	s.push("other", s.origin.Tree(smallTree))
	s.push("copy", chunktest.Commit{Root: s.edit.Root})
	s.push("follower", s.origin.Over(last))
	s.push("last", s.origin.Tree(smallTree))
	forwarded, err := s.Records(1, 1<<20)
	require.NoError(t, err)
	require.Equal(t, s.origin.records[1:], forwarded)

	synced := make(chan error)
	go func() { synced <- s.Sync(t.Context()) }()
	s.afterPowerLoss().requireSound()
	require.EqualValues(t, 1, s.Durable().Position)
	resume()
	require.NoError(t, <-synced)
	survivor := s.afterPowerLoss()
	require.Equal(t, s.origin.head(), survivor.Head())
	survivor.requireSound()
	requireShows(t, view, s.origin)
}

func TestAFlushInTheBackgroundHurriesAnOpeningOnlyOnceItHasWaited(t *testing.T) {
	s := newScattered(t)
	resume := s.showStalled(s.edit.Chunks)
	stalled := s.state.Load().openings[0]
	s.mu.Lock()
	s.opts.SyncInterval = time.Second
	began := time.Now()
	s.flusher.flushAfter(0)
	s.mu.Unlock()
	<-stalled.pace.hurried
	waited := time.Since(began)
	resume()
	require.GreaterOrEqual(t, waited, s.flusher.lullPatience())
	require.Eventually(t, func() bool { return s.Durable().Position == s.Head().Position }, time.Minute, time.Millisecond)
}

// A power loss may keep any prefix of a flush.
func TestAnOpeningRestsOnNoLaterStep(t *testing.T) {
	s := newScattered(t)
	resume := s.showStalled(s.edit.Chunks)
	shared := s.edit.Chunks[1]
	s.push("other", chunktest.Commit{Root: shared.Addr, Chunks: []chunk.Chunk{shared}})
	resume()
	steps := s.state.Load().waiting
	require.Len(t, steps[0].fresh, len(s.edit.Chunks))
	require.Empty(t, steps[1].fresh)
}

func TestAnOpeningThatLacksAChunkBecomesAGap(t *testing.T) {
	s := newScattered(t)
	s.origin.mayLack = true
	lacking := s.edit.Chunks[1]
	resume := s.showStalled(slices.Delete(slices.Clone(s.edit.Chunks), 1, 2))
	early := s.View()
	defer early.Release()
	resume()
	require.EqualValues(t, 1, s.WholeAt())
	present, err := early.Has(s.edit.Root)
	require.NoError(t, err)
	require.False(t, present)
	_, err = early.Get(t.Context(), lacking.Addr)
	require.ErrorIs(t, err, repo.ErrStale)
	s.opts.Repair = s.origin.repair
	requireShows(t, early, s.origin)
	require.NoError(t, s.Sync(t.Context()))
	require.EqualValues(t, 1, s.afterPowerLoss().WholeAt())
}

func TestAStoreThatMayLackNothingInsistsOnAnOpening(t *testing.T) {
	s := newScattered(t)
	var reachable atomic.Bool
	s.opts.Repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
		if !reachable.Load() {
			return nil, errors.New("cut off")
		}
		return s.origin.repair(ctx, addr)
	}
	s.show(s.record(s.edit.Chunks[1:]), false)
	require.ErrorIs(t, s.Sync(t.Context()), errUnmade)
	require.ErrorIs(t, s.Stats().Failure, errUnmade)
	require.ErrorIs(t, s.Apply(t.Context(), Batch{Notes: positionNote(2)}), errUnmade)
	require.EqualValues(t, 1, s.afterPowerLoss().Head().Position)

	reachable.Store(true)
	s.awaitOpened()
	require.NoError(t, s.Sync(t.Context()))
	survivor := s.afterPowerLoss()
	require.Equal(t, s.origin.head(), survivor.Head())
	survivor.requireSound()
}

func TestAWrongBitInAShownBundleReachesNoReaderAndNoDisk(t *testing.T) {
	random, gaps := rand.New(rand.NewPCG(1, 1)), 0
	for try := range 100 {
		s := newScattered(t)
		s.origin.mayLack, s.opts.Repair = try%2 == 0, s.origin.repair
		record := s.record(s.edit.Chunks)
		record.Bundle = bytes.Clone(record.Bundle)
		const signposts = 200
		record.Bundle[len(record.Bundle)-1-random.IntN([]int{signposts, len(record.Bundle)}[try/2%2])] ^= 1 << random.IntN(8)
		if !bundle.IsWorthOpening(record.Bundle) {
			continue
		}
		s.show(record, s.origin.mayLack)
		view := s.View()
		requireShows(t, view, s.origin)
		view.Release()
		s.awaitOpened()
		require.NoError(t, s.Sync(t.Context()))
		s.afterPowerLoss().requireSound()
		if s.HasGap() {
			gaps++
		}
	}
	require.Greater(t, gaps, 40, "nearly every bit matters")
}

func TestOnlyABigStepWaitsForTheFlushOfAnother(t *testing.T) {
	s := newScattered(t)
	s.limits.waitingBytes = 100 << 10
	s.show(s.record(s.edit.Chunks), true)
	s.awaitOpened()
	s.push("small", s.origin.Over(s.edit.Root))
	require.EqualValues(t, 1, s.Durable().Position)
	s.edit = s.origin.Scatter(s.edit.Root)
	s.show(s.record(s.edit.Chunks), true)
	require.EqualValues(t, 3, s.Durable().Position)
}

func TestBigStepsDoNotPassTheLimitTogether(t *testing.T) {
	s := newScattered(t)
	size := Batch{Chunks: s.edit.Chunks}.Size()
	s.limits.waitingBytes = 3 * size
	for range 4 {
		s.show(s.record(s.edit.Chunks), true)
		s.awaitOpened()
		require.LessOrEqual(t, s.state.Load().waitingBytes, s.limits.waitingBytes)
		s.edit = s.origin.Scatter(s.edit.Root)
	}
	require.EqualValues(t, 3, s.Durable().Position, "two fit")
}

// The others may not have made the new chunks yet, so a damaged base must be enough.
func TestAStoreThatMayLackNothingRepairsTheBaseOfAnOpening(t *testing.T) {
	s := newScattered(t)
	base := s.origin.closure(t, s.origin.refs.targets()...)[0]
	entry, _, err := s.state.Load().locate(base.Addr, index.Checked)
	require.NoError(t, err)
	s.flipInRecord(t, entry.Pack, entry.Offset)
	s.opts.Repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
		if addr != base.Addr {
			return nil, ErrNoCopy
		}
		return s.origin.repair(ctx, addr)
	}
	s.show(s.record(s.edit.Chunks), false)
	s.awaitOpened()
	s.requireSound()
	require.EqualValues(t, 1, s.Stats().Repairs)
}

func TestChunksThatAreYetToBeMadeTakeAVotersRoom(t *testing.T) {
	st := state{waitingBytes: 100, openings: []*opening{{size: 5000}, {size: 700, mayLack: true}}}
	require.EqualValues(t, 5100, st.unwrittenBytes())
}

func TestAStoreThatIsShortOfRoomShowsNothingFirst(t *testing.T) {
	s := newScattered(t)
	require.True(t, s.CanShowFirst())
	s.AskForRoom()
	require.False(t, s.CanShowFirst())
}
