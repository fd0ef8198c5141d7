package sim

import (
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
)

func TestAQueryAsksTheNearestUpstreamThatHasTheData(t *testing.T) {
	const far, leaves = 50 * time.Millisecond, 100
	nodes := []Placement{relay("far", "voter0"), relay("near", "voter0"), caching(replica("reader", "far", "near"))}
	script(t, nodes, func(w *world) {
		w.settle(func(from, to string) time.Duration {
			if from == "reader" && to != "near" {
				return far
			}
			return 2 * time.Millisecond
		})
		w.create("cold", chunktest.Shape{Depth: 1, Fanout: leaves, LeafSize: 100})
		w.awaitCurrent(w.nodes...)
		w.runFor(5 * time.Second)
		began := w.now
		w.requireReads(w.last().process.begin())
		if took := w.now - began; took > leaves*far {
			w.fail("reading %d chunks one by one took %s", leaves, took)
		}

		// The others still answer if it does not.
		w.create("colder", chunktest.Shape{Depth: 1, Fanout: leaves, LeafSize: 100})
		w.awaitCurrent(w.nodes...)
		w.nodes[1].pause()
		w.requireReads(w.last().process.begin())
	})
}
