package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// starve leaves every voter a processor for about 60 ms at a time, between pauses of random length.
func (w *world) starve(meanPause time.Duration) {
	for _, n := range w.nodes {
		var pause func()
		pause = func() {
			length := time.Duration(w.random.ExpFloat64() * float64(meanPause))
			n.pausedUntil = w.now + length
			w.after(length+w.around(60*time.Millisecond), pause)
		}
		pause()
	}
}

// Each loss of a leader needs one term, and now and then a split vote takes another.
func TestStarvedVotersElectALeaderAndKeepIt(t *testing.T) {
	const ms, losses = time.Millisecond, 8
	for _, c := range []struct{ pause, sync time.Duration }{
		{100 * ms, ms}, {0, 300 * ms}, {0, time.Second}, {50 * ms, 500 * ms},
	} {
		var terms uint64
		for seed := range uint64(losses) {
			w := electedWorld(seed, scenario{})
			before := w.leader().core.state.Term
			w.sync = c.sync
			w.starve(c.pause)
			w.keepWriting()
			w.run(5 * time.Second)
			w.restart(w.leader(), time.Second)
			w.run(20 * time.Second)
			require.NotNil(t, w.leader(), "%+v, seed %d: %s", c, seed, w.describe())
			terms += w.leader().core.state.Term - before
		}
		t.Logf("%+v: %d terms", c, terms)
		require.LessOrEqual(t, terms, uint64(2*losses), "%+v", c)
	}
}

func TestTheLeadMovesOnlyToAVoterThatIsMuchLessStarved(t *testing.T) {
	const ms = time.Millisecond
	for name, c := range map[string]struct {
		leader, others, othersSync time.Duration
		moves                      bool
	}{
		"only the leader is starved":  {leader: 80 * ms, others: ms, moves: true},
		"all are starved":             {leader: 120 * ms, others: 60 * ms},
		"the delay is too short":      {leader: 30 * ms},
		"the others' disks cost more": {leader: 80 * ms, othersSync: 400 * ms},
	} {
		for seed := range uint64(4) {
			w := electedWorld(seed, scenario{})
			leader := w.leader()
			term := leader.core.state.Term
			for _, n := range w.others(leader) {
				n.slowSync = c.othersSync
			}
			w.keepWriting()
			w.run(2 * time.Second)
			for _, n := range w.others(leader) {
				n.ownDelay = c.others
			}
			leader.ownDelay = c.leader
			w.run(500 * ms)
			require.Equal(t, c.moves, w.leader() != leader, "%s, seed %d", name, seed)
			w.run(20 * time.Second)
			require.LessOrEqual(t, w.leader().core.state.Term, term+1, "%s, seed %d", name, seed)
			require.Equal(t, c.moves, w.leader() != leader, "%s, seed %d", name, seed)
		}
	}
}

func TestALeadThatStarvesItsHolderGoesRoundSlowly(t *testing.T) {
	w := electedWorld(0, scenario{})
	before := w.leader().core.state.Term
	for _, n := range w.nodes {
		n.every(TickInterval, func() {
			if n.ownDelay = 0; n.core.reign != nil {
				n.ownDelay = 80 * time.Millisecond
			}
		})
	}
	w.run(time.Minute)
	require.InDelta(t, 12, w.leader().core.state.Term-before, 4, "each voter returns after its probation")
}
