package store

import (
	"context"
	"encoding/json"
	"iter"
	"log/slog"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/bundle"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/reflog/reflogtest"
)

var smallTree = chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 200}

// tinyLimits make a few dozen changes go through every path.
func tinyLimits() limits {
	return limits{
		flushBytes: 8 << 10, waitingBytes: 32 << 10, laneChunks: 1,
		checkpointChunks: 40, checkpointRefs: 8, checkpointBytes: 4 << 10,
		packBytes: 8 << 10, segmentBytes: 2 << 10,
		stageBytes: 2 << 10, stageEntries: 4,
		smallStore: 30, deltaBytes: 1, deadBytes: 1, openFiles: 12, sortedKeys: 50,
	}
}

// testOptions takes nil for the real filesystem.
func testOptions(fs vfs.FS) Options {
	opts := Options{Dir: "/node", Cluster: "test", Format: chunktest.Format{}, Logger: slog.New(slog.DiscardHandler)}
	if fs != nil {
		opts.FS = disktest.Over(fs)
	}
	return opts
}

// refMap is the plain model of a set of refs.
type refMap map[reflog.Ref]reflog.State

func (m refMap) Ref(ref reflog.Ref) (reflog.State, error) { return m[ref], nil }

func (m refMap) Refs(string, string) iter.Seq2[reflog.LiveRef, error] { return m.all() }

func (m refMap) Databases() ([]string, error) { return reflogtest.Refs(m).Databases() }

func (m refMap) sorted() (live []reflog.LiveRef) {
	for _, ref := range slices.SortedFunc(maps.Keys(m), reflog.Ref.Compare) {
		live = append(live, reflog.LiveRef{Ref: ref, State: m[ref]})
	}
	return live
}

func (m refMap) all() iter.Seq2[reflog.LiveRef, error] {
	return func(yield func(reflog.LiveRef, error) bool) {
		for _, ref := range m.sorted() {
			if !yield(ref, nil) {
				return
			}
		}
	}
}

func (m refMap) apply(changes []reflog.Change) {
	for _, c := range changes {
		m[c.Ref] = c.After()
		if c.Kind == reflog.Delete {
			delete(m, c.Ref)
		}
	}
}

func (m refMap) targets() (targets []chunk.Addr) {
	for _, ref := range m.sorted() {
		targets = append(targets, ref.Target)
	}
	return targets
}

// origin is a cluster's history, kept in the plainest way.
type origin struct {
	*chunktest.Graph
	refs    refMap
	heads   []reflog.Head
	records []Record
	// replaces has the chunk that each edited one was made from.
	replaces map[chunk.Addr]chunk.Addr
	// mayLack is set by a test that leaves gaps in its store. In any other, the store's word for a gap is not taken.
	mayLack bool
	// namesLeaves gives each move of a branch a real bundle, for which its entry vouches.
	namesLeaves bool
}

func newOrigin(seed uint64) *origin {
	return &origin{
		Graph: chunktest.NewGraph(seed), refs: refMap{}, heads: []reflog.Head{{}},
		replaces: map[chunk.Addr]chunk.Addr{},
	}
}

func (o *origin) head() reflog.Head { return o.heads[len(o.heads)-1] }

func branch(name string) reflog.Ref { return reflog.Ref{Database: "db", Name: name} }

// set makes the entry that points a ref at target, or deletes it.
func (o *origin) set(t testing.TB, ref reflog.Ref, target chunk.Addr) Record {
	data, _ := o.Get(context.Background(), target)
	forced := data == nil || !slices.Contains(chunktest.Format{}.Parents(data), o.refs[ref].Target)
	proposal := &reflog.Proposal{Database: ref.Database, Scope: reflog.AnyDatabase, Updates: []reflog.Update{
		{Name: ref.Name, Expect: o.refs[ref], Target: target, Force: forced},
	}}
	var named []byte
	if old := o.refs[ref].Target; o.namesLeaves && !old.IsZero() && !target.IsZero() {
		named = o.namedBundle(t, old, target)
		proposal.BundleSum = bundle.Sum(named)
	}
	entry, err := reflog.Next(o.head(), o.refs, proposal, time.Unix(1e9, 0))
	require.NoError(t, err)
	head, err := o.head().Extend(entry, o.refs)
	require.NoError(t, err)
	o.refs.apply(entry.Changes)
	record := Record{Entry: entry, Bundle: []byte("bundle of " + head.Hash.String())}
	if named != nil {
		record.Bundle = named
	}
	o.heads, o.records = append(o.heads, head), append(o.records, record)
	return record
}

func (o *origin) refsAt(position reflog.Position) refMap {
	refs := refMap{}
	for _, r := range o.records[:position] {
		refs.apply(r.Entry.Changes)
	}
	return refs
}

