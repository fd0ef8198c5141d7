package store

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/bundle/bundletest"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/patch"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/store/pack"
)

// namedBundle has what a target adds to the old one, with its leaves named if they are enough.
func (o *origin) namedBundle(t testing.TB, old, target chunk.Addr) []byte {
	had := o.closure(t, old)
	chunks := slices.DeleteFunc(o.closure(t, target), func(c chunk.Chunk) bool {
		return slices.ContainsFunc(had, func(other chunk.Chunk) bool { return other.Addr == c.Addr })
	})
	updates := []reflog.Update{{Expect: reflog.State{Target: old}, Target: target}}
	packed, contents, err := bundletest.Commit(o, updates, chunks).PackAndKeep(t.Context())
	require.NoError(t, err)
	packed, err = bundle.NameLeaves(packed, contents)
	require.NoError(t, err)
	return packed
}

// TestScriptsAgainstModel is TestOpeningsAgainstModel for a follower whose leaves are mostly scripts. It repairs nothing.
func TestScriptsAgainstModel(t *testing.T) {
	for seed := range *modelSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.showsFirst, m.gaps, m.origin.mayLack, m.origin.namesLeaves = true, true, true, true
			m.start(vfs.NewCrashableMem(), m.opts.KeepHistory)
			for range 250 {
				m.step()
				require.Zero(t, m.Stats().Repairs)
			}
			m.finish()
			require.NotZero(t, m.keptScripts)
		})
	}
}

// rewriteBranch edits every leaf of a branch, or takes it back to one of its earlier commits, which may have died since.
func (m *model) rewriteBranch(ref reflog.Ref) bool {
	was := m.origin.refs[ref].Target
	if was.IsZero() || m.random.IntN(5) == 0 {
		return false
	}
	target := m.origin.Scatter(was, []chunk.Addr{was}[:m.random.IntN(3)/2]...).Root
	if earlier := m.origin.refsAt(reflog.Position(max(0, len(m.origin.records)-m.random.IntN(10))))[ref].Target; m.random.IntN(3) == 0 &&
		!earlier.IsZero() && earlier != was {
		target = earlier
	}
	m.roots = append(m.roots, target)
	m.origin.set(m.t, ref, target)
	return true
}

// showScripts reports whether it has applied the next entry from a bundle that names its leaves.
func (m *model) showScripts() bool {
	record := m.origin.records[m.Head().Position]
	if record.Entry.BundleSum == (reflog.BundleSum{}) {
		return false
	}
	m.keptScripts++
	if !m.CanShowFirst() || m.random.IntN(4) == 0 {
		made, err := bundle.UnpackButLeaves(m.t.Context(), chunktest.Format{}, m.Store, record.Bundle)
		batch := Batch{Record: record, Notes: positionNote(record.Entry.Position), Chunks: made.Chunks, Edits: made.Edits, Leaves: made.Leaves}
		return err == nil && m.Apply(m.t.Context(), batch) == nil
	}
	batch := Batch{Record: record, Notes: positionNote(record.Entry.Position), ShowFirst: true, MayLack: true, KeepScripts: true}
	err := m.Apply(m.t.Context(), batch)
	return !errors.Is(err, ErrNotWhole) && m.tolerate(err)
}

// scripted is a follower with one tree on its branch "main".
type scripted struct {
	*fixture
	root chunk.Addr
}

func newScripted(t *testing.T, opts Options) *scripted {
	s := &scripted{fixture: newFixture(t, opts, defaultLimits())}
	s.origin.namesLeaves = true
	s.root = s.push("main", s.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 600}))
	require.NoError(t, s.Sync(t.Context()))
	return s
}

func (s *scripted) show(record Record) {
	require.NoError(s.t, s.Apply(s.t.Context(), Batch{Record: record, ShowFirst: true, MayLack: true, KeepScripts: true}))
}

// scatter replaces the commit, and returns its first leaf with the one that this edits.
func (s *scripted) scatter() (leaf, source chunk.Addr) {
	commit := s.origin.Scatter(s.root)
	s.root = commit.Root
	s.show(s.origin.set(s.t, branch("main"), s.root))
	return commit.Chunks[0].Addr, commit.Replaces[commit.Chunks[0].Addr]
}

func (s *scripted) scatterAndSync() (leaf, source chunk.Addr) {
	leaf, source = s.scatter()
	require.NoError(s.t, s.Sync(s.t.Context()))
	return leaf, source
}

