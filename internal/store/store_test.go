package store

import (
	"bytes"
	"context"
	"fmt"
	"os"
	"path/filepath"
	"reflect"
	"sync/atomic"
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

const patience = time.Minute

func diskOptions(t testing.TB) Options {
	opts := testOptions(nil)
	opts.Dir = t.TempDir()
	return opts
}

func TestOpenRefusesByName(t *testing.T) {
	opts := diskOptions(t)
	s, err := Open(opts)
	require.NoError(t, err)
	_, err = Open(opts)
	require.ErrorContains(t, err, "is locked")
	require.NoError(t, s.Close())

	other := opts
	other.Cluster = "other"
	_, err = Open(other)
	require.ErrorContains(t, err, `cluster "test", not "other"`)

	path := filepath.Join(opts.Dir, manifestName)
	manifest, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, bytes.Replace(manifest, []byte("store 1"), []byte("store 7"), 1), 0o600))
	_, err = Open(opts)
	require.ErrorIs(t, err, ErrCorrupt, "only the digit differs")
	require.NoError(t, os.WriteFile(path, []byte("relaychain store 7\nwhatever that has\n"), 0o600))
	_, err = Open(opts)
	require.ErrorContains(t, err, "format version 7")
	require.NotErrorIs(t, err, ErrCorrupt)
}

func TestDataFilesWithoutAManifestAreDamage(t *testing.T) {
	f := newFixture(t, diskOptions(t), tinyLimits())
	f.push("a", f.origin.Tree(smallTree))
	require.NoError(t, f.Close())
	require.NoError(t, os.Remove(filepath.Join(f.opts.Dir, manifestName)))
	require.True(t, Exists(f.opts.Dir))
	_, err := Open(f.opts)
	require.ErrorIs(t, err, ErrCorrupt)
}

func TestRefusedApplyChangesNothing(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	ctx, commit := t.Context(), f.origin.Tree(smallTree)
	record, changed := f.origin.set(t, branch("a"), commit.Root), f.Changed()
	notes := map[string][]byte{"n": {1}}

	incomplete := Batch{Record: record, Chunks: commit.Chunks[1:], Notes: notes}
	requireMissing(t, f.Apply(ctx, incomplete), commit.Chunks[0].Addr)
	requireMissing(t, f.Apply(ctx, Batch{Record: record}), commit.Root)
	malformed := Batch{Chunks: []chunk.Chunk{{Addr: chunk.Addr{1}, Data: []byte{9}}}}
	require.ErrorContains(t, f.Apply(ctx, malformed), "malformed")
	require.Equal(t, Stats{}, f.Stats())
	require.Nil(t, f.Note("n"))

	require.NoError(t, f.Apply(ctx, Batch{Notes: notes}))
	require.False(t, isClosed(changed))
	require.NoError(t, f.Apply(ctx, Batch{Record: record, Chunks: commit.Chunks}))
	require.True(t, isClosed(changed))
	require.ErrorIs(t, f.Apply(ctx, Batch{Record: record}), reflog.ErrNotNext)
}

func isClosed(c <-chan struct{}) bool {
	select {
	case <-c:
		return true
	default:
		return false
	}
}

func TestBaseVouchesOnlyForWhatItHasAndIfPresent(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), defaultLimits())
	a, b, absent := chunktest.New([]byte("a")), chunktest.New([]byte("b")), chunktest.New([]byte("absent"))
	base := chunktest.New(nil, a.Addr, b.Addr)
	require.NoError(t, f.Apply(t.Context(), Batch{Chunks: []chunk.Chunk{base, a, b}}))

	edit := chunktest.New(nil, a.Addr, absent.Addr, b.Addr)
	twin := chunktest.New([]byte("twin"), a.Addr, absent.Addr, b.Addr)
	addsAChild := Batch{Chunks: []chunk.Chunk{edit}, Edits: []chunk.Edit{editOf(base, edit)}}
	requireMissing(t, f.Apply(t.Context(), addsAChild), absent.Addr)
	circular := Batch{Chunks: []chunk.Chunk{edit, twin}, Edits: []chunk.Edit{editOf(twin, edit), editOf(edit, twin)}}
	requireMissing(t, f.Apply(t.Context(), circular), absent.Addr)
}

