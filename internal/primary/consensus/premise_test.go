package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	pb "go.etcd.io/raft/v3/raftpb"
)

func ledWorld(voters int, bug string) (w *world, leader, other *simNode) {
	w = newWorld(1, func(s *scenario) {
		*s = scenario{voters: voters, latency: time.Millisecond, sync: time.Millisecond, bug: bug}
	})
	w.healed = true
	w.run(5 * time.Second)
	leader = w.leader()
	return w, leader, w.nodes[(slices.Index(w.nodes, leader)+1)%len(w.nodes)]
}

func TestALeaderThatWakesUpDeposedLandsNoWriteOnWhatItRead(t *testing.T) {
	wakeAndWrite := func(bug string) *operation {
		w, leader, other := ledWorld(3, bug)
		leader.pausedUntil = w.now + 2*time.Second
		w.run(1500 * time.Millisecond)
		missed := other.swap(false)
		w.run(400 * time.Millisecond)
		require.True(t, missed.done)
		leader.swapUnproven()
		unproven := w.operations[len(w.operations)-1]
		w.run(2 * time.Second)
		return unproven
	}
	require.True(t, wakeAndWrite("").failed)
	defer func() { require.Contains(t, recover(), "stale read") }()
	wakeAndWrite("take a write in a later term than it read in")
}

func TestOneOfThreeVotersReadsWithoutTheLeaderAskingAnyone(t *testing.T) {
	for voters, atOnce := range map[int]bool{3: true, 4: false, 5: false} {
		w, leader, other := ledWorld(voters, "")
		for _, n := range w.nodes {
			if n != leader {
				n.pausedUntil = w.now + 200*time.Millisecond
			}
		}
		read := other.read()
		w.run(100 * time.Millisecond)
		leader.pausedUntil = w.now + time.Hour
		w.run(200 * time.Millisecond)
		require.Equal(t, atOnce, read.done, "%d voters", voters)
	}
}

func TestALeaderHandsOverOnlyOnceItsOpenReadsAreConfirmed(t *testing.T) {
	w, leader, heir := ledWorld(5, "")
	for _, n := range w.nodes {
		if n != leader && n != heir {
			n.pausedUntil = w.now + 100*time.Millisecond
		}
	}
	term, read := leader.core.state.Term, leader.read()
	require.NoError(t, leader.core.HandOver(heir.name))
	premise, _ := leader.core.Premise()
	require.Zero(t, premise)
	for !read.done {
		require.Equal(t, term, leader.core.state.Term)
		w.run(time.Millisecond)
	}
	w.run(time.Second)
	require.Equal(t, heir, w.leader())
}

func TestANewLeaderNamesTheLastTermThatHadOne(t *testing.T) {
	w, leader, _ := ledWorld(3, "")
	led := leader.core.Status().Term
	for _, n := range w.others(leader) {
		n.core.step(&pb.Message{Type: new(pb.MsgHeartbeatResp), From: &leader.core.id, To: &n.core.id, Term: new(led + 3)})
	}
	w.run(10 * time.Second)
	next := w.leader().core.Status()
	require.Greater(t, next.Term, led+1)
	require.Equal(t, led, next.PriorTerm)
}
