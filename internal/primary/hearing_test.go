package primary

import (
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"
)

func TestMembersChangeOnlyOnceTheGroupHasHeardItsFollowers(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		for _, reboots := range []bool{false, true} {
			r := newRig(t, 1, nil)
			r.keepMilestones()
			n := r.nodes[0]
			n.create("main", small)
			r.await("a follower to join", func() bool {
				_, err := n.join("replica-1", 1, "")
				return err == nil
			})
			n.stop()
			if reboots {
				n.places.Memory.Remove()
			}
			n.start()
			r.await("it to lead", n.Leading)
			newcomer := Voter{Name: "newcomer", Address: "127.0.0.1:1"}
			if reboots {
				require.ErrorContains(t, n.AddVoter(t.Context(), newcomer), "voter vouch")
				require.Len(t, n.Voters(), 1)
				require.NoError(t, n.Vouch(t.Context()))
			}
			require.NoError(t, n.AddVoter(t.Context(), newcomer))
			require.True(t, n.seat.hasHeard())
		}
	})
}
