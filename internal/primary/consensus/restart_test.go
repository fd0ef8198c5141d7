package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
)

func TestAVoterThatCrashesWhileAnotherIsDownWaitsForTheThird(t *testing.T) {
	w := electedWorld(0, scenario{})
	leader := w.leader()
	others := w.others(leader)
	w.restart(others[0], 3*time.Minute)
	w.demandService("voter that is down", false, []*simNode{leader, others[1]})
	w.restart(others[1], time.Second)
	w.run(time.Minute)
	swap := leader.swap(false)
	written := w.runUntil(10*time.Second, func() bool { return swap.index != 0 })
	knownbug.Open(t, "crash-while-one-down", "take no write", func(t require.TestingT) {
		require.True(t, written, "two voters with sound disks take no write")
	})
	require.Equal(t, []string{others[0].name}, others[1].core.Status().Unheard)
	w.run(3 * time.Minute)
	w.demandService("third that is back", false, append(others, leader))
}

func TestTwoVotersThatAreKilledWhileTheThirdIsDownWaitForIt(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.restart(w.leaver, time.Second)
		w.restart(w.witness, time.Second)
		w.run(time.Minute)
		knownbug.Open(w.t, "crash-while-one-down", "take no part", func(t require.TestingT) {
			require.False(t, w.leaver.core.Status().Doubting, "two voters with sound disks and memory take no part")
		})
		clear(w.cut)
		w.converge()
	})
}
