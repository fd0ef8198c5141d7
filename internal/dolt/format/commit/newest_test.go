package commit_test

import (
	"context"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

// tangle makes lines that merge, with dates that mostly rise, a few landmarks, and a few commits of an earlier release.
func tangle(t *testing.T, seed uint64) (tree.Source, []*commit.Commit) {
	ctx, random, store := t.Context(), rand.New(rand.NewPCG(seed, 1)), dolttest.NewMemory()
	first, err := commit.Initial(ctx, store, 0, commit.Meta{})
	require.NoError(t, err)
	heads := slices.Repeat([]*commit.Commit{first}, 3)
	for i := range 400 {
		line, write, when := random.IntN(len(heads)), commit.WriteRoutine, i+random.IntN(5)
		parents := []*commit.Commit{heads[line]}
		if random.IntN(5) == 0 {
			parents = append(parents, heads[random.IntN(len(heads))])
		}
		switch random.IntN(40) {
		case 0:
			write = commit.Write
		case 1:
			when = random.IntN(1600) - 800
		}
		meta := commit.Meta{Message: strconv.Itoa(i), Author: serial.Signer{Time: time.UnixMilli(int64(when))}}
		made, err := write(ctx, store, nil, chunk.Addr{byte(1 + random.IntN(2))}, meta, parents...)
		if err == nil && random.IntN(150) == 0 {
			made.Latest = time.Time{}
			made.Addr, err = store.Put(ctx, made.Encode())
		}
		require.NoError(t, err)
		heads[line] = made
	}
	return tree.Source{Chunks: store}, heads
}

func TestTheNewestCommitsAreFoundWhereverTheyLie(t *testing.T) {
	var listed, yielded int
	for seed := range uint64(30) {
		source, heads := tangle(t, seed)
		var all []*commit.Commit
		for c, err := range commit.Log(t.Context(), source, heads[0]) {
			require.NoError(t, err)
			all = append(all, c)
		}
		slices.SortFunc(all, func(a, b *commit.Commit) int { return b.Committer.Time.Compare(a.Committer.Time) })
		for _, count := range []int{1, 4, 20} {
			found := addrsOf(t, commit.Newest(t.Context(), source, heads[:1], nil, count, func(time.Time) time.Duration { return 0 }))
			for _, c := range all {
				require.True(t, c.Committer.Time.Before(all[count-1].Committer.Time) || slices.Contains(found, c.Addr),
					"seed %d, the newest %d", seed, count)
			}
			listed, yielded = listed+len(all), yielded+len(found)
		}
	}
	require.Less(t, yielded, listed*3/4, "the walks leap")
}

func TestASieveWalksAsTheLogDoesAndFindsTheIdleCommits(t *testing.T) {
	for seed := range uint64(10) {
		source, heads := tangle(t, seed)
		sieve := commit.NewSieve(source, func(_ context.Context, _ tree.Source, root chunk.Addr) chunk.Addr { return root })
		var walked []chunk.Addr
		for c, err := range sieve.Log(t.Context(), heads[0]) {
			require.NoError(t, err)
			parents, err := commit.LoadParents(t.Context(), source, c)
			require.NoError(t, err)
			differs := slices.ContainsFunc(parents, func(parent *commit.Commit) bool { return parent.Root != c.Root })
			require.Equal(t, parents != nil && !differs, sieve.IsIdle(t.Context(), c))
			walked = append(walked, c.Addr)
		}
		require.Equal(t, addrsOf(t, commit.Log(t.Context(), source, heads[0])), walked)
	}
}
