package consensus

import (
	"maps"
	"math"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// These faults leave every voter alive, and do not end. The group must do its job all the same.

// slowLink is one direction between two voters. Its bulky messages queue for the rate, if it has one. Like a real
// link it then keeps their order, and drops all that are behind one which has waited for queuePatience.
type slowLink struct {
	late                 time.Duration
	bytesPerSecond       int
	busyUntil, dropUntil time.Duration
	// dropsLarge loses each packet that is full. No bulky message gets past the first that needs one.
	dropsLarge bool
}

const queuePatience = 3 * time.Second

// travel returns how long a message takes, if it arrives.
func (w *world) travel(l *slowLink, bulky bool, size int) (_ time.Duration, arrives bool) {
	switch flight := w.around(w.latency); {
	case l == nil:
		return flight, true
	case bulky && l.dropsLarge && (size > 1400 || w.now < l.dropUntil):
		l.dropUntil = math.MaxInt64
		return 0, false
	case !bulky || l.bytesPerSecond == 0:
		return flight + l.late, true
	case w.now < l.dropUntil:
		return 0, false
	case l.busyUntil-w.now > queuePatience:
		l.dropUntil = l.busyUntil
	}
	l.busyUntil = max(l.busyUntil, w.now) + time.Duration(size)*time.Second/time.Duration(l.bytesPerSecond)
	return l.busyUntil - w.now + w.latency + l.late, true
}

// slowDown makes a voter's links late by degrees, so that no silence gives it away.
func (w *world) slowDown(n *simNode, late time.Duration, bytesPerSecond int) (heal func()) {
	links := map[[2]string]*slowLink{}
	for _, other := range w.nodes {
		for _, way := range [][2]string{{n.name, other.name}, {other.name, n.name}} {
			link := &slowLink{bytesPerSecond: bytesPerSecond}
			links[way], w.slow[way] = link, link
			for step := range 10 {
				w.after(time.Duration(step)*200*time.Millisecond, func() { link.late += late / 10 })
			}
		}
	}
	return func() {
		maps.DeleteFunc(w.slow, func(way [2]string, link *slowLink) bool { return links[way] == link })
	}
}

// cutOneLink cuts a voter from one other, one way or both.
func (w *world) cutOneLink(n *simNode) (heal func()) {
	others := w.others(n)
	if len(others) == 0 {
		return func() {}
	}
	other := pick(w, others...)
	out, in := [2]string{n.name, other.name}, [2]string{other.name, n.name}
	ways := pick(w, [][2]string{out}, [][2]string{in}, [][2]string{out, in})
	for _, way := range ways {
		w.cut[way] = true
	}
	return func() {
		for _, way := range ways {
			delete(w.cut, way)
		}
	}
}

func (w *world) voting() (nodes []*simNode) {
	for _, name := range w.membership().Voters() {
		nodes = append(nodes, w.node(name))
	}
	return nodes
}

func (w *world) others(n *simNode) []*simNode {
	return slices.DeleteFunc(w.voting(), func(other *simNode) bool { return other == n })
}

// plantAfterTick undoes what the core has just worked out.
func (n *simNode) plantAfterTick() {
	switch c := n.core; n.bug {
	case "keep a slow leader":
		c.succession.slowFor = 0
	case "keep a half-cut leader":
		c.succession.cutFor = 0
	case "take no detour":
		c.routes.detours = nil
	case "take over without a trial":
		c.succession.load, c.succession.carried = 0, 0
	}
}

// endure strikes a lasting fault at a group that has converged.
func (w *world) endure() {
	leader, voters := w.leader(), w.voting()
	if len(voters) < 3 {
		return
	}
	fault := pick(w, "slow leader", "half-cut voter")
	w.reached[fault]++
	switch fault {
	case "slow leader":
		w.slowDown(leader, pick(w, 400*time.Millisecond, 1500*time.Millisecond), 100<<10)
		w.run(8 * time.Second)
		w.demandService(fault, true, slices.DeleteFunc(voters, func(n *simNode) bool { return n == leader }))
	case "half-cut voter":
		w.cutOneLink(leader)
		w.run(2 * time.Second)
		w.demandService(fault, false, voters)
		w.run(6 * time.Second)
		w.demandService(fault, true, voters)
	}
}

// demandService has each voter take a write and then a read, in about the time that they take without faults.
func (w *world) demandService(fault string, withBlob bool, voters []*simNode) {
	patience := time.Second + 10*(w.latency+w.sync)
	for _, n := range voters {
		swap := n.swap(withBlob)
		swapped := w.runUntil(patience, func() bool { return swap.done })
		if read := n.read(); !swapped || !w.runUntil(patience, func() bool { return read.done }) {
			violated("unavailable: %s does not serve, for a %s: %s", n.name, fault, w.describe())
		}
	}
}

// electedWorld has elected a leader, and has no faults of its own.
func electedWorld(seed uint64, s scenario) *world {
	s.voters, s.latency, s.sync = 3+2*int(seed%2), time.Millisecond, time.Millisecond
	w := newWorld(seed, func(drawn *scenario) { *drawn = s })
	w.healed = true
	w.run(3 * time.Second)
	return w
}

// keepWriting has each voter send its next swap when the last has ended.
func (w *world) keepWriting() {
	for _, n := range w.nodes {
		swap := n.swap(false)
		n.every(100*time.Millisecond, func() {
			if swap.done || w.now > swap.began+clientPatience {
				swap = n.swap(false)
			}
		})
	}
}

func TestANarrowLeaderIsReplacedOnce(t *testing.T) {
	for seed := range uint64(10) {
		w := electedWorld(seed, scenario{filler: 50 << 10})
		leader := w.leader()
		w.slowDown(leader, 0, 100<<10)
		w.keepWriting()
		require.True(t, w.runUntil(8*time.Second, func() bool { return w.leader() != leader && w.leader() != nil }),
			"seed %d: %s", seed, w.describe())
		term := w.leader().core.state.Term
		w.run(10 * time.Second)
		require.Equal(t, term, w.leader().core.state.Term, "seed %d", seed)
	}
}

// The leader's links to its majority are idle for half the time, while the next command is on its way in.
func TestANarrowLeaderIsReplacedUnderOneWriter(t *testing.T) {
	for seed := range uint64(10) {
		w := electedWorld(seed, scenario{filler: 200 << 10})
		leader := w.leader()
		writer := w.others(leader)[0]
		w.slowDown(leader, 0, 100<<10)
		swap := writer.swap(false)
		writer.every(100*time.Millisecond, func() {
			if swap.index != 0 && writer.machine.Applied.Index >= swap.index {
				swap = writer.swap(false)
			}
		})
		require.True(t, w.runUntil(10*time.Second, func() bool { return w.leader() != leader && w.leader() != nil }),
			"seed %d: %s", seed, w.describe())
	}
}

func TestTheLeadStaysWhenAllAreSlow(t *testing.T) {
	elections := func(seed uint64, late time.Duration, bytesPerSecond int, bug string) uint64 {
		w := electedWorld(seed, scenario{filler: 50 << 10, bug: bug})
		term := w.leader().core.state.Term
		for _, n := range w.nodes {
			w.slowDown(n, late, bytesPerSecond)
		}
		w.keepWriting()
		w.run(time.Minute)
		return w.nodes[0].core.state.Term - term
	}
	for seed := range uint64(6) {
		require.Zero(t, elections(seed, 400*time.Millisecond, 0, ""), "seed %d: late", seed)
		require.Zero(t, elections(seed, 0, 100<<10, ""), "seed %d: narrow", seed)
		require.Zero(t, elections(seed, 400*time.Millisecond, 100<<10, ""), "seed %d: both", seed)
		without := elections(seed, 0, 100<<10, "take over without a trial")
		t.Logf("seed %d: %d elections without the trial", seed, without)
		require.NotZero(t, without)
	}
}

func TestAllServeThoughNoVoterReachesAllTheOthers(t *testing.T) {
	for seed := uint64(1); seed < 20; seed += 2 {
		w := electedWorld(seed, scenario{})
		for i, n := range w.nodes { // a ring, in which each reaches two of four
			far := w.nodes[(i+2)%len(w.nodes)]
			w.sever(n, far, time.Hour)
			w.sever(far, n, time.Hour)
		}
		w.run(3 * time.Second)
		term := w.leader().core.state.Term
		w.run(20 * time.Second)
		require.NotPanics(t, func() { w.demandService("ring", false, w.nodes) }, "seed %d", seed)
		require.Equal(t, term, w.leader().core.state.Term, "seed %d", seed)
	}
}

func TestALeaderGivesWayOnlyIfAnotherAppliesSooner(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{})
		leader := w.leader()
		term := leader.core.state.Term
		for _, n := range w.nodes {
			n.slowApply = 5 * time.Second
		}
		leader.slowApply = 7 * time.Second
		leader.swap(false)
		w.run(10 * time.Second)
		require.Equal(t, term, w.leader().core.state.Term, "seed %d: the command was slow everywhere", seed)

		for _, n := range w.others(leader) {
			n.slowApply = 0
		}
		leader.swap(false)
		w.run(3 * time.Second)
		require.NotContains(t, []*simNode{nil, leader}, w.leader(), "seed %d: %s", seed, w.describe())
	}
}

