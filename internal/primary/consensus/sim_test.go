package consensus

import (
	"flag"
	"fmt"
	"runtime"
	"runtime/debug"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	seeds     = flag.Uint64("seeds", 150, "how many seeds to simulate")
	firstSeed = flag.Uint64("seed", 1, "the first seed to simulate")
	trace     = flag.Bool("changes", false, "print every change of a voter's state")
)

const (
	faultyTime = 30 * time.Second
	// healingTime is far above an election, as the last faults may leave delays of seconds behind.
	healingTime = 30 * time.Second
)

func (w *world) clients() {
	if w.healed {
		return
	}
	if n := pick(w, w.nodes...); n.core != nil && w.now >= n.pausedUntil {
		if w.random.IntN(2) == 0 {
			n.read()
		} else if w.premises && w.random.IntN(4) > 0 {
			n.swapUnproven()
		} else {
			n.swap(w.random.IntN(8) == 0)
		}
	}
	w.after(time.Duration(w.random.ExpFloat64()*float64(30*time.Millisecond)), w.clients)
}

// victim is the leader as often as not.
func (w *world) victim() *simNode {
	if leader := w.leader(); leader != nil && w.random.IntN(2) == 0 {
		return leader
	}
	return pick(w, w.nodes...)
}

func (w *world) leader() (leader *simNode) {
	for _, n := range w.nodes {
		if n.core != nil && n.core.reign != nil && (leader == nil || n.core.state.Term > leader.core.state.Term) {
			leader = n
		}
	}
	return leader
}

func (w *world) outage() time.Duration {
	return time.Duration(w.random.Int64N(int64(pick(w, 50*time.Millisecond, time.Second, 4*time.Second))))
}

// nextFault draws a case of faults.
func (w *world) nextFault() int {
	const firstOfLinks, kindsOfLinks, kinds = 11, 2, 15
	if w.badLinks {
		return w.random.IntN(kinds)
	}
	kind := w.random.IntN(kinds - kindsOfLinks)
	if kind >= firstOfLinks {
		kind += kindsOfLinks
	}
	return kind
}

func (w *world) faults() {
	if w.healed {
		return
	}
	switch n := w.victim(); w.nextFault() {
	case 0, 1:
		w.restart(n, w.outage())
	case 2:
		n.pausedUntil = w.now + w.outage()
	case 3, 4:
		w.isolate(n, w.outage())
	case 5:
		w.sever(n, pick(w, w.nodes...), w.outage())
	case 6, 7:
		w.rollBack(n)
	case 8:
		// The hard case: two voters go on, one of them forgets, and the other is cut off.
		w.isolate(pick(w, w.nodes...), time.Second)
		w.after(time.Second, func() {
			w.rollBack(pick(w, w.nodes...))
			w.after(w.around(4*w.latency), func() { w.isolate(w.victim(), 3*time.Second) })
		})
	case 9:
		if w.random.IntN(3) == 0 {
			for _, each := range w.nodes {
				w.restart(each, w.outage())
			}
		}
		n.hangUp()
	case 10:
		n.rottenUntil = w.now + 4*time.Second
	case 11:
		w.after(w.outage(), w.slowDown(n, pick(w, 100*time.Millisecond, time.Second), 0))
	case 12:
		w.after(2*w.outage(), w.cutOneLink(n))
	default:
		w.changeMembers()
	}
	n := pick(w, w.nodes...)
	n.copies = append(n.copies, n.disk.clone())
	w.after(time.Duration(w.random.ExpFloat64()*float64(w.faultGap)), w.faults)
}

func (w *world) restart(n *simNode, outage time.Duration) {
	if n.core != nil {
		n.crash()
		w.after(outage, n.start)
	}
}

func (w *world) sever(from, to *simNode, outage time.Duration) {
	way := [2]string{from.name, to.name}
	w.cut[way] = true
	w.after(outage, func() { delete(w.cut, way) })
}

func (w *world) isolate(n *simNode, outage time.Duration) {
	for _, other := range w.nodes {
		w.sever(n, other, outage)
		w.sever(other, n, outage)
	}
}

