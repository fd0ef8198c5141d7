package store

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"syscall"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/store/index"
	"github.com/relaychain/relaychain/internal/store/pack"
)

const noteTips = "test.tips"

// grow makes a random history, of which some is stored whole and some is garbage, and returns all its commits.
func (f *fixture) grow(random *rand.Rand, commits int) (roots []chunk.Addr) {
	for i := range commits {
		var commit chunktest.Commit
		switch parent := max(0, i-1-random.IntN(4)); {
		case i == 0 || random.IntN(30) == 0:
			commit = f.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 8, LeafSize: 3000})
		case random.IntN(10) == 0:
			commit = f.origin.Amend(roots[parent])
		default:
			commit = f.origin.Edit(roots[parent])
		}
		if random.IntN(3) == 0 {
			commit.Replaces = nil
		}
		roots = append(roots, f.push(fmt.Sprint("b", i), commit))
	}
	return roots
}

// batches returns an export. Each batch is read back from an outline, as a sender's link would get it.
func (f *fixture) batches(wants, haves []chunk.Addr) (batches [][]byte) {
	view := f.View()
	defer view.Release()
	outline := view.NewOutline()
	defer outline.Close()
	var at int64
	require.NoError(f.t, view.Export(f.t.Context(), wants, haves, func(e *Excerpt) error {
		batch, err := e.Read(f.t.Context(), nil)
		if err != nil {
			return err
		}
		again := make([]byte, len(batch))
		err = errors.Join(outline.Append(batch, e), outline.Read(again, at))
		batches, at = append(batches, again), at+int64(len(batch))
		return err
	}))
	return batches
}

func (f *fixture) tips() (tips []chunk.Addr) {
	for tip := range slices.Chunk(f.Note(noteTips), chunk.AddrSize) {
		if f.has(chunk.Addr(tip)) {
			tips = append(tips, chunk.Addr(tip))
		}
	}
	return tips
}

// take gives batches to an intake, calling between after each. It counts the chunks that had to come by hash.
func (f *fixture) take(from *origin, batches [][]byte, between func()) (fetched int, _ *Lease, err error) {
	ctx, spool := f.t.Context(), f.NewSpool()
	defer spool.Close()
	in := f.NewIntake(IntakeOptions{
		Tips: f.tips(),
		Fetch: func(ctx context.Context, addrs []chunk.Addr, put func(chunk.Chunk, chunk.Packed) error) (err error) {
			for _, addr := range addrs {
				data, missing := from.Get(ctx, addr)
				fetched, err = fetched+1, errors.Join(err, missing, put(chunk.Chunk{Addr: addr, Data: data}, nil))
			}
			return err
		},
		Notes: func(_ int64, tips []chunk.Addr) map[string][]byte {
			var note []byte
			for _, tip := range tips {
				note = append(note, tip[:]...)
			}
			return map[string][]byte{noteTips: note}
		},
	})
	var at int64
	for i := 0; i < len(batches) && err == nil; i++ {
		end := at + int64(len(batches[i]))
		if err = spool.Append(batches[i], true); err == nil {
			err = in.Add(ctx, batches[i], end, spool, at, func() {})
		}
		at = end
		between()
	}
	lease, failure := in.Finish(ctx, err == nil)
	return fetched, lease, errors.Join(err, failure)
}

// requireClosed checks that every chunk in the index can be read, with everything under it.
func (f *fixture) requireClosed() {
	view := f.View()
	defer view.Release()
	var all []chunk.Addr
	for _, entry := range gather(f.t, index.Entries(view.state.saved.Index)) {
		all = append(all, entry.Addr)
	}
	_, err := chunktest.Walk(f.t.Context(), view, all...)
	require.NoError(f.t, err)
}

func (f *fixture) requireAll(roots []chunk.Addr) {
	for _, root := range roots {
		require.True(f.t, f.has(root))
	}
	f.requireClosed()
}

