package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

// stopCleanly has a voter say farewell, and calls end once it has left or has waited long enough.
func (n *simNode) stopCleanly(end func()) {
	if n.core == nil || n.now < n.pausedUntil || n.core.leave != nil {
		return
	}
	n.core.Leave()
	until := n.now + time.Second
	n.every(5*time.Millisecond, func() {
		if n.core.leave == nil || n.core.HasLeft() || n.now >= until {
			end()
		}
	})
}

// faultsAroundFarewells keeps one voter or another out of reach, while the rest stop, crash and are rolled back.
func (w *world) faultsAroundFarewells() {
	if w.healed {
		return
	}
	switch n := w.victim(); w.random.IntN(10) {
	case 0, 1, 2:
		n.stopCleanly(func() {
			w.restart(n, w.outage()/4)
			n.copies = append(n.copies, n.disk.clone())
		})
	case 3:
		n.stopCleanly(func() {
			w.rollBack(n)
			w.restart(n, w.outage()/4)
		})
	case 4, 5:
		clear(w.cut)
		w.isolate(n, 4*time.Second)
	case 6:
		clear(w.cut)
		w.rollBack(n)
		w.isolate(w.victim(), 3*time.Second)
	case 7:
		w.sever(n, pick(w, w.nodes...), w.outage())
	case 8:
		w.restart(n, w.outage())
	default:
		w.changeMembers()
	}
	w.after(time.Duration(w.random.ExpFloat64()*float64(w.faultGap)), w.faultsAroundFarewells)
}

func TestSimulationOfCleanStops(t *testing.T) {
	simulateSeeds(t, func(s *scenario) { s.voters, s.cleanStops = 3, true }, "testimony", "old disk", "membership")
}

// trio is three voters, of which the leaver stops and the witness stays.
type trio struct {
	*world
	t                      *testing.T
	leaver, witness, third *simNode
}

// eachTrio gives each of the three parts to the leader in turn.
func eachTrio(t *testing.T, test func(w trio)) { eachTrioIn(t, scenario{}, test) }

func eachTrioIn(t *testing.T, s scenario, test func(w trio)) {
	for turn, leads := range []string{"the leaver leads", "the witness leads", "the third leads"} {
		t.Run(leads, func(t *testing.T) {
			w := electedWorld(0, s)
			parts := append(w.others(w.leader()), w.leader())
			test(trio{w, t, parts[(5-turn)%3], parts[(6-turn)%3], parts[(7-turn)%3]})
		})
	}
}

// cutOff cuts the links of one voter, heals all others, and gives the other two time to elect a leader.
func (w trio) cutOff(n *simNode) {
	clear(w.cut)
	w.isolate(n, time.Hour)
	w.run(5 * time.Second)
}

func (w trio) stop() {
	require.NotEmpty(w.t, w.leaver.core.Leave())
	require.True(w.t, w.runUntil(time.Second, w.leaver.core.HasLeft))
	w.leaver.crash()
}

func (w trio) write(n *simNode) {
	swap := n.swap(false)
	require.True(w.t, w.runUntil(clientPatience, func() bool { return swap.done }), w.describe())
}

// comeBackAndForget runs the leaver beside the third voter alone. They confirm a write, and then the leaver gets an old
// disk and reaches only the witness. It must wait for the third voter, which alone has the write.
func (w trio) comeBackAndForget(old simDisk) {
	require.True(w.t, w.leaver.core.fit(), w.describe())
	w.cutOff(w.witness)
	w.write(w.leaver)
	w.leaver.crash()
	w.leaver.disk, w.leaver.forgetful = old, true
	clear(w.cut)
	w.isolate(w.third, time.Hour)
	w.run(time.Second)
	w.leaver.start()
	w.run(10 * time.Second)
	require.Equal(w.t, []string{w.third.name}, w.leaver.core.Status().Unheard, w.describe())
	clear(w.cut)
	w.converge()
	w.checkLinearizable()
}

func TestTwoVotersOfThreeGoOnAfterOneOfThemStopsAndStarts(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.third.crash()
		w.run(5 * time.Second)
		for _, outage := range []time.Duration{time.Millisecond, time.Second, time.Minute} {
			w.stop()
			w.run(outage)
			w.leaver.start()
			w.run(5 * time.Second)
			w.write(w.leaver)
			w.leaver, w.witness = w.witness, w.leaver
		}
	})
}

// besideAFourth is eachTrio while a primary runs that is no member.
func besideAFourth(t *testing.T, test func(w trio, fourth *simNode)) {
	for turn := range 3 {
		w := electedWorld(0, scenario{standbys: 1})
		fourth := w.nodes[3]
		parts := append(slices.DeleteFunc(w.others(w.leader()), func(n *simNode) bool { return n == fourth }), w.leader())
		test(trio{w, t, parts[(5-turn)%3], parts[(6-turn)%3], parts[(7-turn)%3]}, fourth)
	}
}

