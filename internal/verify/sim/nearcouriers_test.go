package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

const nearReplicas = 14

// besideARelay plays a case in which all replicas are a millisecond from their relay, and from each other.
func besideARelay(t *testing.T, replicas int, do func(w *world)) {
	nodes := []Placement{relay("relay", "voter0")}
	for i := range replicas {
		nodes = append(nodes, replica(fmt.Sprint("replica", i), "relay"))
	}
	script(t, nodes, func(w *world) {
		w.Discover = true
		w.settle(byRegion)
		do(w)
	})
}

// directTakers returns the replicas that the relay has sent a record since the last count.
func (w *world) directTakers() (names []string) {
	for wire := range w.countRecords() {
		if name, ok := strings.CutSuffix(wire, "<relay"); ok {
			names = append(names, name)
		}
	}
	slices.Sort(names)
	return names
}

func (w *world) requireCurrentAfter(d time.Duration, nodes []*node) {
	w.runFor(d)
	for _, n := range nodes {
		if !n.isCurrent() {
			w.fail("%s lacks a commit after %s: %+v", n.Name, d, n.process.follower.Status())
		}
	}
}

func TestARelaySendsLongRecordsToAFewAndSmallOnesToAll(t *testing.T) {
	besideARelay(t, nearReplicas, func(w *world) {
		for range 5 {
			w.primary.set("long", w.graph.Tree(bigRecord))
			w.requireCurrentAfter(90*time.Millisecond, w.nodes)
			long := w.directTakers()
			w.primary.set("small", w.graph.Tree(shape))
			w.requireCurrentAfter(43*time.Millisecond, w.nodes)
			if small := w.directTakers(); len(long) != 6 || len(small) != nearReplicas {
				w.fail("the relay sent a long record to %v, and a small one to %v", long, small)
			}
			w.runFor(time.Second)
		}
	})
}

func TestAFaultyNearCourierCostsItsTakersAMomentOnce(t *testing.T) {
	for name, fault := range courierFaults {
		t.Run(name, func(t *testing.T) {
			besideARelay(t, nearReplicas, func(w *world) {
				w.primary.set("long", w.graph.Tree(bigRecord))
				w.runFor(time.Second)
				courier := w.directTakers()[0]
				at := slices.IndexFunc(w.nodes, func(n *node) bool { return n.Name == courier })
				others := slices.Delete(slices.Clone(w.nodes), at, at+1)
				fault(w.nodes[at])
				delayed := map[*node]int{}
				for range 20 {
					w.primary.set("long", w.graph.Tree(bigRecord))
					w.primary.set("small", w.graph.Tree(shape))
					w.runFor(90 * time.Millisecond)
					for _, n := range others {
						if n.isCurrent() {
							continue
						}
						if delayed[n]++; delayed[n] > 1 {
							w.fail("%s is delayed again", n.Name)
						}
					}
					w.requireCurrentAfter(300*time.Millisecond, others)
				}
			})
		})
	}
}

// The relay's uplink has room for half of its replicas. If a delay made them take their own copies, they would never catch up.
func TestReplicasOfARelayWithANarrowUplinkRecoverFromAStall(t *testing.T) {
	const replicas, copiesThatFit, gap = 24, 12, 100 * time.Millisecond
	besideARelay(t, replicas, func(w *world) {
		write := func(d time.Duration) {
			for range d / gap {
				w.primary.set("bot", w.graph.Tree(middlingCommit))
				w.runFor(gap)
			}
		}
		write(gap)
		records, err := w.primary.store.Records(w.primary.store.Head().Position-1, 0)
		w.must(err, "the primary", "read its log")
		uplink := &line{shared: true}
		for _, n := range w.nodes[1:] {
			l := w.wire(w.dice, n.Name, "relay")
			l.down.line, l.rate = uplink, float64(copiesThatFit*len(records[0].Bundle))/gap.Seconds()
		}
		stalled := w.nodes[1:][:replicas/2]
		for _, n := range stalled {
			n.pause()
		}
		write(2 * time.Second)
		for _, n := range stalled {
			n.resume()
		}
		write(8 * time.Second)
		w.requireCurrentAfter(gap, w.nodes)
	})
}

// betweenReplicas takes the wires that siblings would use, whether or not they have yet.
func (w *world) betweenReplicas(do func(*wire)) {
	for _, from := range w.nodes[1:] {
		for _, to := range w.nodes[1:] {
			do(w.wire(w.dice, from.Name, to.Name))
		}
	}
}

// sortedLags makes a long commit in each gap. It returns how far the last node was behind after each, in milliseconds.
func (w *world) sortedLags(d, gap time.Duration) (lags []int) {
	for range d / gap {
		w.primary.set("long", w.graph.Tree(middlingCommit))
		w.runFor(gap)
		var lacking reflog.Position
		for _, n := range w.nodes {
			lacking = max(lacking, w.primary.store.Head().Position-n.process.store.Head().Position)
		}
		lags = append(lags, int(lacking)*int(gap.Milliseconds()))
	}
	slices.Sort(lags)
	return lags
}

func TestReplicasThatAreWalledOffFromEachOtherTryACourierOnlyBriefly(t *testing.T) {
	besideARelay(t, nearReplicas, func(w *world) {
		w.betweenReplicas((*wire).cut)
		for _, n := range w.nodes[1:] {
			w.restart(n)
		}
		w.awaitCurrent(w.nodes...)
		lags := w.sortedLags(40*time.Second, 250*time.Millisecond)
		w.requireAtMost(slices.Max(lags), 1000, "ms of lag were seen")
	})
}

// A courier can pass on a quarter of what is written, and the relay has room for all. Each replica must find that out for
// itself, and tries again after a pause, so only the usual lag is short.
func TestReplicasWithNarrowLinksToEachOtherTakeTheirOwnCopies(t *testing.T) {
	besideARelay(t, nearReplicas, func(w *world) {
		w.betweenReplicas(func(l *wire) { l.rate, l.grain = 100e3, 20*time.Millisecond })
		w.sortedLags(15*time.Second, 250*time.Millisecond)
		lags := w.sortedLags(20*time.Second, 250*time.Millisecond)
		w.requireAtMost(lags[len(lags)/2], 2000, "ms was the median lag")
	})
}
