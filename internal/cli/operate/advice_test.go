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

// currentRelay shows every confirmed entry, up to position 13.
type currentRelay struct{ Candidate }

func (currentRelay) Describe(context.Context, httpapi.PromoteRequest) (self Description, _ error) {
	self.Name, self.Head.Position = "relay", 13
	return self, nil
}

func TestADeposedLeadersUncommittedWritesAreNoReasonToPromoteIt(t *testing.T) {
	deposed := Survivor{Name: "deposed", Position: 19, Whole: 11, role: status.Primary, head: reflog.Mark{Position: 11}}
	plan, err := PlanPromotion(t.Context(), currentRelay{}, []Survivor{deposed})
	require.NoError(t, err)
	knownbug.Open(t, "promote-advises-deposed-leader", func(t require.TestingT) {
		require.NotContains(t, fmt.Sprint(plan.Objection()), "promote it instead")
	})
}