// rollBack gives a node an old disk, an empty one, or one without a Raft log or a store, as long as a majority keeps
// theirs.
func (w *world) rollBack(n *simNode) {
	allowed := (len(w.membership().Voters()) - 1) / 2
	if w.standbys > 0 {
		allowed = min(allowed, 1) // the group may be about to shrink
	}
	for _, other := range w.nodes {
		if _, member := w.membership().Find(other.name); other != n && other.forgetful && member {
			allowed--
		}
	}
	if allowed < 1 || n.core == nil {
		return
	}
	w.restart(n, w.outage()/4)
	n.forgetful, n.forgotAt = true, w.last
	switch kind := w.random.IntN(6); {
	case kind == 0:
		n.disk = simDisk{blobs: map[uint64]bool{}}
		w.reached["empty disk"]++
	case kind == 1:
		n.disk.log = Record{}
	case kind == 2:
		n.disk.machine, n.disk.blobs = simMachine{}, map[uint64]bool{}
	case len(n.copies) > 0:
		n.disk = pick(w, pick(w, n.copies...), n.copies[len(n.copies)-1]).clone()
		w.reached["old disk"]++
	}
}

// changeMembers never asks for fewer than three voters.
func (w *world) changeMembers() {
	origin, now := pick(w, w.nodes...), w.membership()
	if w.standbys == 0 || origin.core == nil || w.now < origin.pausedUntil || w.now < w.changingUntil {
		return
	}
	change := Change{Name: pick(w, w.nodes...).name}
	_, exists := now.Find(change.Name)
	replacing := slices.ContainsFunc(now.Members, func(m Member) bool { return m.Replaces != "" })
	switch {
	case replacing || exists && len(now.Voters()) <= 3:
		return
	case exists:
		change = Change{Remove: change.Name}
	case len(now.Voters()) >= 3 && w.random.IntN(2) == 0:
		change.Remove = pick(w, now.Voters()...)
	}
	id := origin.core.NextID()
	origin.core.SubmitChange(change)
	origin.after(time.Second, func() { origin.core.Abandon(id) })
	w.changingUntil = w.now + clientPatience
}

// converge demands that every member takes a write and a read again.
func (w *world) converge() {
	w.healed = true
	w.run(5 * time.Second)
	settled := w.runUntil(healingTime, func() bool {
		return !slices.ContainsFunc(w.membership().Members, func(m Member) bool {
			n := w.node(m.Name)
			return m.Learner || m.Replaces != "" || n.core == nil || !n.core.fit() || n.core.leader == "" ||
				n.machine.Applied.Index < w.last
		})
	})
	if !settled {
		violated("no convergence: %s", w.describe())
	}
	for _, member := range w.membership().Members {
		n := w.node(member.Name)
		swap, read := n.swap(true), n.read()
		if !w.runUntil(clientPatience, func() bool { return swap.done && read.done }) {
			violated("no convergence: %s answers no client: %s", n.name, w.describe())
		}
	}
}

func (w *world) describe() (text string) {
	for _, n := range w.nodes {
		text += "\n" + n.describe()
	}
	return text
}

func (n *simNode) describe() string {
	c := n.core
	if c == nil {
		return fmt.Sprintf("%s: down, forgetful %t", n.name, n.forgetful)
	}
	return fmt.Sprintf("%s: term %d leader %q log %v..%v commit %d applied %d bound %v voters %v doubting %t sound "+
		"%t forgetful %t",
		n.name, c.state.Term, c.leader, c.log.base, c.log.last(), c.state.Commit, c.checkpoint.Applied.Index,
		c.recovery.bound,
		c.checkpoint.Voters(), c.node == nil, c.state.Sound, n.forgetful)
}

