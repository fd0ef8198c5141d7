package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// copyMachine copies a node that is down, with its memory.
func (n *simNode) copyMachine() simDisk {
	machine := n.disk.clone()
	machine.memory = new(n.note)
	return machine
}

func (w *world) killsBesideAnAbsentVoter() {
	if w.healed {
		return
	}
	clear(w.cut)
	w.isolate(pick(w, w.nodes...), 3*time.Second)
	w.after(1500*time.Millisecond, func() {
		n := pick(w, w.nodes...)
		w.restart(n, w.outage()/8)
		n.copies = append(n.copies, n.copyMachine())
		w.after(time.Second, func() {
			if n.core != nil && n.core.node != nil && len(n.core.notes.told) == 1 {
				w.reached["one answer sufficed"]++
			}
		})
	})
	w.after(3*time.Second, w.killsBesideAnAbsentVoter)
}

func TestSimulationOfNotes(t *testing.T) {
	simulateSeeds(t, func(s *scenario) { s.voters, s.cleanStops, s.notes = 3, true, true },
		"one answer sufficed", "old memory", "membership")
}

func eachTrioWithNotes(t *testing.T, test func(w trio)) { eachTrioIn(t, scenario{notes: true}, test) }

func TestTwoVotersOfThreeGoOnAfterOneOfThemIsKilled(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.third.crash()
		w.run(5 * time.Second)
		for round := range 20 {
			w.witness.swap(false)
			w.leaver.swap(true)
			w.run(time.Duration(round) * w.latency / 3)
			w.leaver.crash()
			w.run(pick(w.world, time.Millisecond, time.Second, time.Minute))
			w.leaver.start()
			w.run(5 * time.Second)
			w.write(w.leaver)
			if round%3 == 0 {
				w.leaver, w.witness = w.witness, w.leaver
			}
		}
		w.checkLinearizable()
	})
}

func TestANoteKeepsAnOldDiskFromLosingWhatTheWitnessLacks(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.witness)
		old := w.leaver.disk.clone()
		w.write(w.leaver)
		w.leaver.core.Lost(w.third.name)
		w.leaver.crash()
		clear(w.cut)
		w.isolate(w.third, time.Hour)
		w.leaver.disk, w.leaver.forgetful = old, true
		w.leaver.start()
		read := w.witness.read()
		w.run(10 * time.Second)
		require.False(w.t, w.leaver.core.Status().Doubting, "the note was not used")
		require.False(w.t, read.done, w.describe())
		clear(w.cut)
		w.converge()
		w.checkLinearizable()
	})
}

func TestANoteServesOnlyOneRun(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.leaver.crash()
		old := w.leaver.copyMachine()
		w.leaver.start()
		require.True(w.t, w.runUntil(time.Second, func() bool { return w.leaver.core.node != nil }))
		w.comeBackAndForget(old)
	})
}

func TestANoteEndsOnceTheThirdVoterHasVouched(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.leaver.crash()
		old := w.leaver.copyMachine()
		clear(w.cut)
		w.run(10 * time.Second)
		w.witness.core.Abdicate()
		w.run(5 * time.Second)
		w.leaver.unheardBy = w.witness.name
		w.leaver.start()
		w.run(5 * time.Second)
		w.comeBackAndForget(old)
	})
}

func TestANoteCountsOnlyWithItsOwnWitness(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.leaver.crash()
		w.cutOff(w.witness)
		w.leaver.start()
		w.run(5 * time.Second)
		require.True(w.t, w.leaver.core.Status().Doubting)
	})
}

func TestANoteNamesTheWitnessOfTheFarewell(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.witness)
		clear(w.cut)
		w.isolate(w.third, time.Hour)
		w.stop()
		require.Equal(w.t, idOf(w.witness.name), w.leaver.note.Witness)
	})
}

func TestANoteOutlastsRunsThatAreKilledAsTheyStart(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.third.crash()
		w.run(5 * time.Second)
		for round := range 20 {
			w.leaver.crash()
			w.witness.swap(false)
			for range 3 {
				w.run(time.Second)
				w.leaver.start()
				w.run(time.Duration(round*round) * w.latency / 3)
				w.leaver.crash()
			}
			w.leaver.start()
			w.run(5 * time.Second)
			w.write(w.leaver)
		}
		w.checkLinearizable()
	})
}

func TestANoteOfAShortRunServesOnlyOneRunToo(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.leaver.crash()
		w.leaver.unheardBy = w.witness.name
		w.leaver.start()
		w.run(time.Second)
		w.leaver.crash()
		old := w.leaver.copyMachine()
		w.leaver.unheardBy = ""
		w.leaver.start()
		require.True(w.t, w.runUntil(time.Second, func() bool { return w.leaver.core.node != nil }))
		w.comeBackAndForget(old)
	})
}

func TestANoteOutlastsTheElectionOfTheThirdVoter(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		w.leaver.crash()
		clear(w.cut)
		w.run(10 * time.Second)
		w.witness.core.Abdicate()
		w.run(5 * time.Second)
		w.write(w.third)
		w.third.crash()
		w.leaver.start()
		w.run(5 * time.Second)
		w.write(w.leaver)
		w.checkLinearizable()
	})
}

func TestANoteOutlastsAnyNumberOfRunsThatAreKilledBeforeTheirAnswer(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.third.crash()
		w.run(5 * time.Second)
		hasAsked := func() bool { return w.witness.core.notes.askers[w.leaver.name].latest[0] == w.leaver.core.run }
		for _, w.leaver.unheardBy = range []string{"", w.witness.name} {
			for range 3 * len(Runs{}) {
				w.leaver.crash()
				w.run(time.Second)
				w.leaver.start()
				w.runUntil(time.Second, hasAsked)
				require.Nil(w.t, w.leaver.core.node, "the run has taken part")
			}
		}
		w.leaver.unheardBy = ""
		w.run(5 * time.Second)
		w.write(w.leaver)
		w.checkLinearizable()
	})
}

// They have the same disks, memory and messages as if both had only been killed beside a third that was down.
func TestTwoMachinesThatArePutBackWithTheirMemoryWaitForTheThird(t *testing.T) {
	eachTrioWithNotes(t, func(w trio) {
		w.cutOff(w.third)
		both, old := []*simNode{w.leaver, w.witness}, map[*simNode]simDisk{}
		for _, n := range both {
			n.crash()
			old[n] = n.copyMachine()
			n.start()
		}
		clear(w.cut)
		w.run(10 * time.Second)
		w.write(w.third)
		w.isolate(w.third, time.Hour)
		for _, n := range both {
			n.crash()
			n.disk, n.forgetful = old[n], true
			n.start()
		}
		w.run(time.Minute)
		require.True(w.t, w.leaver.core.Status().Doubting && w.witness.core.Status().Doubting)
		clear(w.cut)
		w.converge()
		w.checkLinearizable()
	})
}
