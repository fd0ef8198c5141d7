package consensus

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A narrow link has a queue. If a voter sends again what still waits there, the queue grows faster than it drains.

// narrowAll gives every link a rate. It returns how long the worst queue to or from the leader would take to drain.
func (w *world) narrowAll(bytesPerSecond int) (longestQueue func() time.Duration) {
	for _, n := range w.nodes {
		w.slowDown(n, 0, bytesPerSecond)
	}
	leader := w.leader().name
	return func() (longest time.Duration) {
		for way, link := range w.slow {
			if slices.Contains(way[:], leader) {
				longest = max(longest, link.busyUntil-w.now)
			}
		}
		return longest
	}
}

// Each read has the leader send a heartbeat, and each answer to one has Raft repeat its probe.
func TestCatchingUpDoesNotClogANarrowLink(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{filler: 50 << 10})
		leader := w.leader()
		longestQueue := w.narrowAll(200 << 10)
		for _, n := range w.nodes {
			n.every(20*time.Millisecond, func() { n.read() })
			w.sever(leader, n, 60*time.Millisecond)
		}
		for range 8 { // 2 s of each link, and all lost
			leader.swap(false)
		}
		clogged := w.runUntil(8*time.Second, func() bool { return longestQueue() > 3*time.Second })
		require.False(t, clogged, "seed %d: %s", seed, w.describe())
		require.NotPanics(t, func() { w.demandService("loss", false, w.nodes) }, "seed %d", seed)
	}
}

func TestWaitingCommandsDoNotClogANarrowLink(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{filler: 50 << 10})
		writer := w.others(w.leader())[0]
		longestQueue := w.narrowAll(200 << 10)
		var last *operation
		for range 8 { // 2 s of the link to the leader
			last = writer.swap(false)
		}
		clogged := w.runUntil(2*clientPatience, func() bool { return longestQueue() > 2500*time.Millisecond })
		require.False(t, clogged, "seed %d: %s", seed, w.describe())
		require.NotZero(t, last.index, "seed %d", seed)
	}
}

// The links can carry 120 of these commands in a minute.
func TestNarrowLinksStayUsefulAfterLosses(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{filler: 50 << 10})
		leader := w.leader()
		w.narrowAll(100 << 10)
		w.keepWriting()
		for _, n := range w.nodes {
			n.every(100*time.Millisecond, func() { n.read() })
		}
		for range 4 {
			w.run(3 * time.Second)
			w.sever(leader, w.others(leader)[0], 1200*time.Millisecond)
			w.sever(leader, w.others(leader)[1], 300*time.Millisecond)
		}
		w.run(48 * time.Second)
		t.Logf("seed %d: %d confirmed", seed, w.reached["swap"])
		require.Greater(t, w.reached["swap"], 60, "seed %d", seed)
	}
}

// No other leader would do better, and a new one could answer no read before it had committed an entry.
func TestALeaderStaysWhileItsFollowersHoldTheLogUp(t *testing.T) {
	for name, holdUp := range map[string]func(*simNode){
		"no room":     func(n *simNode) { n.core.AllowEntries(0, false) },
		"full":        func(n *simNode) { n.core.SitOut(true) },
		"a long pull": func(n *simNode) { n.slowFailure, n.leader().rottenUntil = time.Hour, time.Hour },
	} {
		w := electedWorld(0, scenario{})
		leader := w.leader()
		term := leader.core.state.Term
		for _, n := range w.others(leader) {
			holdUp(n)
		}
		swap := leader.swap(true)
		w.run(time.Minute)
		require.Zero(t, swap.index, name)
		require.Equal(t, term, w.leader().core.state.Term, name)
		read := w.others(leader)[0].read()
		require.True(t, w.runUntil(time.Second, func() bool { return read.done }), name)
	}
}

