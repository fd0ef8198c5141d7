package vcs

import (
	"errors"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/sql/table"
	"github.com/relaychain/relaychain/internal/sql/table/merge"
)

func TestASecondWalkReadsOnlyTheNewCommits(t *testing.T) {
	const commits = 500
	ctx, chunks := t.Context(), dolttest.NewMemory()
	m := merging{chunks: chunks, store: table.Store{Cache: table.NewCache(1 << 20), Chunks: chunks}, walks: new([]*walk)}
	base, err := commit.Initial(ctx, chunks, 0, commit.Meta{})
	require.NoError(t, err)
	head := base
	readsAfter := func(more int) int {
		for i := range more {
			head, err = commit.Write(ctx, chunks, nil, base.Root, commit.Meta{Message: strconv.Itoa(i)}, head)
			require.NoError(t, err)
		}
		chunks.Calls()
		_, err = m.tracesSince(ctx, base, head)
		require.NoError(t, err)
		reads, _ := chunks.Calls()
		return reads
	}
	require.GreaterOrEqual(t, readsAfter(commits), commits)
	require.Less(t, readsAfter(2), commits/10)
}

func TestTheWalksOfManyRevertsReadEachCommitAboutOnce(t *testing.T) {
	const commits = 300
	newestFirst := make([]int, commits)
	for i := range newestFirst {
		newestFirst[i] = commits - 1 - i
	}
	for _, order := range [][]int{newestFirst, slices.Sorted(slices.Values(newestFirst)), rand.New(rand.NewPCG(1, 1)).Perm(commits)} {
		ctx, chunks := t.Context(), dolttest.NewMemory()
		m := merging{chunks: chunks, store: table.Store{Cache: table.NewCache(8 << 20), Chunks: chunks}, walks: new([]*walk)}
		head, err := commit.Initial(ctx, chunks, 0, commit.Meta{})
		require.NoError(t, err)
		// Only one commit leaves a trace, by its message.
		const marked = commits / 2
		history := []*commit.Commit{head}
		for i := range commits {
			meta := commit.Meta{Message: strconv.Itoa(i)}
			if i == marked {
				meta = notes{origins: []merge.Origin{{Table: "t"}}}.onto(meta)
			}
			head, err = commit.Write(ctx, chunks, m.store.Cache.Nodes(), head.Root, meta, head)
			require.NoError(t, err)
			history = append(history, head)
		}
		chunks.Calls()
		for _, i := range order {
			branches, err := m.branches(ctx, history[i+1], head, history[i])
			require.NoError(t, err)
			require.Equal(t, i >= marked, branches.ByUs.IsEmpty(), i)
			head, err = commit.Write(ctx, chunks, m.store.Cache.Nodes(), head.Root, commit.Meta{}, head)
			require.NoError(t, err)
		}
		reads, _ := chunks.Calls()
		require.Less(t, reads, 20*commits)
	}
}

func TestAMergeReadsFewChunksHoweverOldItsBranchIs(t *testing.T) {
	const commits = 20000
	ctx, chunks := sql.NewContext(t.Context()), dolttest.NewMemory()
	afresh := func() merging {
		writable := func() (chunk.ReadWriter, error) { return chunks, nil }
		store := table.Store{Cache: table.NewCache(8 << 20), Chunks: chunks, Writable: writable}
		return merging{chunks: chunks, store: store, walks: new([]*walk)}
	}
	m := afresh()
	main, err := commit.Initial(ctx, chunks, 0, commit.Meta{})
	require.NoError(t, err)
	old, err := m.commit(ctx, main.Root, commit.Meta{Message: "old"}, main)
	require.NoError(t, err)
	for i := range commits {
		var n notes
		if i == commits/2 {
			n.origins = []merge.Origin{{Table: "t"}}
		}
		main, err = m.commitWith(ctx, n, main.Root, commit.Meta{}, main)
		require.NoError(t, err)
	}
	m = afresh()
	chunks.Calls()
	merged, err := m.mergeRoots(ctx, main, old, merge.Choices{})
	require.NoError(t, err)
	_, err = m.commit(ctx, merged.Root, commit.Meta{}, main, old)
	require.NoError(t, err)
	traces, err := m.tracesSince(ctx, old, main)
	require.NoError(t, err)
	require.False(t, traces.IsEmpty())
	reads, _ := chunks.Calls()
	require.Less(t, reads, 50)
}

func TestAMergeAfterManyCrosswiseOnesReadsOnlyTheLatestRounds(t *testing.T) {
	ctx, chunks, shared := sql.NewContext(t.Context()), dolttest.NewMemory(), newJoinCache()
	first, err := commit.Initial(ctx, chunks, 0, commit.Meta{})
	require.NoError(t, err)
	a, b := first, first
	var reads []int
	for round := range 100 {
		m := merging{store: table.Store{Cache: table.NewCache(1 << 20), Chunks: chunks}, walks: new([]*walk), joins: joins{shared: shared}}
		m = m.writingTo(chunks)
		chunks.Calls()
		_, err := m.mergeRoots(ctx, a, b, merge.Choices{})
		require.NoError(t, err)
		count, _ := chunks.Calls()
		reads = append(reads, count)
		ours, ourErr := m.commit(ctx, first.Root, commit.Meta{Message: "a" + strconv.Itoa(round)}, slices.Compact([]*commit.Commit{a, b})...)
		theirs, theirErr := m.commit(ctx, first.Root, commit.Meta{Message: "b" + strconv.Itoa(round)}, slices.Compact([]*commit.Commit{b, a})...)
		require.NoError(t, errors.Join(ourErr, theirErr))
		a, b = ours, theirs
	}
	require.Less(t, reads[99], 2*reads[9])
}
