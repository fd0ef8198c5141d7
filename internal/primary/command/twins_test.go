package command

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// A Raft log that is replayed must give the entries that it gave when twins were allowed.
func TestOnlyAWriteOfTheFirstKindMayCreateTwins(t *testing.T) {
	data := (&Write{Proposal: &reflog.Proposal{Database: "db"}}).Encode()
	current, err := DecodeWrite(data)
	require.NoError(t, err)
	require.False(t, current.AllowTwins)

	const fencing = 1 + 8 + 3 // of a zero ticket, tenure and locks
	data = append(data[:latestAt], data[checkedAt+fencing:]...)
	data[0] = 1
	require.True(t, IsWrite(data))
	stored, err := DecodeWrite(data)
	require.NoError(t, err)
	require.True(t, stored.AllowTwins)
}