func (o *origin) closure(t testing.TB, roots ...chunk.Addr) []chunk.Chunk {
	chunks, err := chunktest.Walk(t.Context(), o, roots...)
	require.NoError(t, err)
	return chunks
}

// edit says how c is made from base, or nothing if there is no such chunk.
func (o *origin) edit(c chunk.Chunk, base chunk.Addr) chunk.Edit {
	data, err := o.Get(context.Background(), base)
	if err != nil {
		return chunk.Edit{}
	}
	return editOf(chunk.Chunk{Addr: base, Data: data}, c)
}

func editOf(base, c chunk.Chunk) chunk.Edit {
	edit, _ := chunk.NewEdit(chunktest.Format{}, base, c.Data, chunk.Diff(base.Data, c.Data)) // the zero Edit will do
	return edit
}

func (o *origin) repair(ctx context.Context, addr chunk.Addr) (chunk.Packed, error) {
	data, err := o.Get(ctx, addr)
	return chunk.Pack(data), err
}

// fixture is a store that follows an origin.
type fixture struct {
	*Store
	t      testing.TB
	origin *origin
}

func newFixture(t testing.TB, opts Options, limits limits) *fixture {
	f := &fixture{t: t, origin: newOrigin(1)}
	f.open(opts, limits)
	t.Cleanup(func() { _ = f.Close() })
	return f
}

func (f *fixture) open(opts Options, limits limits) {
	s, err := open(opts, limits)
	require.NoError(f.t, err)
	f.Store = s
}

func (f *fixture) reopen() {
	require.NoError(f.t, f.Close())
	f.open(f.opts, f.limits)
}

// push points a branch at a commit, and returns its root.
func (f *fixture) push(name string, commit chunktest.Commit) chunk.Addr {
	batch := Batch{Record: f.origin.set(f.t, branch(name), commit.Root), Chunks: commit.Chunks}
	for _, c := range commit.Chunks {
		batch.Edits = append(batch.Edits, f.origin.edit(c, commit.Replaces[c.Addr]))
	}
	require.NoError(f.t, f.Apply(f.t.Context(), batch))
	return commit.Root
}

func (f *fixture) drop(name string) { f.push(name, chunktest.Commit{}) }

func (f *fixture) mustCollect(opts CollectOptions) Collected {
	result, err := f.Collect(f.t.Context(), opts)
	require.NoError(f.t, err)
	return result
}

func (f *fixture) has(addr chunk.Addr) bool {
	view := f.View()
	defer view.Release()
	present, err := view.Has(addr)
	require.NoError(f.t, err)
	return present
}

// requireSound checks that the store shows a prefix of the origin's history, with all that belongs to it.
func (f *fixture) requireSound() {
	t, view := f.t, f.View()
	defer view.Release()
	requireShows(t, view, f.origin)
	verified, err := f.Verify(t.Context(), nil)
	require.NoError(t, err)
	require.Empty(t, verified.Problems)
	require.NoError(t, f.Stats().Damage)
}

func requireShows(t testing.TB, view *View, o *origin) {
	position := view.Head().Position
	require.Equal(t, o.heads[position], view.Head())
	want := o.refsAt(position)
	require.Equal(t, want.sorted(), gather(t, view.All()))
	for ref, state := range want {
		found, err := view.Ref(ref)
		require.NoError(t, err)
		require.Equal(t, state, found)
	}
	// A kept ref has all its data if the store has been whole since it was last set.
	var keeps reflog.Selection
	if note := view.Note(noteKeep); note != nil {
		require.NoError(t, json.Unmarshal(note, &keeps))
	}
	maps.DeleteFunc(want, func(ref reflog.Ref, _ reflog.State) bool { return !keeps.Has(ref) })
	for _, r := range o.records[min(view.state.wholeAt(), position):position] {
		delete(want, r.Entry.Changes[0].Ref)
	}
	if !o.mayLack {
		require.Len(t, want, len(o.refsAt(position)), "the store says that it lacks data")
	}
	_, err := chunktest.Walk(t.Context(), view, want.targets()...)
	require.NoError(t, err)
}

func gather[T any](t testing.TB, sequence iter.Seq2[T, error]) (items []T) {
	for item, err := range sequence {
		require.NoError(t, err)
		items = append(items, item)
	}
	return items
}

func stageOf(t testing.TB, s *Store, chunks []chunk.Chunk) *Stage {
	stage := s.NewStage()
	t.Cleanup(stage.Close)
	for _, c := range chunks {
		require.NoError(t, stage.PutPacked(t.Context(), c, chunk.Pack(c.Data)))
	}
	return stage
}

func requireMissing(t testing.TB, err error, addrs ...chunk.Addr) {
	var missing *chunk.MissingError
	require.ErrorAs(t, err, &missing)
	require.ElementsMatch(t, addrs, missing.Addrs)
}
