package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// The others have never seen a better rate than the slow one gives.
func TestASiblingThatWasAlwaysSlowCostsTheOthersAMoment(t *testing.T) {
	const replicas, rate, moment = 6, 1 << 20, 4 * time.Second
	family := []Placement{relay("relay", "voter0")}
	for i := range replicas {
		family = append(family, replica(fmt.Sprint("replica", i), "relay"))
	}
	for _, slow := range []string{"replica0", "replica2"} {
		t.Run(slow, func(t *testing.T) {
			script(t, family, func(w *world) {
				for _, from := range w.nodes {
					for _, to := range w.nodes {
						l := w.wire(w.dice, from.Name, to.Name)
						l.rate, l.latency = rate, time.Millisecond
						if from.Name == slow || to.Name == slow {
							l.rate = rate / 5
						}
					}
				}
				w.nodes[0].wires[0].rate = 10 * rate
				w.Discover, w.Feeds = true, 1
				for _, n := range w.nodes[1:] {
					n.crash(false)
					n.start()
					w.awaitCurrent(n)
				}
				w.runFor(2 * time.Second)
				before, began := w.last().process.follower.Status().BytesReceived, w.now
				w.create("import", chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 32 << 10})
				w.awaitCurrent(w.last())
				size := w.last().process.follower.Status().BytesReceived - before
				if took, ideal := w.now-began, time.Duration(size)*time.Second/rate; took > ideal+moment {
					w.fail("the commit took %s, and needs %s", took, ideal)
				}
				for _, l := range w.network.wires {
					l.rate = rate
				}
			})
		})
	}
}

// If all passed over their siblings at once, the cascade would part into two, which then drift apart.
func TestACascadeThatOnlyLagsItsUpstreamStaysWhole(t *testing.T) {
	const replicas, rate = 8, 1 << 20
	besideARelay(t, replicas, func(w *world) {
		for _, l := range w.network.wires {
			if l.down.bytes = 0; l.from != "relay" {
				l.rate = rate
			}
		}
		w.create("import", chunktest.Shape{Depth: 1, Fanout: 200, LeafSize: 32 << 10})
		w.awaitCurrent(w.nodes...)
		var used []string
		for _, l := range w.network.wires {
			if l.from != "relay" && l.to != "relay" && l.down.bytes > rate/10 {
				used = append(used, l.from+"<"+l.to)
			}
		}
		if len(used) != replicas-1 {
			w.fail("the siblings used the links %v", used)
		}
	})
}
