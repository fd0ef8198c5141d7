package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// One copy takes 16 s.
const copyRate, copySize = 512 << 10, 8 << 20

func copyingFamily() []Placement {
	family := []Placement{relay("relay", "voter0")}
	for i := range 4 {
		family = append(family, replica(fmt.Sprint("replica", i), "relay"))
	}
	return family
}

// prepareCopy empties some nodes and leaves them down, while the others get data and prune its log.
func (w *world) prepareCopy(emptied []*node) {
	for _, n := range emptied {
		n.wipe()
	}
	// The leaves compress to about 9/16.
	w.create("import", chunktest.Shape{Depth: 2, Fanout: 32, LeafSize: copySize / 1024 * 16 / 9})
	w.churnFor(hold + 30*time.Second)
	for _, from := range w.nodes {
		for _, to := range w.nodes {
			l := w.wire(w.dice, from.Name, to.Name)
			l.rate, l.latency = copyRate, time.Millisecond
		}
	}
	w.nodes[0].wires[0].rate = copyRate
}

// A relay and its replicas start empty together, and the fault comes after 10 s.
func TestAnEmptyTreeSharesOneCopyThroughFaults(t *testing.T) {
	losePower := func(away time.Duration, nodes ...*node) {
		for _, n := range nodes {
			n.crash(true)
		}
		nodes[0].w.runFor(away)
		for _, n := range nodes {
			n.start()
		}
	}
	faults := map[string]func(w *world){
		"none":                      func(*world) {},
		"a replica loses power":     func(w *world) { losePower(time.Second, w.last()) },
		"the relay loses power":     func(w *world) { losePower(time.Second, w.nodes[0]) },
		"all lose power":            func(w *world) { losePower(time.Second, w.nodes...) },
		"all are away for a minute": func(w *world) { losePower(time.Minute, w.nodes...) },
		"the top link garbles": func(w *world) {
			w.nodes[0].wires[0].garbled = true
			w.runFor(time.Second)
			w.nodes[0].wires[0].mend()
		},
	}
	for name, fault := range faults {
		t.Run(name, func(t *testing.T) {
			script(t, copyingFamily(), func(w *world) {
				w.prepareCopy(w.nodes)
				for _, n := range w.nodes {
					n.start()
				}
				w.runFor(10 * time.Second)
				for _, n := range w.nodes {
					if got := n.process.follower.Status().BytesReceived; got < copySize/3 || !n.process.store.HasGap() {
						w.fail("%s has %d bytes of %d after 10 s", n.Name, got, copySize)
					}
				}
				before := map[*process]uint64{}
				for _, n := range w.nodes {
					before[n.process] = n.process.follower.Status().BytesReceived
				}
				fault(w)
				began := w.now
				w.awaitCurrent(w.nodes...)
				for _, n := range w.nodes {
					if got := n.process.follower.Status().BytesReceived - before[n.process]; got > copySize*7/10 {
						w.fail("%s took another %d bytes of %d", n.Name, got, copySize)
					}
				}
				if took := w.now - began; took > copySize/copyRate*time.Second {
					w.fail("the rest took %s, longer than a whole copy", took)
				}
			})
		})
	}
}

// The late replica ends 14 s after the others, which is longer than a shipment is kept without a reader.
func TestALateReplicaTakesTheCopyFromASibling(t *testing.T) {
	script(t, copyingFamily(), func(w *world) {
		late, relay := w.last(), w.nodes[0]
		w.prepareCopy(w.nodes[1:])
		for _, n := range w.nodes[1 : len(w.nodes)-1] {
			n.start()
		}
		w.runFor(14 * time.Second)
		late.start()
		w.awaitCurrent(w.nodes...)
		sent := 0
		for _, l := range w.network.wires {
			if l.to == relay.Name {
				sent += l.bulkBytes
			}
		}
		if sent > copySize*6/5 {
			w.fail("the relay sent %d bytes for a copy of %d", sent, copySize)
		}
	})
}