// simulate returns the first broken promise, or a panic of Raft's.
func simulate(seed uint64, adjust func(*scenario)) (w *world, failure string) {
	w = newWorld(seed, adjust)
	defer func() {
		switch reason := recover().(type) {
		case nil:
		case violation:
			failure = string(reason)
		default:
			failure = fmt.Sprintf("panic: %v\n%s", reason, debug.Stack())
		}
	}()
	w.clients()
	if w.notes {
		w.after(time.Second, w.killsBesideAnAbsentVoter)
	}
	if w.slowDisks {
		w.after(time.Second, w.slowADisk)
	}
	if w.cleanStops {
		w.after(time.Second, w.faultsAroundFarewells)
	} else {
		w.after(time.Second, w.faults)
	}
	w.run(faultyTime)
	w.converge()
	w.endure()
	w.checkLinearizable()
	return w, ""
}

var rarePaths = []string{"swap", "read", "fetch", "snapshot", "membership", "progress reset", "old disk",
	"empty disk", "detour", "slow leader", "half-cut voter"}

func TestSimulation(t *testing.T) { simulateSeeds(t, nil, rarePaths...) }

func TestSimulationWithBadLinks(t *testing.T) {
	simulateSeeds(t, func(s *scenario) { s.badLinks = true }, rarePaths...)
}

func TestSimulationWithPremises(t *testing.T) {
	simulateSeeds(t, func(s *scenario) { s.premises = true }, "premise held", "false premise")
}

func simulateSeeds(t *testing.T, adjust func(*scenario), mustReach ...string) {
	var mu sync.Mutex
	var workers sync.WaitGroup
	reached, count := map[string]int{}, uint64(runtime.GOMAXPROCS(0))
	for worker := range count {
		workers.Go(func() {
			for seed := *firstSeed + worker; seed < *firstSeed+*seeds && !t.Failed(); seed += count {
				w, failure := simulate(seed, adjust)
				assert.Empty(t, failure, "-seed %d -seeds 1: at %s in %+v", seed, w.now, w.scenario)
				mu.Lock()
				for path, times := range w.reached {
					reached[path] += times
				}
				mu.Unlock()
			}
		})
	}
	workers.Wait()
	t.Log(reached)
	if *seeds >= 100 && !t.Failed() {
		for _, path := range mustReach {
			assert.Positive(t, reached[path], path)
		}
	}
}

func TestASeedRepeats(t *testing.T) {
	for seed := range uint64(5) {
		for _, adjust := range []func(*scenario){nil, func(s *scenario) { s.badLinks = true }} {
			first, _ := simulate(seed, adjust)
			second, _ := simulate(seed, adjust)
			require.Equal(t, first.events.Added(), second.events.Added())
			require.Equal(t, first.states, second.states)
		}
	}
}

func TestTheSimulationCatchesPlantedBugs(t *testing.T) {
	ofLinks := []string{"keep a slow leader", "take no detour", "keep a half-cut leader"}
	ofPremises := []string{"take a write that has missed another"}
	for _, bug := range slices.Concat([]string{
		"trust the disk", "vote without catching up", "acknowledge before the sync", "acknowledge without the data",
		"a leader reads alone", "forget what was proposed", "resend into a new term at once",
	}, ofLinks, ofPremises) {
		t.Run(bug, func(t *testing.T) {
			t.Parallel()
			plant := func(s *scenario) {
				s.bug, s.badLinks, s.premises = bug, slices.Contains(ofLinks, bug), slices.Contains(ofPremises, bug)
			}
			for seed := range uint64(500) {
				if _, failure := simulate(seed, plant); failure != "" {
					t.Logf("seed %d: %.100s", seed, failure)
					return
				}
			}
			t.Error("no seed caught it")
		})
	}
}

func TestAnEntryThatItsLeaderCannotSupplyDoesNotWedgeTheLog(t *testing.T) {
	for _, c := range []struct {
		down        int
		slowFailure time.Duration
	}{{0, 0}, {1, 0}, {0, 2 * time.Second}, {1, 2 * time.Second}} {
		w := newWorld(1, func(s *scenario) {
			*s = scenario{voters: 3, latency: time.Millisecond, sync: time.Millisecond, slowFailure: c.slowFailure}
		})
		w.healed = true
		w.run(3 * time.Second)
		leader := w.leader()
		others := slices.DeleteFunc(slices.Clone(w.nodes), func(n *simNode) bool { return n == leader })
		leader.rottenUntil = time.Hour
		if c.down > 0 {
			others[1].crash()
		}
		doomed := leader.swap(true)
		w.run(3 * clientPatience)
		next := others[0].swap(false)
		require.True(t, w.runUntil(clientPatience, func() bool { return next.done }), w.describe())
		require.Zero(t, doomed.index)
	}
}

