package sim

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
)

// bigRecord is too long to race, and short enough to travel with its entry.
var bigRecord = chunktest.Shape{Depth: 1, Fanout: 6, LeafSize: 32 << 10}

func twoRelays() []Placement {
	return []Placement{relay("left", "voter0"), relay("right", "voter0"), replica("tip", "left", "right")}
}

// settle gives all links one speed, and restarts the nodes so that they measure them and take up the world's settings.
func (w *world) settle(latency func(from, to string) time.Duration) {
	w.primary.set("main", w.graph.Tree(shape))
	for _, n := range w.nodes {
		n.crash(false)
		for to := range w.network.listening {
			l := w.wire(w.dice, n.Name, to)
			l.latency, l.rate = latency(n.Name, to), 10<<20
		}
		n.start()
	}
	w.runFor(time.Minute)
	w.countRecords()
}

func tenMilliseconds(string, string) time.Duration { return 10 * time.Millisecond }

// countRecords returns how many each wire has carried since the last call, as "from<to".
func (w *world) countRecords() map[string]int {
	counts := map[string]int{}
	for _, l := range w.network.wires {
		if l.records > 0 {
			counts[l.from+"<"+l.to], l.records = l.records, 0
		}
	}
	return counts
}

func (w *world) requireRecords(want map[string]int) {
	if got := w.countRecords(); fmt.Sprint(got) != fmt.Sprint(want) {
		w.fail("the wires carried %v, and should have carried %v", got, want)
	}
}

// requireShownWithin makes a small change, which n must show in time.
func (w *world) requireShownWithin(n *node, limit time.Duration) {
	w.primary.set("main", w.graph.Tree(shape))
	if w.runFor(limit); !reflect.DeepEqual(n.process.store.Head(), w.primary.store.Head()) {
		w.fail("%s does not show a change after %s: %+v", n.Name, limit, n.process.follower.Status())
	}
}

func TestNoChangeWaitsForAFeedThatFails(t *testing.T) {
	for name, fault := range map[string]func(left, tip *node){
		"killed":     func(left, _ *node) { left.crash(true) },
		"paused":     func(left, _ *node) { left.pause() },
		"cut above":  func(left, _ *node) { left.wires[0].cut() },
		"cut below":  func(_, tip *node) { tip.wires[0].cut() },
		"late":       func(_, tip *node) { tip.wires[0].lag = 300 * time.Millisecond },
		"cut, spare": func(_, tip *node) { tip.wires[1].cut() },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, twoRelays(), func(w *world) {
				w.settle(tenMilliseconds)
				fault(w.nodes[0], w.last())
				for range 200 {
					w.requireShownWithin(w.last(), 25*time.Millisecond)
				}
			})
		})
	}
}

func TestOnlySmallEntriesComeTwice(t *testing.T) {
	for feeds, copies := range map[int]map[string]int{1: {}, 2: {"tip<right": 10}} {
		t.Run(fmt.Sprint(feeds), func(t *testing.T) {
			script(t, twoRelays(), func(w *world) {
				w.Feeds = feeds
				w.settle(tenMilliseconds)
				for range 10 {
					w.primary.set("small", w.graph.Tree(shape))
					w.primary.set("big", w.graph.Tree(bigRecord))
					w.create("shipped", shape)
					w.runFor(time.Second)
				}
				copies["left<voter0"], copies["right<voter0"], copies["tip<left"] = 30, 30, 30
				w.requireRecords(copies)
			})
		})
	}
}

func TestABacklogCrossesASlowLineOnce(t *testing.T) {
	script(t, twoRelays(), func(w *world) {
		w.settle(tenMilliseconds)
		for _, l := range w.last().wires {
			l.rate, l.grain = 1.25e6, 20*time.Millisecond
		}
		for i := range 160 {
			if w.primary.set("main", w.graph.Tree(bigRecord)); i >= 50 {
				w.runFor(260 * time.Millisecond)
			}
		}
		w.awaitCurrent(w.last())
		w.requireRecords(map[string]int{"left<voter0": 160, "right<voter0": 160, "tip<left": 160})
	})
}

func TestANodeLeavesAParentWhoseOwnLinkIsTooSlow(t *testing.T) {
	script(t, twoRelays(), func(w *world) {
		w.settle(tenMilliseconds)
		tip := w.last()
		tip.wires[0].rate, tip.wires[0].grain = 200e3, 20*time.Millisecond
		for range 200 {
			w.primary.set("main", w.graph.Tree(bigRecord))
			w.runFor(250 * time.Millisecond)
			if node := tip.process.follower.Status(); node.State != status.Ready {
				w.fail("the replica refuses reads: %+v", node)
			}
		}
		tip.wires[0].rate = 10 << 20
	})
}

func TestARingCarriesNoEntryBack(t *testing.T) {
	script(t, []Placement{relay("a", "voter0", "c"), relay("b", "a"), relay("c", "b")}, func(w *world) {
		w.settle(tenMilliseconds)
		for range 10 {
			w.requireShownWithin(w.last(), time.Second)
		}
		w.requireRecords(map[string]int{"a<voter0": 10, "b<a": 10, "c<b": 10})
	})
}

// Each name starts with its region, and regions are 40 ms apart.
func byRegion(from, to string) time.Duration {
	if from[0] == to[0] {
		return time.Millisecond
	}
	return 40 * time.Millisecond
}

func TestRelaysFindShortCutsAndReplicasSpareTheVoters(t *testing.T) {
	nodes := []Placement{
		relay("a1", "voter0"), relay("b1", "a1"), relay("c1", "b1"), relay("c2", "b1"), replica("c-replica", "c1"),
	}
	script(t, nodes, func(w *world) {
		w.Discover = true
		w.settle(byRegion)
		for range 10 {
			w.requireShownWithin(w.last(), 45*time.Millisecond)
			// The entries that overtake a big one wait for it, and do not have to come again.
			w.primary.set("big", w.graph.Tree(bigRecord))
			w.runFor(100 * time.Millisecond)
			w.requireShownWithin(w.last(), 95*time.Millisecond)
			w.runFor(time.Second)
		}
		for _, n := range w.nodes {
			node := n.process.follower.Status()
			if node.Feeds[0] != n.Upstreams[0] || len(node.Problems) > 0 {
				w.fail("%s has left the listed tree: %+v", n.Name, node)
			}
		}
		if feeds := w.last().process.follower.Status().Feeds; !slices.Equal(feeds, []string{"c1", "c2"}) {
			w.fail("the replica takes from %v", feeds)
		}
		for wire := range w.countRecords() {
			if strings.HasPrefix(wire, "c-replica<voter") {
				w.fail("%s carried entries", wire)
			}
		}
		open := 0
		for _, s := range w.last().process.sockets {
			if s.serves("follow") {
				open++
			}
		}
		if open != 2 {
			w.fail("the replica keeps %d links for two feeds", open)
		}
	})
}
