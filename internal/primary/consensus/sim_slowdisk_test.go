package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func (w *world) slowADisk() {
	if w.healed {
		return
	}
	n := w.victim()
	n.slowSync = pick(w, 200*time.Millisecond, time.Second, 3*time.Second)
	w.after(2*w.outage(), func() { n.slowSync = 0 })
	w.after(w.outage(), w.slowADisk)
}

func (n *simNode) checkStartAfterSlowDisk() {
	s := n.core.Status()
	if s.Old && !n.forgetful {
		violated("%s calls its own disk old: it has %v, and had %v", n.name, s.Last, n.saved)
	}
	if s.Last.Before(n.applied) && !n.forgetful {
		n.reached["start behind what was applied"]++
	}
	if log := n.disk.log.Entries; len(log) > 0 && pointOf(log[len(log)-1]).Before(s.Applied) {
		n.reached["start with the state machine ahead"]++
	}
}

func TestSimulationWithSlowDisks(t *testing.T) {
	simulateSeeds(t, func(s *scenario) { s.slowDisks = true },
		"start behind what was applied", "start with the state machine ahead", "membership", "old disk")
}

// A leader sends no more than maxInflight appends that are not acknowledged.
func TestAVoterWhoseDiskHangsKeepsUp(t *testing.T) {
	w := electedWorld(0, scenario{keepsLog: true})
	w.latency = time.Nanosecond // so that messages keep their order
	leader := w.leader()
	slow := w.others(leader)[0]
	slow.slowSync = time.Hour
	for range 2 * maxInflight {
		swap := slow.swap(false)
		require.True(t, w.runUntil(10*time.Millisecond, func() bool { return swap.done }), w.describe())
	}
}

// An append that overtakes another is rejected, and the leader then probes.
func TestAVoterWhoseDiskHangsAnswersAProbe(t *testing.T) {
	for seed := range uint64(10) {
		w := electedWorld(seed, scenario{keepsLog: true})
		slow := w.others(w.leader())[0]
		slow.slowSync = time.Hour
		for range 100 {
			swap := slow.swap(false)
			require.True(t, w.runUntil(time.Second, func() bool { return swap.done }), w.describe())
		}
	}
}

func TestAVoterTakesOnlySoMuchThatItsDiskLacks(t *testing.T) {
	w := electedWorld(0, scenario{filler: maxBacklog / 16, keepsLog: true})
	leader := w.leader()
	slow := w.others(leader)[0]
	slow.slowSync = 10 * time.Second
	for range 18 {
		swap := leader.swap(false)
		w.run(200 * time.Millisecond)
		require.True(t, swap.done)
	}
	require.Less(t, slow.core.log.last().Index, w.last, "it has taken all")
	slow.slowSync = 0
	require.True(t, w.runUntil(10*time.Second, func() bool { return slow.machine.Applied.Index == w.last }), w.describe())
}

func TestABacklogTakesOnlyAShareOfTheVotersMemory(t *testing.T) {
	const memory, entry = 64 << 20, 1 << 20
	w := electedWorld(0, scenario{filler: entry, keepsLog: true})
	leader := w.leader()
	hung := w.others(leader)[0]
	hung.core.SetMemory(memory)
	hung.slowSync = 10 * time.Second
	for range 24 {
		swap := leader.swap(false)
		w.run(200 * time.Millisecond)
		require.True(t, swap.done)
	}
	require.Less(t, hung.core.log.bytesAfter(hung.core.settled()), int64(memory/8+2*entry))
	hung.slowSync = 0
	require.True(t, w.runUntil(10*time.Second, func() bool { return hung.machine.Applied.Index == w.last }), w.describe())
}
