package undo

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestAnAncestryKnowsWhatItsHeadsReachWithoutAskingEachOfThemEveryTime(t *testing.T) {
	const branches = 300
	chunks, random := dolttest.NewMemory(), rand.New(rand.NewPCG(1, 2))
	var all, trunk, heads []*commit.Commit
	reached := map[chunk.Addr]bool{}
	add := func(isReached bool, parents ...chunk.Addr) *commit.Commit {
		c, err := commit.Load(t.Context(), chunks, dolttest.Commit(t, chunks, fmt.Sprint(len(all)), parents...))
		require.NoError(t, err)
		all, reached[c.Addr] = append(all, c), isReached
		return c
	}
	for trunk = append(trunk, add(true)); len(trunk) < 50; {
		trunk = append(trunk, add(true, trunk[len(trunk)-1].Addr))
	}
	for range branches {
		first := add(true, trunk[random.IntN(len(trunk))].Addr)
		heads = append(heads, add(true, first.Addr, trunk[random.IntN(len(trunk))].Addr))
		add(false, first.Addr)
	}
	random.Shuffle(len(all), func(i, j int) { all[i], all[j] = all[j], all[i] })
	old, asked := newAncestry(append(heads, trunk[len(trunk)-1])), 0
	for _, c := range all {
		has, err := old.has(t.Context(), tree.Source{Chunks: chunks}, c)
		require.NoError(t, err)
		require.Equal(t, reached[c.Addr], has)
		asked += len(old.edge)
	}
	require.Less(t, asked, len(all)*branches/10)
}
