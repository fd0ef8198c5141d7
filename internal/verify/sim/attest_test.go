package sim

import (
	"slices"
	"testing"
	"time"
)

func TestAnEmptyReplicaTakesASnapshotBelowAVeryLateLink(t *testing.T) {
	script(t, []Placement{relay("a", "voter0"), replica("tip", "a")}, func(w *world) {
		for range 40 { // too many to replay
			w.primary.set("main", w.graph.Tree(shape))
		}
		w.awaitCurrent(w.nodes...)
		tip := w.last()
		tip.wipe()
		tip.wires[0].lag = 400 * time.Millisecond
		tip.start()
		w.await("the join", time.Minute, func() bool { return tip.process.follower.Status().Start != 0 })
		w.nodes[0].wires[0].lag = 20 * time.Second
		w.await("the snapshot", 5*time.Minute, func() bool { return tip.process.store.Head().Position > 0 })
	})
}

func TestASnapshotGoesOnSoonAfterItsRelayVanishesWithTheQuestion(t *testing.T) {
	script(t, []Placement{relay("a", "voter0"), replica("tip", "a")}, func(w *world) {
		for range 40 { // too many to replay
			w.primary.set("main", w.graph.Tree(shape))
		}
		w.awaitCurrent(w.nodes...)
		a, tip := w.nodes[0], w.last()
		tip.wipe()
		a.wires[0].lag = time.Second
		tip.start()
		w.await("the question", time.Minute, func() bool {
			return slices.ContainsFunc(a.wires[0].sockets, func(s *socket) bool { return s.serves("attest") })
		})
		a.crash(true)
		a.wires[0].mend()
		a.start()
		w.await("the snapshot", 45*time.Second, func() bool { return tip.process.store.Head().Position > 0 })
	})
}
