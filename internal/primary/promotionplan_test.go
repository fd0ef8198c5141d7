package primary

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestAPlanEndsTheRaftLogAtItsLastEntryAndNotAtTheLastApplied(t *testing.T) {
	t.Parallel()
	leader, _, _ := inDoubt(t)
	require.Greater(t, leader.plan().Log.Last.Index, leader.standing().Applied.Index)
}
