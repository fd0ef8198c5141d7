package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// The log is empty, so no periodic entry shows a leader that its disk has stalled.
func TestABigCommitLandsWhileAnotherVotersDiskStalls(t *testing.T) {
	t.Parallel()
	for name, stalled := range map[string]int{"a follower's": 1, "the leader's": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				leader, others := r.roles()
				r.agree()
				resume := r.stall(append(others, leader)[stalled])
				imported := &branch{name: "import"}
				require.NoError(t, others[0].set(imported, r.graph.Tree(big)))
				resume()
				r.agree(imported)
			})
		})
	}
}

func TestABigCommitLandsWhileItsOwnVotersDiskStalls(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		_, others := r.roles()
		r.agree()
		resume := r.stall(others[0])
		failsafe := time.AfterFunc(patience, resume)
		imported := &branch{name: "import"}
		require.NoError(t, others[0].set(imported, r.graph.Tree(big)))
		require.True(t, failsafe.Stop(), "it has waited for the disk")
		resume()
		r.agree(imported)
	})
}
