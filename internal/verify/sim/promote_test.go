package sim

import (
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestANodeThatHadMoreStopsAfterTwoPromotions(t *testing.T) {
	nodes := []Placement{relay("relay", "voter0"), replica("behind", "relay"), replica("ahead", "voter0")}
	script(t, nodes, func(w *world) {
		upper, behind, ahead := w.nodes[0], w.nodes[1], w.nodes[2]
		w.create("doomed", shape)
		w.awaitCurrent(w.nodes...)
		upper.crash(false)
		behind.crash(false)
		restore := w.primary.backUp()
		w.primary.set("doomed", chunktest.Commit{})
		w.awaitCurrent(ahead)
		w.runFor(2 * time.Second) // it reaches the disk
		ahead.crash(false)

		restore()
		upper.start()
		w.create("first", shape)
		w.awaitCurrent(upper)
		w.primary.promote()
		w.create("second", shape)
		w.await("the log is pruned past both promotions", 2*hold, func() bool {
			return w.primary.store.Oldest() == w.primary.truth.head()
		})

		behind.start()
		ahead.start()
		w.awaitCurrent(behind)
		w.await("the node that had more stops", time.Minute, func() bool {
			return ahead.process.follower.Status().State == status.Stopped
		})
		w.runFor(time.Minute)

		ahead.crash(false)
		ahead.disk = vfs.NewCrashableMem()
		ahead.start()
	})
}

func TestARelayThatHasStoppedAtAForkHandsOutNothing(t *testing.T) {
	script(t, []Placement{relay("ahead", "voter0"), replica("below", "ahead")}, func(w *world) {
		ahead, below := w.nodes[0], w.nodes[1]
		w.create("kept", shape)
		w.awaitCurrent(w.nodes...)
		w.isolate(below)
		restore := w.primary.backUp()
		w.create("abandoned", shape)
		w.awaitCurrent(ahead)
		w.runFor(2 * time.Second)
		ahead.crash(false)

		restore()
		ahead.start()
		w.await("the relay stops", time.Minute, func() bool {
			return ahead.process.follower.Status().State == status.Stopped
		})
		w.heal()
		w.runFor(time.Minute)

		ahead.crash(false)
		ahead.disk = vfs.NewCrashableMem()
		ahead.start()
		w.awaitCurrent(below)
	})
}
