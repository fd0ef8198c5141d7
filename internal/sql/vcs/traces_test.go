package vcs

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/table"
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
