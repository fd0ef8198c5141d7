package room

import (
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/primary/consensus"
)

func TestOneFullVoterStopsNoMajorityThatHasRoom(t *testing.T) {
	const stored = 10 << 30
	var r Ledger
	voters := []string{"a", "b", "c"}
	for name, spare := range map[string]int64{"a": 500 << 20, "b": 500 << 20, "c": 0} {
		r.Note(name, Report{Spare: spare, Capacity: stored + spare, Margin: maxMargin})
	}
	require.Empty(t, r.Claim(voters, "a", 1000))

	r.Note("c", Report{Capacity: stored + 500<<20, Margin: maxMargin})
	require.Equal(t, []string{"c"}, r.Claim(voters, "a", 1000), "a disk of the same size is only collected later")
}

func TestAVoterThatSitsOutTriesASnapshotAsSoonAsItWouldFit(t *testing.T) {
	r := NewWatch("small")
	r.Note("small", Report{Used: 50, Spare: 10})
	r.Note("leader", Report{Used: 90})
	require.ErrorIs(t, r.Copying.Run("leader", func() error { return syscall.ENOSPC }), syscall.ENOSPC)
	require.False(t, r.Copying.IsDue("leader", 0))

	r.Note("small", Report{Used: 50, Spare: 10})
	r.Note("leader", Report{Used: 20})
	require.True(t, r.Copying.IsDue("leader", 0))
}

func TestAVoterGivesUpItsDataOnlyIfAllOthersHaveSavedIt(t *testing.T) {
	at := func(group, index uint64) consensus.LogEnd {
		return consensus.LogEnd{Group: consensus.Group{ID: group}, Last: consensus.Point{Term: 2, Index: index}}
	}
	var r Ledger
	voters, own := []string{"a", "b", "c"}, at(1, 10)
	r.Note("a", Report{Saved: at(1, 12)})
	require.False(t, r.haveSaved(voters, "c", own), "one is silent")
	require.False(t, r.haveSaved([]string{"a", "c"}, "c", own), "the other of two is no majority")
	for saved, want := range map[consensus.LogEnd]bool{{}: false, at(1, 9): false, at(2, 12): false, at(1, 10): true} {
		r.Note("b", Report{Saved: saved})
		require.Equal(t, want, r.haveSaved(voters, "c", own), saved)
	}
}

func TestVotersDoNotEmptyThemselvesOnEachOthersLateReports(t *testing.T) {
	var s Facts
	s.Group, s.Last = consensus.Group{ID: 1}, consensus.Point{Term: 2, Index: 10}
	var r Ledger
	voters := []string{"a", "b", "c", "d", "own"}
	for _, name := range voters {
		r.Note(name, Report{Saved: consensus.LogEnd{Group: s.Group, Last: s.Last}})
	}
	s.Applied = s.Last
	require.False(t, r.haveSaved(voters, "own", s.toBeSavedByOthers()), "they may be counting on this one")
	s.Applied.Index--
	require.True(t, r.haveSaved(voters, "own", s.toBeSavedByOthers()), "it has never reported that much")
}

func TestTwoCrampedVotersOfFiveDoNotWaitForEachOther(t *testing.T) {
	own := consensus.LogEnd{Group: consensus.Group{ID: 1}, Last: consensus.Point{Term: 2, Index: 10}}
	var r Ledger
	voters := []string{"a", "b", "c", "cramped", "own"}
	for _, name := range []string{"a", "b", "c", "own"} {
		r.Note(name, Report{Saved: own})
	}
	require.False(t, r.haveSaved(voters, "own", own), "one is silent")
	r.Note("cramped", Report{})
	require.True(t, r.haveSaved(voters, "own", own))
	r.Note("c", Report{})
	require.False(t, r.haveSaved(voters, "own", own), "two others of five are no majority")
}
