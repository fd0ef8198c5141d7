package vcs

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/dolt/format/commit"
	"github.com/relaychain/relaychain/internal/sql/table"
)

// To search the rest of this message at each level would outlast the whole suite.
func TestAMessageOfAMillionRevertsIsRead(t *testing.T) {
	ctx, chunks := t.Context(), dolttest.NewMemory()
	m := merging{chunks: chunks, store: table.Store{Cache: table.NewCache(1 << 20), Chunks: chunks}, walks: new([]*walk)}
	first, err := commit.Initial(ctx, chunks, 0, commit.Meta{})
	require.NoError(t, err)
	meta := commit.Meta{Message: strings.Repeat(`Revert "`, 1_000_000)}
	pushed, err := commit.Write(ctx, chunks, nil, first.Root, meta, first)
	require.NoError(t, err)
	own, err := m.commit(ctx, first.Root, meta, first)
	require.NoError(t, err)
	for c, mayRevert := range map[*commit.Commit]bool{own: false, pushed: true} {
		told, err := m.accountOf(ctx, c, []*commit.Commit{first})
		require.NoError(t, err)
		require.Equal(t, mayRevert, told.mayRevert)
		require.Zero(t, told.revert)
	}
}
