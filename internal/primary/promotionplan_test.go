package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestAPlanEndsTheRaftLogAtItsLastEntryAndNotAtTheLastApplied(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		leader, _, _ := inDoubt(t)
		require.Greater(t, leader.plan().Log.Last.Index, leader.seat.standing().Applied.Index)
	})
}

// A later term may have nothing but the empty entry of its leader.
func TestAPlanCountsRaftEntriesThatAreNoWrites(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		elected := n.seat.standing().Applied
		n.stop()
		require.False(t, n.plan().Log.Last.Before(elected))
	})
}
