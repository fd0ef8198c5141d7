package machine

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

func TestAPatternSparesAVoter(t *testing.T) {
	t.Parallel()
	s := &step{State: State{Roster: &roster.Roster{}}}
	s.checkpoint.Members = []consensus.Member{{Name: "web.promoted"}}
	s.Decided.Forgotten = decision.Forgotten{decision.Sweep("web.*", 9), "web.promoted"}
	require.True(t, s.shutOut())
	require.False(t, s.Roster.Rules.Forgets("web.promoted"))
	require.True(t, s.Roster.Rules.Forgets("web.another1"))
}
