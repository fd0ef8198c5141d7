package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// medium is a commit of about 400 kB, which takes 38 ms on a link that settle has set.
var medium = chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 32 << 10}

const mediumBytes = 400_000

func threeHops() []Placement {
	return []Placement{relay("a", "voter0"), relay("b", "a"), relay("c", "b"), replica("c-replica", "c")}
}

// huge is too long for a short cut.
var huge = chunktest.Shape{Depth: 1, Fanout: 400, LeafSize: 32 << 10}

// warmUp settles the nodes in regions, and has the links find their rates.
func (w *world) warmUp() {
	w.settle(byRegion)
	for _, shape := range []chunktest.Shape{several, several, medium} {
		w.create("main", shape)
		w.runFor(5 * time.Second)
	}
	w.countBulk(1)
}

// countBulk returns how many copies of a commit of size bytes each wire has carried since the last call.
func (w *world) countBulk(size int) string {
	copies := map[string]int{}
	for _, l := range w.network.wires {
		if count := (l.bulkBytes + size/2) / size; count > 0 {
			copies[l.from+"<"+l.to] = count
		}
		l.bulkBytes = 0
	}
	return fmt.Sprint(copies)
}

func (w *world) requireBulk(size int, want map[string]int) {
	if got := w.countBulk(size); got != fmt.Sprint(want) {
		w.fail("the wires carried %v, and should have carried %v", got, want)
	}
}

func (n *node) showsAll() bool { return n.process.store.Head().Mark == n.w.primary.store.Head().Mark }

// requireWholeWithin ships a commit, which n must show in time, with its chunks.
func (w *world) requireWholeWithin(n *node, shape chunktest.Shape, limit time.Duration) {
	w.create("main", shape)
	for end := w.now + limit; !n.showsAll() || n.process.store.HasGap(); w.runFor(time.Millisecond) {
		if w.now >= end {
			w.fail("%s does not show a commit after %s: %+v", n.Name, limit, n.process.follower.Status())
		}
	}
	w.runFor(time.Second)
}

func TestAShipmentCrossesOneLinkUnlessItIsLong(t *testing.T) {
	script(t, threeHops(), func(w *world) {
		w.Discover = true
		w.warmUp()
		for range 10 {
			w.requireWholeWithin(w.last(), medium, 100*time.Millisecond)
			w.requireBulk(mediumBytes, map[string]int{"a<voter0": 1, "b<voter0": 1, "c<voter0": 1, "c-replica<c": 1})
		}

		w.create("main", huge)
		w.awaitCurrent(w.last())
		w.requireBulk(20*mediumBytes, map[string]int{"a<voter0": 1, "b<a": 1, "c<b": 1, "c-replica<c": 1})
	})
}

func TestShortCutsSpreadOverTheVotersAndStay(t *testing.T) {
	t.Parallel()
	_, err := play(t, Scenario{
		Seed: 1, Voters: 3, Limits: roster.Limits{Hold: hold, MinHistory: time.Second},
		MaxStaleness: 30 * time.Second, CollectGap: 5 * time.Second, Rate: 100_000, Discover: true,
		Nodes: []Placement{relay("a", "voter0"), relay("b", "a"), relay("c", "a"), relay("d", "a")},
	}, func(w *world) {
		w.hushed = true
		for _, voter := range []string{"voter1", "voter2"} {
			l := w.wire(w.dice, voter, "voter0")
			l.latency, l.rate = time.Millisecond, 100<<20
		}
		w.awaitCurrent(w.nodes...)
		w.warmUp()
		for range 3 {
			w.create("main", medium)
			w.runFor(20 * time.Second)
			w.requireBulk(mediumBytes, map[string]int{
				"voter1<voter0": 1, "voter2<voter0": 1, "a<voter0": 1, "b<voter1": 1, "c<voter2": 1, "d<voter0": 1,
			})
		}
	})
	require.NoError(t, err)
}

func TestShipmentsStayOnTheTreeIfTheSettingsSaySo(t *testing.T) {
	for name, set := range map[string]func(*world){
		"no discovery": func(w *world) { w.nodes[2].Upstreams = []string{"b", "voter0"} },
		"one feed":     func(w *world) { w.Discover, w.Feeds = true, 1 },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, threeHops(), func(w *world) {
				set(w)
				w.warmUp()
				w.requireWholeWithin(w.last(), medium, 190*time.Millisecond)
				w.requireBulk(mediumBytes, map[string]int{"a<voter0": 1, "b<a": 1, "c<b": 1, "c-replica<c": 1})
			})
		})
	}
}

