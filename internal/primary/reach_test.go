package primary

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/repo"
)

func TestOnlyALeaderOfTheTermOrALaterOneAnswersARepeatableQuestion(t *testing.T) {
	r := newRig(t, 3, nil)
	for _, n := range r.nodes {
		sequencer{n.Group}.Serve(func(context.Context, repo.Question, repo.Stage) ([]byte, func()) {
			return []byte(n.name), nil
		})
	}
	r.await("the leader's answer by way of the third voter", func() bool {
		leader, others := r.roles()
		answer, err := passOnMethod.Call(t.Context(), others[0].credentials, others[1].voter.Address,
			repeatable{Term: leader.standing().Term})
		return err == nil && string(answer) == leader.name
	})
	leader, others := r.roles()
	_, err := sequencer{others[0].Group}.ReachLeader(t.Context(), leader.standing().Term+1000, nil)
	require.Error(t, err)
}
