package sim

import (
	"fmt"
	"testing"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

// Each copy takes about 25 s, and a new one begins every 10 s.
func TestTheFloorFollowsTheOldestUnfinishedCopy(t *testing.T) {
	script(t, []Placement{relay("relay", "voter0")}, func(w *world) {
		w.create("big", several)
		w.churnFor(2 * time.Minute) // so that the log is too long to replay
		began := map[*node]reflog.Position{}
		for i := range 12 {
			n := w.addNode(replica(fmt.Sprint("replica", i), "relay"))
			n.wires[0].rate = 40_000
			for other := range began {
				w.wire(w.dice, n.Name, other.Name).cut() // a sibling would shorten the copy
			}
			n.start()
			began[n] = w.primary.store.Head().Position
			w.churnFor(9 * time.Second)

			oldest, unfinished := began[n], 0
			for n, position := range began {
				if n.process.store.WholeAt() == 0 {
					oldest, unfinished = min(oldest, position), unfinished+1
				}
			}
			if floor := w.primary.roster.Rules.Floor; i > 3 && (unfinished < 2 || floor+2 < oldest) {
				w.fail("the floor is %d, and the oldest of %d unfinished copies began at %d", floor, unfinished, oldest)
			}
		}
	})
}
