package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func calmWorld(voters, standbys int) *world {
	w := newWorld(1, func(s *scenario) {
		*s = scenario{voters: voters, standbys: standbys, latency: time.Millisecond, sync: time.Millisecond}
	})
	w.healed = true
	w.run(3 * time.Second)
	return w
}

func TestARemovalWaitsUntilTheRestHaveTheData(t *testing.T) {
	w := calmWorld(5, 0)
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return n == leader })
	leaving, slow := others[0], others[2:]
	for _, n := range slow {
		w.isolate(n, 200*time.Millisecond)
	}
	big := leader.swap(true)
	require.True(t, w.runUntil(time.Second, func() bool { return big.done }))
	for _, n := range w.nodes { // the slow ones get the entry, and not its data
		n.rottenUntil = w.now + 10*time.Second
	}
	w.run(time.Second)

	leader.core.SubmitChange(Change{Remove: leaving.name})
	w.run(5 * time.Second)
	require.False(t, slow[0].disk.has(big.value))
	require.Len(t, w.membership().Members, 5)
	require.Empty(t, leader.core.pending.list, "the removal is refused")

	w.run(10 * time.Second)
	leader.core.SubmitChange(Change{Remove: leaving.name})
	w.run(time.Second)
	require.Len(t, w.membership().Members, 4)
}

func TestAFormerVoterGetsItsVoteBackOnlyWithTheData(t *testing.T) {
	w := calmWorld(5, 0)
	leader := w.leader()
	others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return n == leader })
	former := others[0]
	leader.core.SubmitChange(Change{Remove: former.name})
	w.run(time.Second)
	big := leader.swap(true)
	require.True(t, w.runUntil(time.Second, func() bool { return big.done }))
	w.run(time.Second)
	for _, n := range w.nodes {
		n.rottenUntil = w.now + 10*time.Second
	}
	leader.core.SubmitChange(Change{Name: former.name, Remove: others[1].name})
	w.run(time.Second)
	leader.core.SubmitChange(Change{Name: former.name}) // which only records its address again
	w.run(4 * time.Second)
	require.False(t, former.disk.has(big.value))
	require.NotContains(t, w.membership().Voters(), former.name)

	w.run(10 * time.Second)
	require.Contains(t, w.membership().Voters(), former.name)
	require.NotContains(t, w.membership().Voters(), others[1].name)
}

// An election comes just as a learner is to get its vote, and the power fails before any voter has saved the first
// entry of the new term.
func TestAGroupThatLosesPowerAsItGrowsStartsAgain(t *testing.T) {
	for _, voters := range []int{2, 4} {
		w := calmWorld(voters, 1)
		leader, old, learner := w.leader(), w.nodes[:voters], w.nodes[voters]
		leader.core.SubmitChange(Change{Name: learner.name})
		savedVote := func(n *simNode) bool {
			return slices.ContainsFunc(n.disk.log.Entries, func(e *entry) bool {
				m := Decode(e).Membership
				return m != nil && slices.Contains(m.Voters(), learner.name)
			})
		}
		require.True(t, w.runUntil(5*time.Second, func() bool { return slices.ContainsFunc(old, savedVote) }))
		for _, n := range old { // none hears that another has saved it, so it is not committed
			for _, other := range old {
				w.sever(n, other, 100*time.Millisecond)
			}
		}
		w.run(50 * time.Millisecond)
		require.Len(t, w.membership().Voters(), voters)
		for _, n := range old {
			n.slowSync = 100 * time.Millisecond
		}
		w.restart(leader, time.Millisecond)
		require.True(t, w.runUntil(10*time.Second, func() bool { return w.leader() != nil }))
		w.run(40 * time.Millisecond)

		for _, n := range w.nodes {
			n.slowSync = 0
			w.restart(n, time.Second)
		}
		w.run(10 * time.Second)
		w.demandService("power loss", false, w.nodes)
	}
}
