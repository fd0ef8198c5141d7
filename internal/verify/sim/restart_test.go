package sim

import (
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAReplicaThatStartsDoesNotWaitForARelayThatIsThenPaused(t *testing.T) {
	for name, prepare := range map[string]func(*node){"with its data": func(*node) {}, "empty": (*node).wipe} {
		t.Run(name, func(t *testing.T) {
			script(t, []Placement{relay("a", "voter0"), relay("b", "voter0"), replica("leaf", "a", "b")}, func(w *world) {
				leaf := w.last()
				w.primary.set("main", w.graph.Tree(shape))
				for after := time.Duration(0); after < time.Second; after += 40 * time.Millisecond {
					leaf.crash(false)
					w.runFor(6 * time.Second)
					prepare(leaf)
					leaf.start()
					w.runFor(after)
					w.nodes[0].pause()
					w.runFor(4 * time.Second)
					if state := leaf.process.follower.Status().State; state != status.Ready {
						w.fail("the leaf is still %s, since its relay was paused %s after its start", state, after)
					}
					w.nodes[0].resume()
				}
			})
		})
	}
}
