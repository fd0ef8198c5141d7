package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// These cases starve nodes for less than any timer notices. A starved node here still does all its work in its turn.
const (
	starvedFor = 400 * time.Millisecond
	// noticedWithin covers three waits, the news of them, and a dial.
	noticedWithin = 3 * time.Second
	// byDetour is more than a middling commit needs to enter the region twice, and far less than starvedFor.
	byDetour = 100 * time.Millisecond
)

// starve lets each node run for a millisecond after each wait, and out of step with the others.
func (w *world) starve(wait time.Duration, nodes ...*node) (end func()) {
	var ended bool
	for _, n := range nodes {
		var again func()
		again = func() {
			if n.process.starved = !ended && !w.healed; n.process.starved {
				n.pause()
				w.after(wait, func() {
					n.resume()
					w.after(time.Millisecond, again)
				})
			}
		}
		w.after(w.upTo(wait), again)
	}
	return func() { ended = true }
}

// worstLagOf makes a commit in each gap, and returns the longest that any of the nodes lacked one.
func (w *world) worstLagOf(nodes []*node, commit chunktest.Shape, d time.Duration) (worst time.Duration) {
	const gap, looks = 330 * time.Millisecond, 10
	for range d / gap {
		w.primary.set("bot", w.graph.Tree(commit))
		for range looks {
			w.runFor(gap / looks)
			for _, n := range nodes {
				if position := n.process.store.Head().Position; position < w.primary.truth.head() {
					worst = max(worst, w.now-w.primary.truth.after(position).at)
				}
			}
		}
	}
	return worst
}

// requireUnharmed demands that the nodes soon do as well as if the starved ones were dead.
func (w *world) requireUnharmed(nodes []*node, commit chunktest.Shape, settling time.Duration) {
	w.requireAtMost(int(w.worstLagOf(nodes, commit, settling).Milliseconds()), 2000, "ms of lag were seen at first")
	w.requireAtMost(int(w.worstLagOf(nodes, commit, 8*time.Second).Milliseconds()), int(byDetour.Milliseconds()), "ms of lag remain")
}

func without(nodes []*node, left ...*node) []*node {
	return slices.DeleteFunc(slices.Clone(nodes), func(n *node) bool { return slices.Contains(left, n) })
}

func TestAStarvedRelayIsLeftForOneMoreCopyAndTakenBack(t *testing.T) {
	for list, spares := range spareLists {
		t.Run(list, func(t *testing.T) {
			inRegion(t, spares, func(r *region) {
				end := r.starve(starvedFor, r.relay)
				r.requireUnharmed(r.replicas, tinyCommit, noticedWithin)
				r.requireCopies(r.write(middlingCommit, 0.2, 10*time.Second), 2.3)
				end()
				r.write(middlingCommit, 0.1, backWithin+time.Second)
				r.requireWell(middlingCommit)
			})
		})
	}
}

func TestARelayLeavesAStarvedRelay(t *testing.T) {
	script(t, []Placement{relay("left", "voter0"), relay("right", "voter0"), relay("tip", "left", "right")}, func(w *world) {
		w.watching = true
		w.settle(tenMilliseconds)
		end := w.starve(starvedFor, w.nodes[0])
		w.requireUnharmed(w.nodes[1:], bigRecord, noticedWithin)
		end()
		w.runFor(backWithin + time.Second)
		w.requireParent(w.last(), "left")
	})
}

func TestAStarvedFarCourierIsReplaced(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.relay.crash(false)
		r.trickle(5 * time.Second)
		courier := r.courier()
		r.replicas = without(r.replicas, courier)
		r.starve(starvedFor, courier)
		r.requireUnharmed(r.replicas, tinyCommit, noticedWithin)
		r.requireCopies(r.write(middlingCommit, 0.2, 10*time.Second), 2.2)
	})
}

func TestAStarvedNearCourierIsReplaced(t *testing.T) {
	besideARelay(t, nearReplicas, func(w *world) {
		w.watching = true
		w.settle(byRegion)
		w.primary.set("long", w.graph.Tree(bigRecord))
		w.runFor(time.Second)
		direct := w.directTakers()
		couriers := slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !slices.Contains(direct[:3], n.Name) })
		w.starve(overlooked, couriers...)
		w.requireUnharmed(without(w.nodes, couriers...), bigRecord, noticedWithin)
	})
}

// overlooked is a wait for which the takers of a near courier would not leave it by themselves.
const overlooked = 95 * time.Millisecond

func TestStarvedNodesDelayNoSoundReplica(t *testing.T) {
	for seed := range uint64(4) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			inRegion(t, nil, func(r *region) {
				d := newDice(seed, 0)
				starved := []*node{r.relay, r.nodes[d.IntN(2)]}
				for _, i := range d.Perm(regionReplicas)[:regionReplicas/3] {
					starved = append(starved, r.replicas[i])
				}
				for _, n := range starved {
					r.starve(150*time.Millisecond+d.upTo(starvedFor), n)
				}
				r.requireUnharmed(without(r.replicas, starved...), tinyCommit, 3*noticedWithin)
			})
		})
	}
}

func TestNobodyMovesWhenAllAreStarved(t *testing.T) {
	for list, spares := range spareLists {
		t.Run(list, func(t *testing.T) {
			inRegion(t, spares, func(r *region) {
				r.trickle(time.Second)
				for range 3 {
					end := r.starve(overlooked, r.nodes...)
					r.requireAtHome(4 * time.Second)
					end()
					r.requireAtHome(2 * time.Second)
				}
			})
		})
	}
}

func (r *region) requireAtHome(d time.Duration) {
	for end := r.now + d; r.now < end; {
		r.write(tinyCommit, 0.02, 100*time.Millisecond)
		for _, n := range r.replicas {
			r.requireParent(n, r.relay.Name)
		}
	}
}

func TestReplicasThatCannotShareACopyStayWithAStarvedRelay(t *testing.T) {
	inRegion(t, []string{"east"}, func(r *region) {
		r.Discover = false
		for _, n := range r.replicas {
			r.restart(n)
		}
		r.runFor(5 * time.Second)
		r.starve(starvedFor, r.relay)
		r.requireAtHome(8 * time.Second)
	})
}

// The way round takes a second copy, and this link has room for one.
func TestReplicasGoBackToAStarvedRelayIfTheDetourFillsTheLink(t *testing.T) {
	inRegion(t, nil, func(r *region) {
		r.starve(starvedFor, r.relay)
		r.requireUnharmed(r.replicas, tinyCommit, noticedWithin)
		r.write(middlingCommit, 0.7, 12*time.Second)
		for range 15 {
			r.write(middlingCommit, 0.7, time.Second)
			for _, n := range r.replicas {
				r.requireParent(n, r.relay.Name)
			}
		}
		r.requireLagWithin(4 * time.Second)
		r.requireCurrentAfter(8*time.Second, r.replicas) // two copies would leave a backlog of 11 s
	})
}
