package commit_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/dolt/format/serial"
	"github.com/relaychain/relaychain/internal/dolt/format/tree"
	"github.com/relaychain/relaychain/internal/model/chunk"
)

func TestWritesDoltsHistoryAgain(t *testing.T) {
	ctx, sample, out := t.Context(), dolttest.Sample(t), dolttest.NewMemory()
	refs, err := sample.Refs(ctx)
	require.NoError(t, err)
	head, err := commit.Peel(ctx, sample, refs["refs/heads/main"])
	require.NoError(t, err)
	var history []*commit.Commit
	for c, err := range commit.Log(ctx, sample, head) {
		require.NoError(t, err)
		history = append([]*commit.Commit{c}, history...)
	}
	require.Len(t, history, 5)
	tagged, err := commit.Peel(ctx, sample, refs["refs/tags/v1"])
	require.NoError(t, err)
	require.Equal(t, history[1], tagged)

	written := make(map[chunk.Addr]*commit.Commit)
	for _, c := range history {
		meta := commit.Meta{Author: c.Author, Committer: c.Committer, Message: c.Message}
		var parents []*commit.Commit
		for _, parent := range c.Parents {
			parents = append(parents, written[parent])
		}
		if len(parents) == 0 {
			written[c.Addr], err = commit.Initial(ctx, out, serial.DefaultCollation, meta)
		} else {
			written[c.Addr], err = commit.Write(ctx, out, nil, c.Root, meta, parents...)
		}
		require.NoError(t, err)
		require.Equal(t, c, written[c.Addr])
	}
}

func TestAncestryAgreesWithAModel(t *testing.T) {
	ctx, random, store := t.Context(), rand.New(rand.NewPCG(1, 2)), dolttest.NewMemory()
	source := tree.Source{Chunks: store}
	var commits []*commit.Commit
	reach := make(map[chunk.Addr]map[chunk.Addr]uint64) // heights of each commit and its ancestors
	for i := range 500 {
		var parents []chunk.Addr
		reached := make(map[chunk.Addr]uint64)
		for n := 1 + random.IntN(4)/3; n > 0 && i > 2; n-- {
			parent := commits[max(i-1-random.IntN(6), 0)].Addr
			parents = append(parents, parent)
			maps.Copy(reached, reach[parent])
		}
		c, err := commit.Load(ctx, store, dolttest.Commit(t, store, fmt.Sprint(i), parents...))
		require.NoError(t, err)
		reached[c.Addr], reach[c.Addr], commits = c.Height, reached, append(commits, c)
	}
	for round := range 300 {
		a, b := commits[random.IntN(2+round*3/2)], commits[random.IntN(2+round*3/2)]
		descends, err := commit.IsAncestor(ctx, source, a, b)
		require.NoError(t, err)
		require.Equal(t, reach[b.Addr][a.Addr] != 0, descends)

		var highest uint64
		for addr := range reach[a.Addr] {
			highest = max(highest, reach[b.Addr][addr])
		}
		base, err := commit.MergeBase(ctx, source, a, b)
		if highest == 0 {
			require.ErrorIs(t, err, commit.ErrUnrelated)
		} else {
			require.NoError(t, err)
			require.Equal(t, [2]uint64{highest, highest}, [2]uint64{reach[a.Addr][base.Addr], reach[b.Addr][base.Addr]})
		}

		logged, previous := make(map[chunk.Addr]uint64), a.Height
		for c, err := range commit.Log(ctx, store, a) {
			require.NoError(t, err)
			require.True(t, c.Height <= previous && logged[c.Addr] == 0)
			logged[c.Addr], previous = c.Height, c.Height
		}
		require.Equal(t, reach[a.Addr], logged)
	}
}
