package store

import (
	"errors"
	"flag"
	"fmt"
	"maps"
	"math/rand/v2"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

var modelSeeds = flag.Uint64("seeds", 60, "how many seeds TestAgainstModel runs")

// TestAgainstModel drives a store at random, on a disk that fails writes and loses power between any two operations.
func TestAgainstModel(t *testing.T) {
	for seed := range *modelSeeds {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			for range 250 {
				m.step()
			}
			m.finish()
		})
	}
}

// TestScatteredEditsAgainstModel is TestAgainstModel for a store in which most chunks are deltas.
func TestScatteredEditsAgainstModel(t *testing.T) {
	for seed := range *modelSeeds / 3 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			m := newModel(t, seed)
			m.scatters = true
			for range 250 {
				m.step()
			}
			m.finish()
		})
	}
}

type model struct {
	*fixture
	random *rand.Rand
	disk   *vfs.MemFS
	// roots are all commits so far, so that dead ones come back.
	roots  []chunk.Addr
	leases map[*Lease]chunk.Addr
	views  []*View
	// gaps lets the store show refs before their chunks. filling is the fill that is under way.
	gaps    bool
	filling *filling
	// scatters adds commits that edit every leaf.
	scatters bool
	// showsFirst makes most entries come with bundles, which the store opens in the background.
	showsFirst bool
	// keptScripts counts the entries that came with their leaves named.
	keptScripts int
	// erases makes every pass that runs whole an erasure.
	erases bool

	// intercepting is held for each operation, as an admission writes two files at once.
	intercepting sync.Mutex
	// In faultIn operations the disk fails for failFor of them, or, if that is 0, the node crashes.
	faultIn, failFor int
	crashed          *vfs.MemFS
	promised         reflog.Position
}

func newModel(t *testing.T, seed uint64) *model {
	m := &model{fixture: &fixture{t: t, origin: newOrigin(seed)}, random: rand.New(rand.NewPCG(seed, 1))}
	m.roots = []chunk.Addr{m.origin.Tree(smallTree).Root}
	m.gaps = seed%3 > 0
	m.origin.mayLack = m.gaps
	m.start(vfs.NewCrashableMem(), seed%2 == 0)
	return m
}

func (m *model) start(disk *vfs.MemFS, keepHistory bool) {
	m.Store, m.disk, m.crashed, m.leases, m.views = nil, disk, nil, map[*Lease]chunk.Addr{}, nil
	m.filling = nil
	// A start can crash too.
	m.faultIn, m.failFor = m.random.IntN(60), 0
	opts := testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(m.intercept)))
	opts.KeepHistory = keepHistory
	if m.showsFirst {
		opts.Format, opts.Repair, opts.RecentBytes = dawdlingFormat{}, m.origin.repair, 64<<10
	}
	m.open(opts, tinyLimits())
}

func (m *model) intercept(op errorfs.Op) error {
	if op.Kind.ReadOrWrite() == errorfs.OpIsRead || op.Kind == errorfs.OpFileClose {
		return nil
	}
	if m.showsFirst && op.Kind == errorfs.OpRemove {
		return nil // the opener may be the last to let go of a file, and runs beside the model
	}
	m.intercepting.Lock()
	defer m.intercepting.Unlock()
	switch {
	case m.faultIn > 1:
		m.faultIn--
	case m.faultIn == 1 && m.failFor > 0:
		m.failFor--
		if m.failFor == 0 {
			m.faultIn = m.random.IntN(2) * m.random.IntN(20)
		}
		return syscall.ENOSPC
	case m.faultIn == 1:
		m.crash()
	}
	return nil
}

// crash keeps the disk as a power loss or a kill would leave it. The store runs on until the end of its call.
func (m *model) crash() {
	m.faultIn = 0
	if m.Store != nil {
		m.promised = m.Durable().Position
	}
	if m.random.IntN(3) > 0 {
		m.crashed = m.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 25 * m.random.IntN(5), RNG: m.random})
		return
	}
	m.crashed = vfs.NewCrashableMem()
	_, err := vfs.Clone(m.disk, m.crashed, "/", "/", vfs.CloneSync)
	require.NoError(m.t, err)
}