// A real link drops a queue that is 3 s old.
func TestABacklogGoesNoFasterThanANarrowLinkCarriesIt(t *testing.T) {
	for seed := range uint64(6) {
		w := electedWorld(seed, scenario{filler: 50 << 10, keepsLog: true})
		leader := w.leader()
		late := w.others(leader)[0]
		w.latency = time.Nanosecond // with any more, a short message could overtake a long one, which it does on no real link
		w.slowDown(late, 0, 570<<10)
		leader.every(100*time.Millisecond, func() { leader.swap(false) })
		w.restart(late, 8*time.Second)
		link := w.slow[[2]string{leader.name, late.name}]
		clogged := w.runUntil(100*time.Second, func() bool { return link.busyUntil-w.now > 3*time.Second })
		require.False(t, clogged, "seed %d: %s", seed, w.describe())
		require.InDelta(t, w.last, late.machine.Applied.Index, 5, "seed %d", seed)
	}
}

func TestAVoterCatchesUpThoughItsBacklogIsInterrupted(t *testing.T) {
	for name, interrupt := range map[string]func(*world, *simNode, time.Duration){
		"by a restart": (*world).restart, "by a cut": (*world).isolate,
	} {
		for seed := range uint64(20) {
			w := electedWorld(seed, scenario{filler: 50 << 10, keepsLog: true})
			leader := w.leader()
			late := w.others(leader)[0]
			w.slowDown(late, 0, 2<<20)
			leader.every(100*time.Millisecond, func() { leader.swap(false) })
			w.restart(late, 15*time.Second)
			w.run(15*time.Second + w.around(2*time.Second))
			interrupt(w, late, w.around(2*time.Second))
			require.True(t, w.runUntil(time.Minute, func() bool { return late.machine.Applied.Index+5 >= w.last }),
				"%s, seed %d: %s", name, seed, w.describe())
		}
	}
}

// What was sent into a link as it failed is no backlog that is still arriving, however much the link took before.
func TestABusyVoterGoesOnSoonAfterItsLinkToTheLeaderFails(t *testing.T) {
	type ways struct{ in, out bool }
	for _, c := range []ways{{in: true}, {out: true}, {in: true, out: true}} {
		for seed := range uint64(6) {
			w := electedWorld(seed, scenario{filler: 10 << 10, keepsLog: true})
			w.latency = time.Nanosecond // so that messages keep their order
			leader := w.leader()
			far := w.others(leader)[0]
			leader.every(20*time.Millisecond, func() { leader.swap(false) })
			w.run(time.Second + w.around(time.Second))
			if c.in {
				w.sever(leader, far, time.Hour)
			}
			if c.out {
				w.sever(far, leader, time.Hour)
			}
			read := far.read()
			require.True(t, w.runUntil(1500*time.Millisecond, func() bool { return read.done }),
				"%+v, seed %d: %s", c, seed, w.describe())
		}
	}
}

// readAfterBacklog reports whether a voter with a slow disk reads in time, long after it missed 4 s of 400 kB of writes a second.
func readAfterBacklog(t *testing.T, seed uint64, sync time.Duration, bytesPerSecond int) bool {
	w := electedWorld(seed, scenario{filler: 20 << 10, keepsLog: true})
	w.latency = time.Nanosecond // so that messages keep their order
	leader := w.leader()
	slow := w.others(leader)[0]
	w.slowDown(slow, 0, bytesPerSecond)
	leader.every(50*time.Millisecond, func() { leader.swap(false) })
	slow.slowSync = sync
	w.restart(slow, 4*time.Second)
	link := w.slow[[2]string{leader.name, slow.name}]
	clogged := w.runUntil(50*time.Second, func() bool { return link.busyUntil-w.now > queuePatience })
	require.False(t, clogged, "%s: %s", sync, w.describe())
	read := slow.read()
	return w.runUntil(5*time.Second, func() bool { return read.done })
}

func TestAVoterWithASlowDiskCatchesUpWithManyWrites(t *testing.T) {
	const ms, wide, narrow = time.Millisecond, 100 << 20, 570 << 10
	for seed := range uint64(2) {
		require.True(t, readAfterBacklog(t, seed, 700*ms, narrow), "seed %d", seed)
		require.True(t, readAfterBacklog(t, seed, 2500*ms, narrow), "seed %d", seed)
		require.True(t, readAfterBacklog(t, seed, 1300*ms, wide), "seed %d", seed)
		require.True(t, readAfterBacklog(t, seed, 1800*ms, wide), "seed %d", seed)
		require.True(t, readAfterBacklog(t, seed, 2500*ms, wide), "seed %d", seed)
	}
}
