package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func TestAFaultySiblingCostsTheOthersAMoment(t *testing.T) {
	const replicas, rate, moment = 6, 1 << 20, 3 * time.Second
	long := chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 32 << 10}
	family := []Placement{relay("relay", "voter0")}
	for i := range replicas {
		family = append(family, replica(fmt.Sprint("replica", i), "relay"))
	}
	onWires := func(is func(*wire, *node) bool, spoil func(*wire)) func(*node) {
		return func(n *node) {
			for _, l := range n.w.network.wires {
				if is(l, n) {
					spoil(l)
				}
			}
		}
	}
	sends := func(l *wire, n *node) bool { return l.to == n.Name }
	receives := func(l *wire, n *node) bool { return l.from == n.Name }
	slow := func(l *wire) { l.rate = rate / 10 }
	faults := map[string]func(*node){
		"killed":          func(n *node) { n.crash(true) },
		"paused":          (*node).pause,
		"unreachable":     onWires(sends, (*wire).cut),
		"garbling":        onWires(sends, func(l *wire) { l.garbled = true }),
		"slow to send":    onWires(sends, slow),
		"slow to receive": onWires(receives, slow),
	}
	for name, fault := range faults {
		// The first replica is the head of the chain.
		for _, victim := range []int{1, replicas / 2} {
			t.Run(fmt.Sprint(name, " ", victim), func(t *testing.T) {
				script(t, family, func(w *world) {
					w.Discover, w.Feeds = true, 1
					for _, from := range w.nodes {
						for _, to := range w.nodes {
							l := w.wire(w.dice, from.Name, to.Name)
							l.rate, l.latency = rate, time.Millisecond
						}
					}
					w.nodes[0].wires[0].rate = 10 * rate
					for _, n := range w.nodes[1:] {
						n.crash(false)
						n.start()
						w.awaitCurrent(n)
					}
					w.runFor(2 * time.Second)
					before, began := w.last().process.follower.Status().BytesReceived, w.now
					w.create("import", long)
					w.runFor(time.Second / 2)
					fault(w.nodes[victim])
					var size uint64
					for i, n := range w.nodes[1:] {
						if i+1 != victim {
							w.awaitCurrent(n)
							size = n.process.follower.Status().BytesReceived - before
						}
					}
					var shared int
					for _, l := range w.network.wires {
						if l.to != "relay" && l.to != "voter0" && l.messages > 100 {
							shared++
						}
					}
					took, ideal := w.now-began, time.Duration(size)*time.Second/rate
					if shared < replicas/2 || took > ideal+moment {
						w.fail("%d links between siblings were used; the copy took %s, and needs %s", shared, took,
							ideal)
					}
					for _, l := range w.network.wires {
						l.rate = rate
					}
				})
			})
		}
	}
}

func TestWithoutDiscoverAReplicaDialsNoSibling(t *testing.T) {
	family := []Placement{relay("relay", "voter0")}
	for i := range 4 {
		family = append(family, replica(fmt.Sprint("replica", i), "relay"))
	}
	script(t, family, func(w *world) {
		for _, n := range w.nodes {
			n.wires[0].rate, n.wires[0].latency = 1<<20, time.Millisecond
		}
		w.nodes[0].wires[0].rate = 10 << 20
		w.runFor(2 * time.Second)
		w.create("import", chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 32 << 10})
		w.awaitCurrent(w.nodes...)
		for _, l := range w.network.wires {
			if l.to != "relay" && l.to != "voter0" {
				w.fail("%s has dialled %s", l.from, l.to)
			}
		}
	})
}