// tolerate accepts the failures that were injected.
func (m *model) tolerate(err error) bool {
	if !errors.Is(err, syscall.ENOSPC) && (!m.showsFirst || !errors.Is(err, errUnmade)) {
		require.NoError(m.t, err)
	}
	return err == nil
}

func (m *model) step() {
	if m.gaps && !m.origin.namesLeaves && m.random.IntN(25) == 0 {
		m.keepAtRandom()
	}
	for m.gaps && m.random.IntN(5) < 2 {
		m.fillStep()
	}
	switch n := m.random.IntN(100); {
	case n < 50:
		m.applyNext()
	case n < 58:
		m.tolerate(m.Sync(m.t.Context()))
	case n < 70:
		m.collectAtRandom()
	case n < 75:
		m.toggleLease()
	case n < 79:
		m.toggleView()
	case n < 81:
		m.resync()
	case n < 86:
		m.backfill()
	case n < 96 && m.faultIn == 0:
		m.faultIn, m.failFor = 1+m.random.IntN(40), m.random.IntN(2)*(1+m.random.IntN(8))
	default:
		m.check()
	}
	for m.crashed != nil {
		promised := m.promised
		m.start(m.crashed, m.opts.KeepHistory)
		require.GreaterOrEqual(m.t, m.Head().Position, promised)
		require.Equal(m.t, m.Head(), m.Durable())
		m.check()
	}
}

func (m *model) someRoot() chunk.Addr {
	root := m.roots[m.random.IntN(len(m.roots))]
	if m.showsFirst && m.random.IntN(2) == 0 {
		root = m.roots[len(m.roots)-1] // which may still be opening
	}
	commit := chunktest.Commit{Root: root}
	switch m.random.IntN(8) {
	case 0:
		commit = m.origin.Tree(smallTree)
	case 1, 2:
		commit = m.origin.Edit(root)
	case 3, 4, 5:
		commit = m.origin.Amend(root)
	case 6:
		if m.scatters {
			commit = m.origin.Scatter(root, []chunk.Addr{root}[:m.random.IntN(2)]...)
		}
	}
	maps.Copy(m.origin.replaces, commit.Replaces)
	m.roots = append(m.roots, commit.Root)
	return commit.Root
}

func (m *model) extendOrigin() {
	ref := reflog.Ref{Database: "db" + strconv.Itoa(m.random.IntN(2)), Name: "b" + strconv.Itoa(m.random.IntN(8))}
	if m.origin.namesLeaves {
		if ref.Name = "b1"; m.rewriteBranch(ref) {
			return
		}
	}
	target := m.someRoot()
	if was := m.origin.refs[ref]; was.Exists() && (was.Target == target || m.random.IntN(3) == 0) {
		target = chunk.Addr{}
	}
	m.origin.set(m.t, ref, target)
}

func positionNote(position reflog.Position) map[string][]byte {
	return map[string][]byte{"position": fmt.Append(nil, position)}
}

// applyNext brings only the chunks that the store says it misses, as a follower does.
func (m *model) applyNext() {
	if reflect.DeepEqual(m.Head(), m.origin.head()) {
		m.extendOrigin()
	}
	if m.showScripts() || m.showsFirst && m.showNext() {
		return
	}
	record := m.origin.records[m.Head().Position]
	batch := Batch{Record: record, Notes: positionNote(record.Entry.Position)}
	batch.MayLack = m.gaps && m.random.IntN(8) == 0
	if m.random.IntN(4) == 0 {
		defer m.admit(record.Entry.Targets()).Release()
	}
	for {
		err := m.Apply(m.t.Context(), batch)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok {
			m.tolerate(err)
			return
		}
		for _, addr := range missing.Addrs {
			c, base := m.chunk(addr), m.roots[m.random.IntN(len(m.roots))]
			if replaced, ok := m.origin.replaces[addr]; ok && m.random.IntN(4) > 0 {
				base = replaced
			}
			batch.Chunks, batch.Edits = append(batch.Chunks, c), append(batch.Edits, m.origin.edit(c, base))
		}
	}
}

