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