func TestOneLargeEntryUnseatsNoLeader(t *testing.T) {
	for seed := range uint64(4) {
		w := electedWorld(seed, scenario{filler: 8 << 20})
		leader := w.leader()
		term := leader.core.state.Term
		w.slowDown(leader, 0, 2<<20)
		swap := leader.swap(false)
		w.run(10 * time.Second)
		require.NotZero(t, swap.index, "seed %d", seed)
		require.Equal(t, term, w.leader().core.state.Term, "seed %d", seed)
	}
}

// The host gives up turns, chunks and its followers over a link that is cut, and must not over one that works.
func TestOnlyALinkThatCarriesNothingCountsAsCut(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{})
		leader := w.leader()
		far := w.others(leader)[0]
		for _, way := range [][2]string{{leader.name, far.name}, {far.name, leader.name}} {
			w.slow[way] = &slowLink{late: 600 * time.Millisecond}
		}
		isCut := func() bool { return len(far.core.Status().Cut)+len(leader.core.Status().Cut) > 0 }
		require.False(t, w.runUntil(20*time.Second, isCut), "seed %d", seed)
		require.NotEmpty(t, far.core.routes.detours, "seed %d", seed)
		w.sever(leader, far, time.Hour)
		w.sever(far, leader, time.Hour)
		require.True(t, w.runUntil(10*time.Second, isCut), "seed %d", seed)
	}
}

func TestAHandOverLosesNoCommand(t *testing.T) {
	for seed := range uint64(10) {
		w := electedWorld(seed, scenario{})
		w.keepWriting()
		for _, heir := range w.nodes {
			require.NoError(t, pick(w, w.nodes...).core.HandOver(heir.name))
			w.run(500 * time.Millisecond)
			require.NotNil(t, w.leader(), w.describe())
			require.Equal(t, heir.name, w.leader().name, "seed %d", seed)
		}
		for _, op := range w.operations {
			require.True(t, op.done || op.began > w.now-200*time.Millisecond, "seed %d: %+v", seed, op)
		}
		require.ErrorContains(t, w.nodes[0].core.HandOver("z"), "not a voter")
	}
}