func TestAFollowerMakesALeafOnlyWhenItIsRead(t *testing.T) {
	opts, format := testOptions(vfs.NewMem()), &gatedFormat{gate: make(chan struct{})}
	opts.Format = format
	s := newScripted(t, opts)
	commit := s.origin.Scatter(s.root)
	leaf := commit.Chunks[0].Addr
	format.stopAt.Store(&leaf) // the gate never opens
	s.show(s.origin.set(t, branch("main"), commit.Root))
	early := s.View()
	defer early.Release()
	require.NoError(t, s.Sync(t.Context()))
	format.stopAt.Store(nil)
	require.Less(t, s.entry(leaf).Length, s.entry(commit.Replaces[leaf]).Length/4)
	require.True(t, s.entry(leaf).Leaf)
	requireShows(t, early, s.origin)
	s.reopen()
	require.EqualValues(t, 1, s.entry(leaf).Cost)
	s.requireSound()
}

func TestAChainOfScriptsEndsInAWholeLeaf(t *testing.T) {
	for _, flushEvery := range []int{1, 7, 1000} {
		s := newScripted(t, testOptions(vfs.NewMem()))
		var leaves []chunk.Addr
		for i := range 3 * pack.MaxCost {
			leaf, _ := s.scatter()
			leaves = append(leaves, leaf)
			view := s.View()
			requireShows(t, view, s.origin)
			packed, err := view.Peek(leaf)
			view.Release()
			require.NoError(t, err)
			require.Equal(t, chunk.Pack(s.origin.closure(t, leaf)[0].Data), packed)
			if i%flushEvery == 0 {
				require.NoError(t, s.Sync(t.Context()))
			}
		}
		s.reopen()
		for i, leaf := range leaves {
			require.EqualValues(t, (i+1)%(pack.MaxCost+1), s.entry(leaf).Cost)
		}
		s.requireSound()
	}
}

func TestAScriptOutlivesItsSources(t *testing.T) {
	for _, full := range []bool{false, true} {
		s := newScripted(t, testOptions(vfs.NewMem()))
		s.scatter()
		leaf, source := s.scatterAndSync()
		require.EqualValues(t, 2, s.entry(leaf).Cost)
		s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: full})
		s.reopen()
		require.False(t, s.has(source))
		require.False(t, s.entry(leaf).IsDelta)
		s.requireSound()
	}
}

// store puts a script in a pack, whatever it makes.
func (s *scripted) store(addr chunk.Addr, script patch.Script) {
	s.mu.Lock()
	s.enqueue(s.state.Load(), &step{fresh: []freshChunk{{Chunk: chunk.Chunk{Addr: addr}, leaf: true, script: script, cost: 1}}})
	s.mu.Unlock()
	require.NoError(s.t, s.Sync(s.t.Context()))
}

// scriptOf returns the first leaf of the next commit and its script, and stores neither.
func (s *scripted) scriptOf() patch.Leaf {
	packed := s.origin.namedBundle(s.t, s.root, s.origin.Scatter(s.root).Root)
	opening, err := bundle.Open(s.opts.Format, s.origin, packed, bundle.Sum(packed))
	require.NoError(s.t, err)
	made, err := opening.Finish()
	require.NoError(s.t, err)
	return made.Leaves[0]
}

func TestAScriptOutlivesItsSecondSource(t *testing.T) {
	s := newScripted(t, testOptions(vfs.NewMem()))
	leaf, second := s.scriptOf(), s.origin.Tree(chunktest.Shape{LeafSize: 600})
	s.push("second", second)
	s.store(leaf.Addr, slices.Concat([]byte{2}, leaf.Script[1:][:chunk.AddrSize], second.Chunks[0].Addr[:], leaf.Script[1+chunk.AddrSize:]))
	s.push("user", s.origin.Over(leaf.Addr))
	s.drop("second")
	s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: true})
	require.False(t, s.has(second.Chunks[0].Addr))
	s.requireSound()
}

func TestALeafThatComesBackDuringAPassLeansOnNoCircle(t *testing.T) {
	for backAfter := range 4 {
		s := newScripted(t, testOptions(vfs.NewMem()))
		first := s.root
		s.scatterAndSync()
		p := &pass{store: s.Store, result: &Collected{}}
		for i, phase := range p.phases()[:max(backAfter+1, 3)] { // a pass that ends early shows what it has hidden
			require.NoError(t, phase(t.Context()))
			if i == backAfter {
				s.show(s.origin.set(t, branch("main"), first))
				s.awaitOpened()
				s.requireSound()
				require.NoError(t, s.Sync(t.Context()))
			}
		}
		p.end()
		s.reopen()
		s.requireSound()
	}
}