func TestRefsAndDatabases(t *testing.T) {
	f := newFixture(t, testOptions(vfs.NewMem()), tinyLimits())
	root := f.push("keep", f.origin.Tree(smallTree))
	set := func(database, name string, target chunk.Addr) {
		record := f.origin.set(t, reflog.Ref{Database: database, Name: name}, target)
		require.NoError(t, f.Apply(t.Context(), Batch{Record: record}))
	}
	for _, database := range []string{"a", "a!", "ab", "gone"} {
		for i := range 120 {
			set(database, fmt.Sprintf("heads/%03d", i), root)
		}
	}
	for i := range 120 {
		set("gone", fmt.Sprintf("heads/%03d", i), chunk.Addr{})
	}
	set("a", "heads/101", chunk.Addr{})
	view := f.View()
	databases, err := view.Databases()
	require.NoError(t, err)
	require.Equal(t, []string{"a", "a!", "ab", "db"}, databases)
	require.Len(t, gather(t, view.Refs("a", "heads/10")), 9)
	require.Empty(t, gather(t, view.Refs("gone", "")))
	f.requireSound()

	view.Release()
	view.Release()
	_, err = view.Ref(branch("keep"))
	require.ErrorIs(t, err, ErrClosed)
}

func TestRecordsFromAnyPosition(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory = true
	f := newFixture(t, opts, defaultLimits())
	root := f.push("main", f.origin.Tree(smallTree))
	for i := range 2000 {
		f.push(fmt.Sprint(i), chunktest.Commit{Root: root})
		if i%100 == 0 {
			require.NoError(t, f.Apply(t.Context(), Batch{Notes: positionNote(1)}))
			require.NoError(t, f.Sync(t.Context()))
		}
	}
	f.mustCollect(CollectOptions{Floor: 7})
	f.reopen()
	for after := 2000; after >= 7; after -= 13 {
		records, err := f.Records(reflog.Position(after), 1)
		require.NoError(t, err)
		require.Equal(t, f.origin.records[after:after+1], records)
	}
	records, err := f.Records(f.Head().Position, 1)
	require.NoError(t, err)
	require.Empty(t, records)
	_, err = f.Records(6, 1)
	require.Equal(t, &reflog.PrunedError{After: 6, Oldest: 7}, err)
}

// present is an Obtain that fetches nothing.
func (f *fixture) present(ctx context.Context, targets []chunk.Addr) (*Lease, error) {
	stage := f.NewStage()
	defer stage.Close()
	return stage.Admit(ctx, targets)
}

func TestReplaceAndPrependRefuse(t *testing.T) {
	opts := testOptions(vfs.NewMem())
	opts.KeepHistory = true
	f := newFixture(t, opts, tinyLimits())
	ctx, o := t.Context(), f.origin
	f.push("a", o.Tree(smallTree))
	skipped, last := o.Tree(smallTree), o.Tree(smallTree)
	o.set(t, branch("b"), skipped.Root)
	o.set(t, branch("b"), last.Root)
	o.set(t, branch("a"), chunk.Addr{})

	requireMissing(t, f.Replace(ctx, o.head(), time.Time{}, o.refs.all(), nil, f.present), last.Root)
	require.NoError(t, f.Apply(ctx, Batch{Chunks: last.Chunks}))
	require.ErrorIs(t, f.Replace(ctx, o.head(), time.Time{}, o.refsAt(1).all(), nil, f.present), reflog.ErrMismatch)
	require.NoError(t, f.Replace(ctx, o.head(), time.Time{}, o.refs.all(), nil, f.present))
	require.ErrorIs(t, f.Replace(ctx, o.heads[1], time.Time{}, o.refsAt(1).all(), nil, f.present), reflog.ErrNotNext)

	view := f.View()
	defer view.Release()
	events := gather(t, view.Events(1))
	require.Len(t, events, 1)
	require.True(t, events[0].Resync)
	require.Equal(t, reflog.Delete, events[0].Changes[0].Kind)
	require.Equal(t, reflog.Create, events[0].Changes[1].Kind)
	for _, err := range view.Events(2) {
		require.Equal(t, &reflog.PrunedError{After: 2, Oldest: 4}, err)
	}

	requireMissing(t, f.Prepend(ctx, o.records[2:], f.present), skipped.Root)
	require.ErrorIs(t, f.Prepend(ctx, o.records[:1], f.present), reflog.ErrNotNext)
	require.NoError(t, f.Prepend(ctx, o.records[3:], f.present))
	require.EqualValues(t, 3, f.Oldest())
	f.requireSound()
}

// faultyDisk fails the operations that fails accepts.
func faultyDisk(fs vfs.FS, fails func(errorfs.Op) bool, err error) vfs.FS {
	return errorfs.Wrap(fs, errorfs.InjectorFunc(func(op errorfs.Op) error {
		if fails(op) {
			return err
		}
		return nil
	}))
}

