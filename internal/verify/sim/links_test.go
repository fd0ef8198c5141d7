package sim

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/replication/follower"
)

func TestARecordMayTakeLongerThanASilentLinkIsBorne(t *testing.T) {
	script(t, []Placement{replica("replica", "voter0")}, func(w *world) {
		n := w.last()
		n.wires[0].rate = 8_000
		w.primary.set("main", w.graph.Tree(chunktest.Shape{Depth: 1, Fanout: 10, LeafSize: 32 << 10}))
		w.await("the record has come", 2*time.Minute, func() bool { return n.process.store.Head().Position == 1 })
		n.wires[0].rate = 1 << 20
	})
}

func TestAReplicaBorrowsWhileItsRelayIsAwayAndThenReturns(t *testing.T) {
	for name, fault := range map[string]func(relay *node){
		"killed":  func(relay *node) { relay.crash(true) },
		"paused":  (*node).pause,
		"cut off": func(relay *node) { relay.w.isolate(relay) },
	} {
		t.Run(name, func(t *testing.T) {
			nodes := []Placement{relay("own", "voter0"), relay("other", "voter0"), caching(replica("reader", "own"))}
			script(t, nodes, func(w *world) {
				w.Discover = true
				w.last().crash(false)
				w.last().start()
				w.churnFor(15 * time.Second)
				tx, _ := w.beginOnDoomed()
				fault(w.nodes[0])
				w.churnFor(time.Minute)
				w.awaitCurrent(w.last())
				w.requireReads(tx)
			})
		})
	}
}

// isolate cuts a node from all those above it.
func (w *world) isolate(n *node) {
	for _, l := range n.wires {
		l.cut()
	}
}

func TestAnEntryThatComesTwiceIsAppliedOnce(t *testing.T) {
	result := script(t, []Placement{replica("replica", "voter0")}, func(w *world) {
		w.Duplication = 1
		for range 50 {
			w.primary.set("main", w.graph.Tree(shape))
			w.runFor(w.upTo(time.Second))
		}
	})
	require.Positive(t, result.Seen["entry dropped"])
}

func TestASourceThatSendsBadChunksCostsOnlyTime(t *testing.T) {
	nodes := []Placement{relay("relay", "voter0"), replica("whole", "relay"), caching(replica("reader", "relay"))}
	result := script(t, nodes, func(w *world) {
		for _, l := range w.network.wires {
			l.garbled = true
		}
		w.createUnshipped("main", chunktest.Shape{Depth: 2, Fanout: 4, LeafSize: 1000})
		w.awaitCurrent(w.nodes...)
		w.finish(w.last().process.begin())
	})
	require.Positive(t, result.Seen["frame garbled"])
}

func TestARelayThatBorrowsGetsItsOwnUpstreamBack(t *testing.T) {
	// The upper relay prefers the lower one, which has a way of its own to the primary only while it borrows.
	script(t, []Placement{relay("upper", "lower", "voter0"), relay("lower", "upper")}, func(w *world) {
		w.Discover = true
		lower := w.last()
		lower.crash(false)
		lower.start()
		w.churnFor(15 * time.Second)
		w.nodes[0].crash(false)
		w.churnFor(15 * time.Second)
		if !lower.process.borrows() {
			w.fail("the lower relay has not borrowed")
		}
	})
}

func TestAPausedFollowerHoldsUpNoOtherThatLoadsThroughItsRelay(t *testing.T) {
	nodes := []Placement{caching(relay("relay", "voter0")), replica("paused", "relay"), replica("other", "relay")}
	script(t, nodes, func(w *world) {
		paused, other := w.nodes[1], w.nodes[2]
		for _, l := range w.network.wires {
			l.rate = 2 << 20
		}
		w.nodes[0].crash(false)
		w.nodes[0].cacheSize = 1 << 30
		w.nodes[0].start()
		w.awaitCurrent(w.nodes...)
		other.pause()
		w.createUnshipped("main", chunktest.Shape{Depth: 1, Fanout: 500, LeafSize: 16 << 10})
		w.await("the load is under way", time.Minute, func() bool {
			return paused.process.follower.Status().BytesReceived > 200_000
		})
		paused.pause()
		other.resume()
		w.await("the other is whole", 10*time.Second, other.isCurrent)
	})
}

// The relay drops the others, and in the same step dials them again as standbys.
func TestARelayStillHearsTheVotersThatItNoLongerLists(t *testing.T) {
	withRealVoters(t, 3, func(g *realGroup, _ []*realVoter) {
		w, n := g.w, g.w.nodes[0]
		w.Discover = true
		n.crash(false)
		n.start()
		w.runFor(10 * time.Second)
		n.process.follower.Reconfigure(follower.Settings{Upstreams: n.Upstreams[:1], MaxStaleness: w.MaxStaleness, Discover: true})
		w.runFor(10 * time.Second)
		g.voters[0].crash(false)
		w.runFor(10 * time.Second)
		g.confirm(g.voters[1].process.create())
		w.awaitCurrent(n)
	})
}