func TestALeafThatFailsItsHashIsFetchedAgain(t *testing.T) {
	wrongs := map[string]func(patch.Leaf) patch.Script{
		"other bytes": func(l patch.Leaf) patch.Script { l.Script[len(l.Script)-1] ^= 1; return l.Script },
		"no script":   func(l patch.Leaf) patch.Script { return l.Script[:len(l.Script)-1] },
		"no source":   func(l patch.Leaf) patch.Script { l.Script[1] ^= 1; return l.Script },
		"a circle":    func(l patch.Leaf) patch.Script { copy(l.Script[1:], l.Addr[:]); return l.Script },
	}
	for name, wrong := range wrongs {
		t.Run(name, func(t *testing.T) {
			s := newScripted(t, testOptions(vfs.NewMem()))
			leaf := s.scriptOf()
			s.store(leaf.Addr, wrong(leaf))
			s.push("user", s.origin.Over(leaf.Addr))
			view := s.View()
			defer view.Release()
			_, err := view.Get(t.Context(), leaf.Addr)
			require.ErrorIs(t, err, ErrCorrupt)
			_, err = view.Peek(leaf.Addr)
			require.ErrorIs(t, err, ErrCorrupt)

			s.opts.Repair = s.origin.repair
			requireShows(t, view, s.origin)
			require.EqualValues(t, 1, s.Stats().Repairs)
			s.opts.Repair = nil
			s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: true})
			s.reopen()
			s.requireSound()
		})
	}
}

func TestADamagedSourceNeedsNoOtherCopyOfItsLeaves(t *testing.T) {
	for damaged := range 3 {
		s := newScripted(t, testOptions(vfs.NewMem()))
		second, first := s.scatterAndSync()
		third, _ := s.scatterAndSync()
		source := []chunk.Addr{first, second, third}[damaged]
		s.scatterAndSync()
		s.flipInRecord(t, s.entry(source).Pack, s.entry(source).Offset+10)
		s.opts.Repair = func(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
			if addr != source {
				return nil, ErrNoCopy
			}
			return s.origin.repair(ctx, addr)
		}
		s.requireSound()
		require.EqualValues(t, 1, s.Stats().Repairs)
		s.opts.Repair = nil
		s.reopen()
		s.requireSound()
	}
}

// A flush that cannot make a leaf's second copy, since the first is damaged, stores its script in front of that.
func TestACircleOfAScriptAndADeltaIsDamage(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	s := &scripted{fixture: f, root: f.push("main", f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 600}))}
	require.NoError(t, s.Sync(t.Context()))
	first, edit := s.root, s.origin.Scatter(s.root)
	s.root = s.push("main", edit)
	require.NoError(t, s.Sync(t.Context()))
	delta := edit.Chunks[0].Addr
	base := edit.Replaces[delta]
	require.True(t, s.entry(delta).IsDelta)
	back, err := bundle.UnpackButLeaves(t.Context(), s.opts.Format, s.origin, s.origin.namedBundle(t, s.root, first))
	require.NoError(t, err)
	s.flipInRecord(t, s.entry(base).Pack, s.entry(base).Offset+10)
	s.store(base, back.Leaves[slices.IndexFunc(back.Leaves, func(l patch.Leaf) bool { return l.Addr == base })].Script)
	require.NotZero(t, s.entry(base).Cost)

	for _, addr := range []chunk.Addr{base, delta} {
		_, err = s.Get(t.Context(), addr)
		require.ErrorIs(t, err, ErrCorrupt)
	}
	s.opts.Repair = s.origin.repair
	s.requireSound()
	s.opts.Repair = nil
	s.reopen()
	s.requireSound()
}

