package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// regions plays a case on three relays with two replicas each, which may use any relay. The links between regions are
// capped at rate.
func regions(t *testing.T, rate float64, do func(w *world)) {
	t.Parallel()
	var nodes []Placement
	for _, region := range []string{"a", "b", "c"} {
		nodes = append(nodes, relay(region, "voter0"), replica(region+"1", region), replica(region+"2", region))
	}
	_, err := play(t, Scenario{
		Seed: 1, Voters: 1, Nodes: nodes, Limits: roster.Limits{Hold: time.Hour, MinHistory: time.Second},
		MaxStaleness: 30 * time.Second, CollectGap: time.Minute, Rate: 100_000, Discover: true,
	}, func(w *world) {
		w.hushed = true
		for _, from := range nodes {
			w.wire(w.dice, from.Name, "voter0").rate = rate
			for _, to := range nodes {
				l := w.wire(w.dice, from.Name, to.Name)
				if l.rate = rate; from.Name[0] == to.Name[0] {
					l.rate, l.latency = 100*rate, time.Millisecond
				}
			}
		}
		w.awaitCurrent(w.nodes...)
		w.runFor(10 * time.Second) // so that all have learnt whom they may borrow
		do(w)
	})
	require.NoError(t, err)
}

func TestReplicasDoNotWaitForARelayThatRefills(t *testing.T) {
	const rate = 200_000
	// An import takes about 2 s on a link between regions.
	anImport := chunktest.Shape{Depth: 1, Fanout: 20, LeafSize: 32 << 10}
	history := func(w *world) {
		for i := range 24 {
			w.create(fmt.Sprint("old", i), anImport)
			w.runFor(4 * time.Second)
		}
	}
	for name, fault := range map[string]func(*world, *node){
		"wiped": func(w *world, n *node) {
			history(w)
			for range 10 { // so that the log is too long to replay
				w.primary.set("churn", w.graph.Tree(shape))
			}
			w.awaitCurrent(w.nodes...)
			n.wipe()
		},
		"away": func(w *world, n *node) {
			n.crash(false)
			history(w)
		},
	} {
		t.Run(name, func(t *testing.T) {
			regions(t, rate, func(w *world) {
				relay, replicas := w.nodes[0], w.nodes[1:3]
				fault(w, relay)
				relay.start()
				w.runFor(5 * time.Second)
				for i := range 4 {
					w.create(fmt.Sprint("import", i), anImport)
					for _, n := range replicas {
						w.await(n.Name+" has the import", 8*time.Second, n.isCurrent)
					}
				}
				if relay.isCurrent() {
					w.fail("the relay was whole too soon for the case to show anything")
				}
				w.await("the relay is whole", 3*time.Minute, relay.isCurrent)
				w.await("the replicas are back", 10*time.Second, func() bool {
					return !replicas[0].process.borrows() && !replicas[1].process.borrows()
				})
			})
		})
	}
}