func TestFullDiskBlocksApplyAndRecoversByItself(t *testing.T) {
	var full atomic.Bool
	opts := testOptions(faultyDisk(vfs.NewMem(), func(op errorfs.Op) bool {
		return full.Load() && op.Kind == errorfs.OpFileWrite
	}, syscall.ENOSPC))
	opts.SyncInterval = time.Millisecond
	f := newFixture(t, opts, tinyLimits())
	full.Store(true)
	for f.state.Load().waitingBytes < f.limits.waitingBytes {
		f.push("a", f.origin.Tree(smallTree))
	}
	require.Eventually(t, func() bool { return f.Stats().Failure != nil }, patience, time.Millisecond)
	require.ErrorIs(t, f.Stats().Failure, syscall.ENOSPC)
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	require.ErrorIs(t, f.Apply(ctx, Batch{}), context.DeadlineExceeded)
	require.Zero(t, f.Durable().Position)
	f.requireSound()

	full.Store(false)
	hasRecovered := func() bool { return reflect.DeepEqual(f.Durable(), f.Head()) && f.Stats().Failure == nil }
	require.Eventually(t, hasRecovered, patience, time.Millisecond)
	f.push("a", f.origin.Tree(smallTree))
	f.reopen()
	f.requireSound()
}

func TestFileIsNotTouchedAfterItsSyncFailed(t *testing.T) {
	for _, extension := range []string{".pack", ".log"} {
		var armed bool
		var failed string
		f := newFixture(t, testOptions(faultyDisk(vfs.NewMem(), func(op errorfs.Op) bool {
			require.False(t, op.Path == failed && (op.Kind == errorfs.OpFileSyncData || op.Kind == errorfs.OpFileWrite))
			if armed && op.Kind == errorfs.OpFileSyncData && filepath.Ext(op.Path) == extension {
				armed, failed = false, op.Path
				return true
			}
			return false
		}, syscall.EIO)), defaultLimits())
		root := f.push("a", f.origin.Tree(smallTree))
		require.NoError(t, f.Sync(t.Context()))
		armed = true
		f.push("a", f.origin.Edit(root))
		require.ErrorIs(t, f.Sync(t.Context()), syscall.EIO)
		require.EqualValues(t, 1, f.Durable().Position)
		require.NoError(t, f.Sync(t.Context()))
		f.reopen()
		f.requireSound()
	}
}

func TestLivePathDoesNoIO(t *testing.T) {
	var operations int
	opts := testOptions(faultyDisk(vfs.NewMem(), func(errorfs.Op) bool { operations++; return false }, nil))
	f := newFixture(t, opts, defaultLimits())
	root := f.push("a", f.origin.Tree(smallTree))
	f.mustCollect(CollectOptions{})
	operations = 0

	f.mustCollect(CollectOptions{})
	edit := f.origin.Edit(root)
	lease, err := stageOf(t, f.Store, edit.Chunks).Admit(t.Context(), []chunk.Addr{edit.Root})
	require.NoError(t, err)
	f.push("a", f.origin.Edit(edit.Root))
	lease.Release()
	_, err = f.Records(1, 1<<20)
	require.NoError(t, err)
	require.Zero(t, operations)
}

func TestViewOutlivesClose(t *testing.T) {
	f := newFixture(t, diskOptions(t), tinyLimits())
	f.push("a", f.origin.Tree(smallTree))
	f.reopen()
	view := f.View()
	require.NoError(t, f.Close())
	require.ErrorIs(t, f.Apply(t.Context(), Batch{}), ErrClosed)
	_, err := f.View().Has(chunk.Addr{})
	require.ErrorIs(t, err, ErrClosed)
	requireShows(t, view, f.origin)
	view.Release()
	f.reopen()
	f.requireSound()
}

func TestAReadOnlyStoreClosesWithoutSavingWhatItReplayed(t *testing.T) {
	memory := vfs.NewCrashableMem()
	f := newFixture(t, testOptions(memory), defaultLimits())
	for _, name := range []string{"a", "b"} {
		f.push(name, f.origin.Tree(smallTree))
		require.NoError(t, f.Sync(t.Context()))
	}
	opts := testOptions(memory.CrashClone(vfs.CrashCloneCfg{}))
	opts.ReadOnly = true
	s, err := Open(opts)
	require.NoError(t, err)
	require.Equal(t, f.Head(), s.Head())
	require.False(t, s.state.Load().isCheckpointed())
	require.NoError(t, s.Close())
}