func (m *model) chunk(addr chunk.Addr) chunk.Chunk {
	data, err := m.origin.Get(m.t.Context(), addr)
	require.NoError(m.t, err)
	return chunk.Chunk{Addr: addr, Data: data}
}

// admit stages parents first. It returns nil if the disk failed.
func (m *model) admit(roots []chunk.Addr) *Lease {
	stage := m.NewStage()
	defer stage.Close()
	for {
		lease, err := stage.Admit(m.t.Context(), roots)
		missing, ok := errors.AsType[*chunk.MissingError](err)
		if !ok {
			m.tolerate(err)
			return lease
		}
		for _, addr := range missing.Addrs {
			if !m.tolerate(stage.PutChunk(m.t.Context(), m.chunk(addr))) {
				return nil
			}
		}
	}
}

func (m *model) toggleLease() {
	if len(m.leases) > 2 {
		for lease := range m.leases {
			lease.Release()
		}
		clear(m.leases)
		return
	}
	root := m.someRoot()
	if lease := m.admit([]chunk.Addr{root}); lease != nil {
		m.leases[lease] = root
	}
}

func (m *model) toggleView() {
	m.views = append(m.views, m.View())
	if len(m.views) > 2 {
		requireShows(m.t, m.views[0], m.origin)
		m.views[0].Release()
		m.views = m.views[1:]
	}
}

// collectAtRandom either runs a pass whole, or takes its steps one by one with writers in between.
func (m *model) collectAtRandom() {
	ctx := m.t.Context()
	head := int(m.Head().Position)
	floor := reflog.Position(max(0, head-m.random.IntN(12)))
	opts := CollectOptions{Floor: floor, Full: m.random.IntN(4) == 0, DryRun: m.random.IntN(10) == 0}
	if m.random.IntN(2) == 0 {
		opts.Full, opts.Erase = opts.Full || m.erases, m.erases
		_, err := m.Collect(ctx, opts)
		m.tolerate(err)
		return
	}
	p := &pass{store: m.Store, result: &Collected{Full: opts.Full, Floor: opts.Floor}}
	if m.random.IntN(2) == 0 {
		p.firstOf = func(saved *catalog) int { return m.random.IntN(saved.Old + 1) }
	}
	defer p.end()
	for _, phase := range p.phases() {
		if !m.tolerate(phase(ctx)) {
			return
		}
		for range m.random.IntN(4) {
			writers := []func(){m.applyNext, m.applyNext, m.toggleLease, m.backfill, m.toggleView}
			if m.gaps {
				writers = append(writers, m.fillStep, m.fillStep, m.fillStep, m.resyncWithAGap)
			}
			writers[m.random.IntN(len(writers))]()
		}
	}
}

func (m *model) resync() {
	if m.gaps && m.random.IntN(2) == 0 {
		m.resyncWithAGap()
		return
	}
	for range 1 + m.random.IntN(10) {
		m.extendOrigin()
	}
	if lease := m.admit(m.origin.refs.targets()); lease != nil {
		defer lease.Release()
		head := m.origin.head()
		m.tolerate(m.Replace(m.t.Context(), head, time.Time{}, m.origin.refs.all(), positionNote(head.Position), m.present))
	}
}

func (m *model) backfill() {
	oldest := int(m.Oldest())
	records := m.origin.records[max(0, oldest-m.random.IntN(6)):oldest]
	if m.gaps && m.random.IntN(3) == 0 {
		m.tolerate(m.Prepend(m.t.Context(), records, nil))
		return
	}
	var targets []chunk.Addr
	for _, r := range records {
		targets = append(append(targets, r.Entry.OldTargets()...), r.Entry.Targets()...)
	}
	if lease := m.admit(targets); lease != nil {
		defer lease.Release()
		m.tolerate(m.Prepend(m.t.Context(), records, m.present))
	}
}

func (m *model) resyncWithAGap() {
	for range 1 + m.random.IntN(4) {
		m.extendOrigin()
	}
	head := m.origin.head()
	m.tolerate(m.Replace(m.t.Context(), head, time.Time{}, m.origin.refs.all(), positionNote(head.Position), nil))
}

