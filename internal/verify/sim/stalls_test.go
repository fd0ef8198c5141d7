package sim

import (
	"testing"
	"time"
)

// ringAndWhole has two relays that follow each other once the voter is gone. Each then waits for the other, and tells
// the reader that it is alive.
var ringAndWhole = []Placement{
	caching(relay("a", "voter0", "b")), caching(relay("b", "voter0", "a")), relay("whole", "voter0"),
	caching(replica("reader", "a", "whole")),
}

// unlink leaves each node only its first upstream. The relays then learn of no path through each other, which would
// show them the ring.
func (w *world) unlink() {
	for _, n := range w.nodes {
		for _, l := range n.wires[1:] {
			l.cut()
			l.reset()
		}
	}
}

// strand loses the voter and closes the ring. The reader finds the whole relay only after it has begun to ask.
func (w *world) strand(ask func()) {
	w.primary.voters[0].stop()
	w.runFor(time.Second)
	w.nodes[0].wires[1].mend()
	w.nodes[1].wires[1].mend()
	w.runFor(2 * time.Second)
	ask()
	w.runFor(time.Second)
	w.last().wires[1].mend()
}

func TestAFillLeavesASourceThatGivesNothing(t *testing.T) {
	script(t, ringAndWhole, func(w *world) {
		reader := w.last()
		w.unlink()
		w.create("main", deep)
		w.awaitCurrent(w.nodes...)
		w.strand(func() { reader.keep(only("main")) })
		w.await("the reader is whole", 20*time.Second, func() bool { return !reader.process.store.HasGap() })
	})
}

func TestAQueryLeavesASourceThatGivesNothing(t *testing.T) {
	script(t, ringAndWhole, func(w *world) {
		reader := w.last()
		w.unlink()
		w.create("main", deep)
		w.awaitCurrent(w.nodes...)
		tx := reader.process.begin()
		w.strand(tx.readAll)
		w.await("the query ends", 10*time.Second, func() bool { return tx.done })
		w.must(tx.err, reader.Name, "read")
	})
}

func TestARelayThatRestartsBehindAVeryLateLinkCatchesUp(t *testing.T) {
	for _, delay := range []time.Duration{6 * time.Second, 90 * time.Second} {
		t.Run(delay.String(), func(t *testing.T) {
			script(t, []Placement{relay("relay", "voter0")}, func(w *world) {
				n := w.last()
				w.create("main", deep)
				w.awaitCurrent(n)
				n.crash(false)
				n.wires[0].latency, n.wires[0].lag = delay/2, delay/2 // so that a handshake takes one round trip
				w.primary.set("new", w.graph.Tree(shape))
				w.createUnshipped("big", deep)
				n.start()
				w.await("the relay is whole at the head", 100*delay, func() bool {
					st := n.process.store
					return st.Head().Position == w.primary.store.Head().Position && !st.HasGap()
				})
				n.wires[0].latency = time.Millisecond
				n.wires[0].reset()
			})
		})
	}
}
