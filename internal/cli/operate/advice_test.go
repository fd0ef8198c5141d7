package operate

import (
	"context"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// current shows every confirmed entry, up to position 13. A voter may have its last ones only in its Raft log.
type current struct {
	Candidate
	inDoubt bool
}

func (c current) Describe(context.Context, httpapi.PromoteRequest) (self Description, _ error) {
	self.Name, self.Head.Position, self.InDoubt = "current", 13, c.inDoubt
	return self, nil
}

func TestADeposedLeadersUncommittedWritesAreNoReasonToPromoteIt(t *testing.T) {
	objection := func(candidate current, deposed bool) error {
		voter := Survivor{Name: "voter", Position: 19, Whole: 11, role: status.Primary, head: reflog.Mark{Position: 11}}
		voter.lacks = func(context.Context, reflog.Mark) bool { return deposed }
		plan, err := PlanPromotion(t.Context(), candidate, []Survivor{voter})
		require.NoError(t, err)
		return plan.Objection()
	}
	require.NoError(t, objection(current{}, true))
	require.ErrorContains(t, objection(current{}, false), "promote it instead", "its writes may be confirmed")

	betweenVoters := objection(current{inDoubt: true}, true)
	knownbug.Open(t, "promote-advises-deposed-leader", func(t require.TestingT) {
		require.NotContains(t, fmt.Sprint(betweenVoters), "promote it instead")
	})
}