func TestAPassOverScriptsOfBigLeavesFitsOnATightDisk(t *testing.T) {
	for _, edits := range []int{1, 2, pack.MaxCost} {
		s := &scripted{fixture: newFixture(t, testOptions(disktest.Small(vfs.NewMem(), 13<<19)), defaultLimits())}
		s.origin.namesLeaves = true
		s.root = s.push("main", s.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 10, LeafSize: 64 << 10}))
		garbage := s.push("garbage", s.origin.Tree(smallTree))
		s.drop("garbage")
		require.NoError(t, s.Sync(t.Context()))
		var leaf chunk.Addr
		for range edits {
			leaf, _ = s.scatterAndSync()
		}
		require.EqualValues(t, edits, s.entry(leaf).Cost)
		s.mustCollect(CollectOptions{Floor: s.Head().Position, Full: true})
		require.False(t, s.has(garbage))
		s.requireSound()
	}
}

func TestAWrongBitInABundleThatNamesItsLeavesLeavesNoScript(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for range 100 {
		s := newScripted(t, testOptions(vfs.NewMem()))
		s.origin.mayLack, s.opts.Repair = true, s.origin.repair
		record := s.origin.set(t, branch("main"), s.origin.Scatter(s.root).Root)
		record.Bundle = bytes.Clone(record.Bundle)
		record.Bundle[random.IntN(len(record.Bundle))] ^= 1 << random.IntN(8)
		s.show(record)
		view := s.View()
		requireShows(t, view, s.origin)
		view.Release()
		require.NoError(t, s.Sync(t.Context()))
		for _, entry := range s.state.Load().flushed.AppendValues(nil) {
			require.Zero(t, entry.Cost)
		}
		s.opts.Repair = nil
		s.requireSound()
	}
}

func TestAScriptWithoutItsSourceIsNotStored(t *testing.T) {
	s := newScripted(t, testOptions(vfs.NewMem()))
	view := s.View()
	defer view.Release()
	leaf := s.scriptOf()
	leaf.Script[1] ^= 1
	_, _, err := boundChains(s.Store, patch.Result{Leaves: []patch.Leaf{leaf}})
	require.ErrorIs(t, err, ErrCorrupt)
	check := wholeness{store: s.Store, now: view.state, shade: func(...chunk.Addr) {}, addrs: new([]chunk.Addr)}
	_, err = check.check(nil, nil, []freshChunk{{Chunk: chunk.Chunk{Addr: leaf.Addr}, script: leaf.Script, cost: 1}}, nil)
	requireMissing(t, err, leaf.Script.AppendSources(nil)...)
}

func TestLeavesThatAreMadeTogetherAreEachChecked(t *testing.T) {
	s := newScripted(t, testOptions(vfs.NewMem()))
	for range pack.MaxCost {
		s.scatterAndSync()
	}
	// Sibling commits edit the same leaves, so their chains meet. They have more sources than a memo holds.
	var leaves []patch.Leaf
	for range 3 {
		sibling, err := bundle.UnpackButLeaves(t.Context(), s.opts.Format, s.origin, s.origin.namedBundle(t, s.root, s.origin.Scatter(s.root).Root))
		require.NoError(t, err)
		leaves = append(leaves, sibling.Leaves...)
	}
	slices.SortStableFunc(leaves, func(a, b patch.Leaf) int { return bytes.Compare(a.Script, b.Script) })
	require.Greater(t, len(leaves), leavesTogether)
	made, scripts, err := boundChains(s.Store, patch.Result{Leaves: leaves})
	require.NoError(t, err)
	require.Empty(t, scripts)
	for i, leaf := range leaves {
		require.Equal(t, leaf.Addr, made[i].Addr)
		require.Equal(t, s.origin.closure(t, leaf.Addr)[0].Data, made[i].Data)
	}
	for i := range leaves {
		leaves[i].Addr[0] ^= 1
		_, _, err = boundChains(s.Store, patch.Result{Leaves: leaves})
		require.ErrorIs(t, err, ErrCorrupt)
		leaves[i].Addr[0] ^= 1
	}
}

func TestSalvageFindsScripts(t *testing.T) {
	opts := testOptions(nil)
	opts.Dir = t.TempDir()
	s := newScripted(t, opts)
	for range pack.MaxCost + 3 {
		s.scatterAndSync()
	}
	require.NoError(t, s.Close())
	runs, _ := filepath.Glob(filepath.Join(opts.Dir, "*.index"))
	require.NotEmpty(t, runs)
	for _, run := range runs {
		require.NoError(t, os.Remove(run))
	}
	opts.ReadOnly, opts.Salvage = true, true
	s.open(opts, defaultLimits())
	_, err := chunktest.Walk(t.Context(), s.Store, s.root)
	require.NoError(t, err)
}
