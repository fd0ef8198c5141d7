package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestTwoVotersOfThreeGoOnAfterOneOfThemCrashes(t *testing.T) {
	w := electedWorld(0, scenario{})
	leader := w.leader()
	others := w.others(leader)
	w.restart(others[0], time.Hour)
	w.demandService("voter that is down", false, []*simNode{leader, others[1]})
	w.restart(others[1], time.Second)
	w.run(time.Minute)
	swap := leader.swap(false)
	knownbug.Open(t, "q20-restart-while-one-down", func(t require.TestingT) {
		require.True(t, w.runUntil(10*time.Second, func() bool { return swap.index != 0 }), w.describe())
	})
}