func TestTheTreeBringsWhatAShortCutDoesNot(t *testing.T) {
	for name, fault := range map[string]func(*wire){
		"cut":   (*wire).cut,
		"reset": (*wire).reset,
		"late":  func(l *wire) { l.lag = 600 * time.Millisecond },
		"slow":  func(l *wire) { l.rate = 100e3 },
	} {
		t.Run(name, func(t *testing.T) {
			script(t, threeHops(), func(w *world) {
				w.Discover = true
				w.warmUp()
				shortCut := w.wire(w.dice, "c", "voter0")
				w.after(45*time.Millisecond, func() { fault(shortCut) })
				for range 10 {
					w.create("shipped", medium)
					w.primary.set("inline", w.graph.Tree(bigRecord))
					w.requireCurrentAfter(700*time.Millisecond, w.nodes)
				}
				shortCut.rate = 10 << 20
			})
		})
	}
}

func TestALongRecordCrossesOneLinkOnce(t *testing.T) {
	script(t, threeHops(), func(w *world) {
		w.Discover = true
		w.settle(byRegion)
		for range 10 {
			w.primary.set("main", w.graph.Tree(bigRecord))
			w.requireCurrentAfter(75*time.Millisecond, w.nodes)
			w.runFor(time.Second)
			w.requireRecords(map[string]int{"a<voter0": 1, "b<voter0": 1, "c<voter0": 1, "c-replica<c": 1})
		}
	})
}

func TestASmallChangeOvertakesAShipmentAndReadsDoNotFetchThatAgain(t *testing.T) {
	script(t, []Placement{replica("replica", "voter0")}, func(w *world) {
		w.warmUp()
		n := w.last()
		n.wires[0].rate = 8 << 20
		before := n.process.follower.Status()
		w.create("import", several)
		w.delete("main")
		for !n.showsAll() {
			w.runFor(time.Millisecond)
		}
		if !n.process.store.HasGap() {
			w.fail("the small change has not overtaken the shipment")
		}
		tx := n.process.begin()
		tx.readAll()
		for n.process.store.HasGap() {
			w.runFor(time.Millisecond)
		}
		if w.runFor(time.Millisecond); !tx.done || tx.err != nil {
			w.fail("the read goes on after the shipment has come: %v", tx.err)
		}
		w.runFor(time.Second)
		if got := n.process.follower.Status().BytesReceived - before.BytesReceived; got > 2*mediumBytes*13/10 {
			w.fail("%d bytes came for a commit of %d", got, 2*mediumBytes)
		}
	})
}

func TestEntriesThatBuildOnAShipmentAreWholeWithIt(t *testing.T) {
	script(t, []Placement{relay("a", "voter0"), replica("a-replica", "a")}, func(w *world) {
		w.warmUp()
		w.countRecords()
		w.create("main", several)
		const later = 20
		for i := 0; i < later || !w.last().isCurrent(); i++ {
			if i < later {
				w.primary.set("main", w.graph.Tree(smallCommit))
			}
			w.runFor(5 * time.Millisecond)
			if i > 4*later {
				w.fail("chunks are missing after %d steps: %+v", i, w.last().process.follower.Status())
			}
		}
		w.runFor(time.Second)
		w.requireRecords(map[string]int{"a<voter0": 1 + later, "a-replica<a": 1 + later})
	})
}

func TestAnEntryDoesNotWaitForAShipmentThatCrawls(t *testing.T) {
	script(t, []Placement{replica("replica", "voter0")}, func(w *world) {
		w.settle(tenMilliseconds)
		n := w.last()
		n.wires[0].rate = 200e3
		w.create("import", several)
		if w.runFor(400 * time.Millisecond); !n.showsAll() || !n.process.store.HasGap() {
			w.fail("the entry has not overtaken its shipment: %+v", n.process.follower.Status())
		}
	})
}

func TestARelayDoesNotChaseAShipmentForAReplicaThatKeepsNothing(t *testing.T) {
	script(t, []Placement{relay("a", "voter0"), caching(replica("a-reader", "a"))}, func(w *world) {
		w.warmUp()
		w.nodes[0].wires[0].rate = 2 << 20
		w.create("import", several)
		w.delete("main")
		for !w.last().showsAll() {
			w.runFor(time.Millisecond)
		}
		w.requireReads(w.last().process.begin())
		for _, s := range w.nodes[0].process.sockets {
			if s.serves("read") && s.wire.to == "voter0" && s.leftAt > 0 {
				w.fail("the relay asked for a chunk that was on its way")
			}
		}
	})
}
