package faults

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAVoterTakesTheRestOfABigCommitFromAnother(t *testing.T) {
	kill := func(n *localcluster.Node) error { n.Kill(); return nil }
	for name, c := range map[string]struct {
		originLeads bool
		strike      func(*localcluster.Node) error
	}{
		"its origin is slow":   {false, func(*localcluster.Node) error { return nil }},
		"its origin dies":      {false, kill},
		"the leader dies":      {true, kill},
		"the leader is paused": {true, (*localcluster.Node).Pause},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape(nil, voters(threeVoters...)))
			leader, others := r.roles()
			origin, behind := others[0], others[1]
			if c.originLeads {
				origin = leader
			}
			a, line := r.atlas(origin), r.link(behind.Name, origin.Name)
			line.SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 50 << 10})
			r.note(behind.Name, "slow links")
			loaded := a.load(places{"big", 1, 20_000})
			require.NoError(t, c.strike(origin))

			got := r.run.Read(r.ctx, behind.Name,
				checker.Read{Branch: checker.RootBranch, Count: 1, MinPosition: loaded})
			require.Equal(t, checker.OK, got.Outcome, got.Error)
			line.Heal()
			origin.Kill()
			r.up(origin)
			r.finish()
		})
	}
}