func some(random *rand.Rand, from []chunk.Addr, count int) (chosen []chunk.Addr) {
	for range count {
		chosen = append(chosen, from[random.IntN(len(from))])
	}
	return chosen
}

func newReceiver(t *testing.T, disk vfs.FS) *fixture {
	return newFixture(t, testOptions(disk), tinyLimits())
}

func TestAFirstCopyBringsWhatIsWantedAndNothingElse(t *testing.T) {
	for seed := range uint64(10) {
		random, from := rand.New(rand.NewPCG(seed, 0)), newReceiver(t, vfs.NewMem())
		wants, to := some(random, from.grow(random, 200), 1+random.IntN(20)), newReceiver(t, vfs.NewMem())
		batches := from.batches(wants, nil)
		fetched, _, err := to.take(from.origin, batches, to.requireClosed)
		require.NoError(t, err)
		require.Zero(t, fetched, "every prefix of the stream is whole")
		to.requireAll(wants)
		records := 0
		for _, batch := range batches {
			places, err := pack.ReadTable(batch)
			require.NoError(t, err)
			records += len(places)
		}
		require.Len(t, from.origin.closure(t, wants...), records)
	}
}

func TestLaterCopiesOutlastPassesAtTheReceiver(t *testing.T) {
	for seed := range uint64(15) {
		random, from := rand.New(rand.NewPCG(seed, 1)), newReceiver(t, vfs.NewMem())
		roots, to := from.grow(random, 150), newReceiver(t, vfs.NewMem())
		to.AskForRoom() // or no pass would run during a copy
		var haves []chunk.Addr
		for range 4 {
			wants := some(random, roots, 3)
			_, lease, err := to.take(from.origin, from.batches(wants, haves), func() {
				to.mustCollect(CollectOptions{Full: random.IntN(2) == 0, Hurry: true})
			})
			require.NoError(t, err, "seed %d", seed)
			to.mustCollect(CollectOptions{Full: true})
			to.requireAll(slices.DeleteFunc(wants, func(want chunk.Addr) bool {
				isWant := func(c chunk.Chunk) bool { return c.Addr == want }
				return slices.ContainsFunc(from.origin.closure(t, haves...), isWant)
			}))
			// Sometimes the receiver names haves that it no longer keeps.
			if haves = to.tips(); random.IntN(3) == 0 {
				lease.Release()
				require.NoError(t, to.Apply(t.Context(), Batch{Notes: map[string][]byte{noteTips: nil}}))
			}
		}
	}
}

func TestACopyGoesOnAfterAFaultAndAPowerLossAtAnyStep(t *testing.T) {
	random, from := rand.New(rand.NewPCG(0, 2)), newReceiver(t, vfs.NewMem())
	wants := from.grow(random, 120)[100:]
	all, resumed := len(from.batches(wants, nil)), 0
	for seed := range uint64(40) {
		random, disk := rand.New(rand.NewPCG(seed, 3)), vfs.NewCrashableMem()
		to := newReceiver(t, disk)
		require.NoError(t, to.Close())
		var mu sync.Mutex
		var crashed *vfs.MemFS
		step, faultAt, crashAt := 0, 20+random.IntN(120), 20+random.IntN(150)
		crash := func() {
			if crashed == nil {
				crashed = disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(3), RNG: random})
			}
		}
		to.open(testOptions(errorfs.Wrap(disk, errorfs.InjectorFunc(func(op errorfs.Op) error {
			mu.Lock()
			defer mu.Unlock()
			if op.Kind.ReadOrWrite() == errorfs.OpIsRead {
				return nil
			}
			if step++; step == crashAt {
				crash()
			}
			if step == faultAt {
				return syscall.ENOSPC
			}
			return nil
		}))), to.limits)
		if _, _, err := to.take(from.origin, from.batches(wants, nil), func() {}); !errors.Is(err, syscall.ENOSPC) {
			require.NoError(t, err, "seed %d", seed)
		}
		crash()
		_ = to.Close()
		to.open(testOptions(crashed), to.limits)
		to.requireClosed()

		rest := from.batches(wants, to.tips())
		if len(rest) < all {
			resumed++
		}
		_, _, err := to.take(from.origin, rest, func() {})
		require.NoError(t, err, "seed %d", seed)
		to.reopen()
		to.requireAll(wants)
	}
	require.Positive(t, resumed)
}