func TestAFarewellOutlastsTheProbesOfAPrimaryWithoutAVote(t *testing.T) {
	besideAFourth(t, func(w trio, fourth *simNode) {
		w.third.crash()
		w.run(5 * time.Second)
		w.stop()
		w.run(5 * time.Second)
		require.Nil(t, fourth.core.recovery.lastFarewell(), "it is for the leaver alone")
		w.leaver.start()
		w.run(5 * time.Second)
		w.write(w.leaver)
	})
}

func TestAFarewellEndsOnceTheThirdVoterOrAnotherLeaderIsHeard(t *testing.T) {
	for _, byFourth := range []bool{false, true} {
		besideAFourth(t, func(w trio, fourth *simNode) {
			w.third.crash()
			w.run(5 * time.Second)
			w.stop()
			witness := w.witness.core
			require.NotNil(t, witness.testimony.farewell)
			if byFourth {
				witness.Receive(fourth.name, witness.sign(Message{Raft: &pb.Message{Type: pb.MsgHeartbeat.Enum()}}))
			} else {
				witness.Receive(w.third.name, witness.sign(Message{Probe: 1}))
			}
			require.Nil(t, witness.testimony.farewell)
		})
	}
}

func TestAFarewellWaitsForTheEntriesThatOnlyItsSenderHas(t *testing.T) {
	w := electedWorld(0, scenario{})
	leaver := w.leader()
	others := w.others(leaver)
	three := trio{w, t, leaver, others[0], others[1]}
	three.third.crash()
	w.run(5 * time.Second)
	leaver.slowSync = 400 * time.Millisecond
	before := leaver.core.log.last()
	w.sever(leaver, three.witness, time.Hour) // the farewell overtakes the appends
	leaver.swap(false)
	w.run(10 * time.Millisecond)
	require.True(t, before.Before(leaver.core.log.last()))
	clear(w.cut)
	three.stop()
	require.Equal(t, before, three.witness.core.log.last())

	leaver.slowSync = 0
	leaver.start()
	w.run(5 * time.Second)
	three.write(leaver)
}

func TestAFarewellDoesNotWaitForADiskThatHasStalled(t *testing.T) {
	w := electedWorld(0, scenario{})
	leader := w.leader()
	leaver := w.others(leader)[0]
	leaver.slowSync = time.Hour
	leader.swap(false)
	require.True(t, w.runUntil(time.Second, func() bool { return leaver.core.disk.busy }))
	require.NotEmpty(t, leaver.core.Leave())
	require.True(t, w.runUntil(2500*time.Millisecond, leaver.core.HasLeft))
}

func TestAFarewellKeepsAnOldDiskFromLosingWhatTheWitnessLacks(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.cutOff(w.witness)
		old := w.leaver.disk.clone()
		w.write(w.leaver)
		clear(w.cut)
		w.isolate(w.third, time.Hour)
		w.stop()
		w.leaver.disk, w.leaver.forgetful = old, true
		w.leaver.start()
		read := w.witness.read()
		w.run(10 * time.Second)
		require.False(w.t, w.leaver.core.Status().Doubting, "the farewell was not used")
		require.False(w.t, read.done, w.describe())
		clear(w.cut)
		w.converge()
		w.checkLinearizable()
	})
}

func TestAFarewellServesOnlyOneRun(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.cutOff(w.third)
		w.stop()
		old := w.leaver.disk.clone()
		w.leaver.start()
		w.run(5 * time.Second)
		w.comeBackAndForget(old)
	})
}

func TestAFarewellEndsOnceTheThirdVoterCouldVouch(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.cutOff(w.witness)
		w.write(w.third) // so the witness cannot be elected
		clear(w.cut)
		w.isolate(w.third, time.Hour)
		w.stop()
		old := w.leaver.disk.clone()
		clear(w.cut)
		w.run(10 * time.Second)
		w.leaver.unheardBy = w.witness.name
		w.leaver.start()
		w.run(5 * time.Second)
		w.comeBackAndForget(old)
	})
}

func TestALateFarewellIsNotKept(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.cutOff(w.third)
		w.stop()
		old, late := w.leaver.disk.clone(), w.witness.core.sign(Message{Farewell: w.witness.core.testimony.farewell})
		w.leaver.start()
		w.run(5 * time.Second)
		w.witness.core.Receive(w.leaver.name, late)
		w.comeBackAndForget(old)
	})
}

func TestAFarewellHasOneWitness(t *testing.T) {
	eachTrio(t, func(w trio) {
		w.sever(w.witness, w.third, time.Hour)
		w.sever(w.third, w.witness, time.Hour)
		w.run(10 * time.Millisecond)
		w.stop()
		w.run(time.Second)
		kept := []bool{w.witness.core.testimony.farewell != nil, w.third.core.testimony.farewell != nil}
		require.ElementsMatch(w.t, []bool{true, false}, kept)
	})
}

func TestThereIsNoFarewellAmongFiveOrDuringAChangeOfMembers(t *testing.T) {
	require.Empty(t, electedWorld(1, scenario{}).leader().core.Leave())

	w := electedWorld(0, scenario{standbys: 1})
	leader := w.leader()
	leader.core.SubmitChange(Change{Name: "d"})
	require.True(t, w.runUntil(time.Second, func() bool { return leader.core.ownAnswer().Changes > 0 }))
	require.Empty(t, leader.core.Leave())
}