func TestAVoterCatchesUpWhileTheOthersWriteAndCompact(t *testing.T) {
	for seed := range uint64(50) {
		w := newWorld(seed, func(s *scenario) { *s = scenario{voters: 3, latency: s.latency, sync: s.sync} })
		w.healed = true
		w.run(3 * time.Second)
		leader := w.leader()
		late := w.nodes[(slices.Index(w.nodes, leader)+1)%len(w.nodes)]
		leader.every(30*time.Millisecond, func() { leader.swap(false) })
		w.restart(late, 10*time.Second)
		if seed%2 == 0 {
			late.disk, late.forgetful = simDisk{}, true
		}
		w.run(10*time.Second + healingTime)
		copies := w.reached["snapshot"]
		require.Positive(t, copies, "seed %d: the log was not compacted", seed)

		swap := late.swap(false)
		w.run(10 * time.Second)
		require.True(t, swap.done && late.core.fit(), "seed %d: %s", seed, w.describe())
		require.Equal(t, copies, w.reached["snapshot"], "seed %d: it still needs snapshots", seed)
	}
}

// TestFailover times, in simulated time, how long a write through a follower takes when the leader has just gone.
func TestFailover(t *testing.T) {
	for _, c := range []struct {
		name    string
		latency time.Duration
		silent  bool
		limit   time.Duration
	}{
		{"killed", time.Millisecond, false, time.Second},
		{"silent", time.Millisecond, true, 2 * time.Second},
		{"killed far away", 40 * time.Millisecond, false, 2 * time.Second},
		{"silent far away", 40 * time.Millisecond, true, 2 * time.Second},
	} {
		var times []time.Duration
		for seed := range uint64(100) {
			w := newWorld(seed, func(s *scenario) {
				*s = scenario{voters: 3 + 2*int(seed%2), latency: c.latency, sync: time.Millisecond}
			})
			w.healed = true
			w.run(3 * time.Second)
			leader := w.leader()
			term := leader.core.state.Term
			w.run(5*time.Second + w.around(time.Second))
			require.Equal(t, term, w.leader().core.state.Term, "an election without a fault")
			leader.core = nil
			if !c.silent {
				leader.hangUp()
			}
			op := w.nodes[(slices.Index(w.nodes, leader)+1)%len(w.nodes)].swap(false)
			require.True(t, w.runUntil(clientPatience, func() bool { return op.done }))
			times = append(times, op.ended-op.began)
		}
		slices.Sort(times)
		t.Logf("%s: median %s, p99 %s, worst %s", c.name, times[len(times)/2], times[len(times)*99/100],
			times[len(times)-1])
		assert.Less(t, times[len(times)-1], c.limit, c.name)
	}
}

func TestAVotersCommandsStayInOrderAcrossAnElection(t *testing.T) {
	for seed := range uint64(20) {
		w := newWorld(seed, func(s *scenario) {
			// With any more latency the simulated network would reorder messages, which a real link does not.
			*s = scenario{voters: 3, latency: time.Nanosecond, sync: 5 * time.Millisecond}
		})
		w.healed = true
		w.run(3 * time.Second)
		leader := w.leader()
		writer := w.nodes[(slices.Index(w.nodes, leader)+1+int(seed%2))%len(w.nodes)]
		var swaps []*operation
		for i := range 1000 {
			if i == 20 {
				leader.core = nil
				leader.hangUp()
			}
			swaps = append(swaps, writer.swap(false))
			w.run(time.Millisecond)
		}
		w.run(time.Second)
		for i, swap := range swaps[1:] {
			require.Greater(t, swap.index, swaps[i].index, "seed %d, command %d", seed, i+1)
		}
	}
}
