package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

// several is a tree whose shipment is on its way for a while, even on the fastest link.
var several = chunktest.Shape{Depth: 1, Fanout: 40, LeafSize: 32 << 10}

// The relays are each other's spare upstream.
var diamond = []Placement{
	relay("left", "voter0", "right"), relay("right", "voter0", "left"), replica("replica", "left", "right"),
}

func TestASpoiltShipmentLeavesNothingBehind(t *testing.T) {
	faults := map[string]func(w *world){
		"undisturbed": func(*world) {},
		"reset":       func(w *world) { w.nodes[0].wires[0].reset() },
		"cut": func(w *world) {
			w.nodes[0].wires[0].cut()
			w.nodes[1].wires[0].cut()
		},
		"corrupted": func(w *world) {
			for _, l := range w.network.wires {
				l.garbled = true
			}
		},
		"relay killed": func(w *world) { w.nodes[0].crash(true) },
		"origin restarted": func(w *world) {
			w.primary.voters[0].stop()
			w.primary.voters[0].start()
		},
	}
	for name, fault := range faults {
		for ending, end := range map[string]func(*shipping){"landed": (*shipping).land,
			"rolled back": (*shipping).rollBack} {
			t.Run(name+" and "+ending, func(t *testing.T) {
				result := script(t, diamond, func(w *world) {
					s := w.primary.beginShipping(w.primary.voters[0], "import", w.graph.Tree(several))
					w.runFor(time.Second)
					s.pack(false)
					w.runFor(30 * time.Millisecond)
					fault(w)
					w.runFor(time.Second)
					end(s)
					w.runFor(15 * time.Second)
				})
				require.Equal(t, 1, result.Seen["shipment "+ending])
			})
		}
	}
}

func TestAShipmentThatItsOriginAbandonsLeavesNothingBehind(t *testing.T) {
	script(t, diamond, func(w *world) {
		s := w.primary.beginShipping(w.primary.voters[0], "import", w.graph.Tree(several))
		w.runFor(time.Second)
		s.pack(true)
		s.rollBack()
	})
}

func TestALinkHasItsRate(t *testing.T) {
	script(t, []Placement{replica("replica", "voter0")}, func(w *world) {
		const rate = 100_000
		n, began := w.last(), w.now
		n.wires[0].rate = rate
		w.create("import", several)
		w.awaitCurrent(n)
		ideal := time.Duration(n.process.follower.Status().BytesReceived) * time.Second / rate
		if took := w.now - began; ideal < 5*time.Second || took < ideal*9/10 || took > ideal*12/10 {
			w.fail("the shipment took %s, and its bytes need %s", took, ideal)
		}
	})
}

func TestAFollowerThatTakesNothingKeepsNoShipmentUpstream(t *testing.T) {
	script(t, []Placement{relay("relay", "voter0"), replica("stalled", "relay")}, func(w *world) {
		w.runFor(time.Second)
		w.last().pause()
		for range 3 {
			s := w.primary.beginShipping(w.primary.voters[0], "import", w.graph.Tree(several))
			s.pack(false)
			w.runFor(20 * time.Second)
			s.rollBack()
		}
		w.runFor(30 * time.Second)
		w.checkNothingIsLeft()
	})
}

// A new relay takes a first copy in place of the lost shipment. Only one with a longer log fetches the bases of the others.
func TestShipmentsThatFollowALostOneCrossTheLinkOnce(t *testing.T) {
	t.Run("new relay", func(t *testing.T) { shipAfterALostOne(t, 1) })
	t.Run("old relay", func(t *testing.T) { shipAfterALostOne(t, 40) })
}

func shipAfterALostOne(t *testing.T, earlierEntries int) {
	script(t, []Placement{relay("relay", "voter0")}, func(w *world) {
		const rate, gap = 500_000, 42 * time.Millisecond // the edits take about four fifths of the link
		n := w.last()
		n.wires[0].rate, n.wires[0].latency = rate, 40*time.Millisecond
		for i := range earlierEntries {
			w.create(fmt.Sprint("other", i), shape)
			w.awaitCurrent(n)
		}
		tip := w.createUnshipped("main", chunktest.Shape{Depth: 2, Fanout: 10, LeafSize: 28 << 10})
		for range 40 * time.Second / gap {
			commit := w.graph.Edit(tip)
			s := w.primary.beginShipping(w.primary.voters[0], "main", commit)
			s.pack(false)
			s.land()
			tip = commit.Root
			w.runFor(gap)
		}
		w.await("the relay is whole", time.Second, n.isCurrent)
	})
}

func TestABacklogOfMoreBundlesThanANodeHasShipmentsCrossesTheLinkOnce(t *testing.T) {
	script(t, []Placement{relay("relay", "voter0")}, func(w *world) {
		const rate, commits = 5_000_000, 2400
		n := w.last()
		n.wires[0].rate, n.wires[0].latency, n.wires[0].down.shared = rate, 10*time.Millisecond, true
		tip := w.create("bot", chunktest.Shape{Depth: 1, Fanout: 2, LeafSize: 28 << 10})
		w.runFor(3 * time.Second)
		for range commits {
			commit := w.graph.Edit(tip)
			w.primary.set("bot", commit)
			tip = commit.Root
			w.runFor(time.Millisecond)
		}
		w.requireShownWithin(n, 300*time.Millisecond)
		w.awaitCurrent(n)
		if w.result.Seen["copy asked for"] > 0 {
			w.fail("the relay has not got all bundles, and has asked for a copy")
		}
	})
}
