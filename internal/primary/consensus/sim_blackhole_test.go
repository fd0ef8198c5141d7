package consensus

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// A path whose packets may be smaller than its ends believe passes heartbeats, and no write.
func TestAWriteGetsPastLinksThatDropLargePackets(t *testing.T) {
	type ways struct{ in, out, onlyWriters bool }
	for _, c := range []ways{{in: true}, {out: true}, {in: true, out: true}, {in: true, out: true, onlyWriters: true}} {
		var slowest time.Duration
		for seed := range uint64(12) {
			w := electedWorld(seed, scenario{filler: []int{3 << 10, 200 << 10}[seed/2%2]})
			w.run(time.Duration(seed) * 17 * time.Millisecond)
			leader := w.leader()
			writer := pick(w, w.others(leader)...)
			for _, n := range w.others(leader) {
				if n == writer || !c.onlyWriters {
					w.slow[[2]string{n.name, leader.name}] = &slowLink{dropsLarge: c.in}
					w.slow[[2]string{leader.name, n.name}] = &slowLink{dropsLarge: c.out}
				}
			}
			swap := writer.swap(false)
			require.True(t, w.runUntil(2750*time.Millisecond, func() bool { return swap.done }),
				"%+v, seed %d: %s", c, seed, w.describe())
			slowest = max(slowest, w.now-swap.began)

			term := writer.core.state.Term
			w.run(10 * time.Second)
			require.Equal(t, term, writer.core.state.Term, "%+v, seed %d", c, seed)
		}
		t.Logf("%+v: %s", c, slowest)
	}
}
