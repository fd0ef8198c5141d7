package primary

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/replication/transfer"
)

func TestAVoterTakesNoSnapshotFromOneThatIsBehind(t *testing.T) {
	t.Parallel()
	leader, _ := newRig(t, 1, nil).roles()
	main := leader.create("main", small)
	view := leader.store.View()
	defer view.Release()
	offered := transfer.SnapshotHeader{Head: view.Head(), Notes: map[string][]byte{noteApplied: view.Note(noteApplied)}}
	theirs, err := parseApplied(view.Note(noteApplied), view.Head().Mark)
	require.NoError(t, err)
	index := theirs.checkpoint.Applied.Index
	require.NotZero(t, index)

	require.NoError(t, checkNotBehind(offered, leader.store, index))
	require.ErrorContains(t, checkNotBehind(offered, leader.store, index+1), "it has applied", "at the same position")
	leader.edit(main, 1)
	require.ErrorContains(t, checkNotBehind(offered, leader.store, index+1), "it has applied", "which is no fork")
	require.ErrorContains(t, checkNotBehind(offered, leader.store, index), "not in its history")
}