func TestABatchWithAFlippedBitAdmitsNothingWrong(t *testing.T) {
	random, from := rand.New(rand.NewPCG(0, 4)), newReceiver(t, vfs.NewMem())
	wants, refused := from.grow(random, 60)[55:], 0
	for range 40 {
		batches, to := from.batches(wants, nil), newReceiver(t, vfs.NewMem())
		spoilt := batches[random.IntN(len(batches))]
		spoilt[random.IntN(len(spoilt))] ^= 1 << random.IntN(8)
		if _, _, err := to.take(from.origin, batches, func() {}); err != nil {
			require.ErrorIs(t, err, ErrBadBatch)
			refused++
		}
		to.requireClosed()
	}
	require.Greater(t, refused, 30)
}

func TestAnExportRepairsADamagedRecord(t *testing.T) {
	disk := vfs.NewMem()
	from, to := newReceiver(t, disk), newReceiver(t, vfs.NewMem())
	tree := from.origin.Tree(copiedTree)
	from.push("b", tree)
	from.opts.Repair = from.origin.repair
	from.reopen()
	entry, _, err := from.state.Load().locate(tree.Chunks[0].Addr, index.Checked)
	require.NoError(t, err)
	name := "/node/" + from.state.Load().saved.pack(entry.Pack).File.String()
	file, err := disk.OpenReadWrite(name, vfs.WriteCategoryUnspecified)
	require.NoError(t, err)
	_, err = file.WriteAt([]byte("damage"), int64(entry.Offset)+10)
	require.NoError(t, errors.Join(err, file.Close()))

	fetched, _, err := to.take(from.origin, from.batches([]chunk.Addr{tree.Root}, nil), func() {})
	require.NoError(t, err)
	require.Zero(t, fetched)
	require.Positive(t, from.Stats().Repairs)
	to.requireAll([]chunk.Addr{tree.Root})
}

// A voter has no refs, and so no gap, until its copy is complete.
func TestNoPassStartsByItselfBetweenTwoPartsOfACopy(t *testing.T) {
	random, from, to := rand.New(rand.NewPCG(0, 5)), newReceiver(t, vfs.NewMem()), newReceiver(t, vfs.NewMem())
	wants := from.grow(random, 30)[25:]
	_, _, err := to.take(from.origin, from.batches(wants, nil), func() {})
	require.NoError(t, err)
	to.reopen()
	to.mustCollect(CollectOptions{Full: to.FullPassDue()})
	to.requireAll(wants)

	// The node has gone on without the copy.
	to.origin = newOrigin(2)
	to.push("b", to.origin.Tree(copiedTree))
	to.mustCollect(CollectOptions{})
	require.False(t, to.has(wants[0]))
}

func TestAFullPassRemovesHalfACopyOnlyFromAFullDisk(t *testing.T) {
	random, from, to := rand.New(rand.NewPCG(0, 5)), newReceiver(t, vfs.NewMem()), newReceiver(t, vfs.NewMem())
	wants := from.grow(random, 30)[25:]
	_, _, err := to.take(from.origin, from.batches(wants, nil), func() {})
	require.NoError(t, err)
	to.reopen()
	to.mustCollect(CollectOptions{Full: true})
	to.requireAll(wants)

	to.AskForRoom()
	to.mustCollect(CollectOptions{Full: true})
	require.False(t, to.has(wants[0]))
}
