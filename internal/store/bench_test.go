package store

import (
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

// atlas is a store with a wide tree and many branches, and a source of one-row edits to them.
type atlas struct {
	*fixture
	random   *rand.Rand
	root     chunk.Addr
	leaves   []chunk.Addr
	branches int
}

// newAtlas has trees of 22,500 leaves of 4 kB, under nodes of 150 children.
func newAtlas(t testing.TB, trees, branches int) *atlas {
	opts := diskOptions(t)
	opts.SyncInterval = time.Second
	a := &atlas{fixture: newFixture(t, opts, defaultLimits()), random: rand.New(rand.NewPCG(1, 1)), branches: branches}
	for i := range trees {
		commit := a.origin.Tree(chunktest.Shape{Depth: 2, Fanout: 150, LeafSize: 4000})
		stage := stageOf(t, a.Store, commit.Chunks)
		_, err := stage.Admit(t.Context(), []chunk.Addr{commit.Root})
		require.NoError(t, err)
		stage.Close()
		a.root = a.push(fmt.Sprint("tree", i), chunktest.Commit{Root: commit.Root})
		for _, c := range commit.Chunks {
			a.leaves = append(a.leaves, c.Addr)
		}
	}
	for i := range branches {
		a.push(a.name(i), chunktest.Commit{Root: a.root})
	}
	a.mustCollect(CollectOptions{})
	return a
}

func (a *atlas) name(i int) string { return fmt.Sprintf("refs/heads/editor-%d", i) }

// edit changes two leaves of a random branch: eight chunks, four of them with 150 children.
func (a *atlas) edit(hinted bool) (b Batch) {
	ref := branch(a.name(a.random.IntN(a.branches)))
	first := a.origin.Edit(a.origin.refs[ref].Target)
	second := a.origin.Edit(first.Root)
	for _, commit := range []chunktest.Commit{first, second} {
		for _, c := range commit.Chunks {
			base := chunk.Chunk{Addr: commit.Replaces[c.Addr]}
			base.Data, _ = a.origin.Get(a.t.Context(), base.Addr)
			b.Chunks = append(b.Chunks, c)
			if hinted {
				b.Edits = append(b.Edits, editOf(base, c))
			}
		}
	}
	b.Record = a.origin.set(a.t, ref, second.Root)
	return b
}

func (a *atlas) edits(count int, hinted bool) (batches []Batch) {
	for range count {
		batches = append(batches, a.edit(hinted))
	}
	return batches
}

func (a *atlas) applyAll(batches []Batch) {
	for _, batch := range batches {
		if err := a.Apply(a.t.Context(), batch); err != nil {
			a.t.Fatal(err)
		}
	}
	require.NoError(a.t, a.Sync(a.t.Context()))
}

func cpuTime(t testing.TB) time.Duration {
	var usage syscall.Rusage
	require.NoError(t, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// BenchmarkApply is a catch-up. Its CPU time includes the flushes, checkpoints and merges.
func BenchmarkApply(b *testing.B) {
	for _, hinted := range []bool{true, false} {
		b.Run(fmt.Sprint("bases=", hinted), func(b *testing.B) {
			a := newAtlas(b, 4, 40_000)
			batches := a.edits(b.N, hinted)
			b.ReportAllocs()
			b.ResetTimer()
			before := cpuTime(b)
			a.applyAll(batches)
			b.ReportMetric(float64(cpuTime(b)-before)/float64(b.N), "cpu-ns/op")
		})
	}
}

// BenchmarkShow is the part of Apply that a change waits for.
func BenchmarkShow(b *testing.B) {
	a := newAtlas(b, 4, 40_000)
	a.applyAll(a.edits(20_000, true))
	for _, hinted := range []bool{true, false} {
		b.Run(fmt.Sprint("bases=", hinted), func(b *testing.B) {
			batches := a.edits(b.N, hinted)
			b.ReportAllocs()
			b.ResetTimer()
			for i, batch := range batches {
				if err := a.Apply(b.Context(), batch); err != nil {
					b.Fatal(err)
				}
				if i%50 == 0 {
					b.StopTimer()
					require.NoError(b, a.Sync(b.Context()))
					b.StartTimer()
				}
			}
		})
	}
}

func BenchmarkRead(b *testing.B) {
	for _, branches := range []int{40_000, 1_000_000} {
		a := newAtlas(b, 4, branches)
		a.applyAll(a.edits(10_000, true))
		names := make([]reflog.Ref, 1<<16)
		for i := range names {
			names[i] = branch(a.name(a.random.IntN(branches)))
		}
		measure := func(name string, read func(view *View, i int) error) {
			b.Run(fmt.Sprintf("branches=%d/%s", branches, name), func(b *testing.B) {
				b.ReportAllocs()
				for i := 0; b.Loop(); i++ {
					view := a.View()
					if err := read(view, i); err != nil {
						b.Fatal(err)
					}
					view.Release()
				}
			})
		}
		measure("View", func(*View, int) error { return nil })
		measure("View+Ref", func(view *View, i int) error {
			_, err := view.Ref(names[i%len(names)])
			return err
		})
		measure("View+Get", func(view *View, _ int) error {
			_, err := view.Get(b.Context(), a.leaves[a.random.IntN(len(a.leaves))])
			return err
		})
	}
}

// BenchmarkFirstCopy stages leaves from eight goroutines, and admits them. Addresses are made up, as hashing is the
// caller's work.
func BenchmarkFirstCopy(b *testing.B) {
	f := newFixture(b, diskOptions(b), defaultLimits())
	leaf := f.origin.Tree(chunktest.Shape{LeafSize: 4096}).Chunks[0]
	packed, stage := chunk.Pack(leaf.Data), f.NewStage()
	defer stage.Close()
	const fanout = 150
	roots := make([]chunk.Addr, b.N/fanout+1)
	b.SetBytes(int64(len(leaf.Data)))
	b.ResetTimer()
	var next atomic.Int64
	var putters errgroup.Group
	for range 8 {
		putters.Go(func() (err error) {
			children := make([]chunk.Addr, fanout)
			for i := next.Add(1) - 1; i < int64(len(roots)) && err == nil; i = next.Add(1) - 1 {
				for j := range children {
					for word := 0; word < chunk.AddrSize; word += 4 {
						binary.LittleEndian.PutUint32(children[j][word:], rand.Uint32())
					}
					c := chunk.Chunk{Addr: children[j], Data: leaf.Data}
					if err := stage.PutPacked(b.Context(), c, packed); err != nil {
						return err
					}
				}
				roots[i], err = stage.Put(b.Context(), chunktest.New(nil, children...).Data)
			}
			return err
		})
	}
	require.NoError(b, putters.Wait())
	puts := b.Elapsed()
	_, err := stage.Admit(b.Context(), roots)
	require.NoError(b, err)
	b.ReportMetric(100*float64(b.Elapsed()-puts)/float64(b.Elapsed()), "admit-%")
}