func (m *model) keepAtRandom() {
	selections := []reflog.Selection{
		{}, {}, {Partial: true},
		{Partial: true, Patterns: []reflog.Pattern{{Database: "db0", Name: "*"}}},
		{Partial: true, Patterns: []reflog.Pattern{{Database: "*", Name: "b1"}, {Database: "db1", Name: "*"}}},
	}
	m.tolerate(m.Keep(m.t.Context(), selections[m.random.IntN(len(selections))]))
}

// filling has a lease once the gap's targets have been admitted.
type filling struct {
	gap   Gap
	lease *Lease
}

// fillStep takes the next step of a fill: it lists the gap, admits its targets, or closes it.
func (m *model) fillStep() {
	switch f := m.filling; {
	case f == nil && m.HasGap():
		gap, err := m.Gap(reflog.Position(max(0, int(m.Head().Position)-m.random.IntN(20))))
		require.NoError(m.t, err)
		m.filling = &filling{gap: gap}
	case f != nil && f.lease == nil:
		f.lease = m.admit(f.gap.Targets)
	case f != nil:
		m.tolerate(m.CloseGap(f.gap))
		f.lease.Release()
		m.filling = nil
	}
}

func (m *model) check() {
	m.faultIn, m.failFor = 0, 0
	if m.showsFirst {
		m.checkWhileOpening()
	}
	m.requireSound()
	t, view := m.t, m.View()
	defer view.Release()
	head := view.Head().Position
	if head > 0 {
		require.Equal(t, positionNote(head)["position"], view.Note("position"))
	}
	require.Len(t, m.origin.refsAt(head), int(m.Stats().Refs))
	_, err := chunktest.Walk(t.Context(), view, slices.Collect(maps.Values(m.leases))...)
	require.NoError(t, err)

	for after := m.Oldest(); after < head; {
		hash, ok := m.HashAt(after)
		require.True(t, ok)
		require.Equal(t, m.origin.heads[after].Hash, hash)
		records, err := m.Records(after, 1000)
		require.NoError(t, err)
		for _, r := range records {
			want := m.origin.records[after]
			after++
			if !m.opts.KeepHistory {
				want.Bundle = nil
			}
			require.Equal(t, want, r)
		}
	}

	position := view.OldestEvent()
	refs := m.origin.refsAt(position)
	for _, event := range gather(t, view.Events(position)) {
		require.Equal(t, position, event.After)
		refs.apply(event.Changes)
		position = event.Position
	}
	require.Equal(t, head, position)
	require.Equal(t, m.origin.refsAt(head), refs)
}

// finish checks that a full pass leaves exactly what the refs reach, and no stray file.
func (m *model) finish() {
	m.check()
	require.NoError(m.t, m.Keep(m.t.Context(), reflog.Selection{}))
	for steps := 0; m.filling != nil || m.HasGap(); steps++ {
		require.Less(m.t, steps, 6, "two fills must close any gap")
		m.fillStep()
	}
	m.check()
	for lease := range m.leases {
		lease.Release()
	}
	for _, view := range m.views {
		requireShows(m.t, view, m.origin)
		view.Release()
	}
	m.mustCollect(CollectOptions{Floor: m.Head().Position, Full: true, Erase: m.erases})
	m.leases = nil
	m.reopen()
	m.check()
	view := m.View()
	defer view.Release()
	stored, live := map[chunk.Addr]bool{}, map[uint32]int64{}
	for _, run := range view.state.saved.Index {
		for _, entry := range gather(m.t, run.All()) {
			stored[entry.Addr] = true
			live[entry.Pack] += int64(entry.Length)
		}
	}
	require.Len(m.t, stored, len(m.origin.closure(m.t, m.origin.refsAt(m.Head().Position).targets()...)))
	for _, p := range view.state.saved.Packs {
		require.GreaterOrEqual(m.t, p.Live, live[p.File.ID])
	}
	names, err := m.dir.List()
	require.NoError(m.t, err)
	require.Len(m.t, names, len(view.state.held.files))
}
