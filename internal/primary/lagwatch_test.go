package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestEveryVoterMeasuresLagByTheClockThatDatesEntries(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		// With two voters, and with clocks that agree well enough, the leader's own dates entries. Else the middle one does.
		for _, skews := range [][]time.Duration{{200 * time.Millisecond, 0}, {-time.Hour, time.Minute, 400 * time.Hour}} {
			r := newRig(t, len(skews), nil)
			leader, others := r.roles()
			for i, n := range append([]*node{leader}, others...) {
				n.skew.Store(int64(skews[i]))
			}
			time.Sleep(10 * time.Second)
			began := time.Now()
			leader.create("main", small)
			dated := leader.lastEvent().Time
			for _, n := range r.nodes {
				now, isKnown := n.store.Lag().Clock.Now()
				require.True(t, isKnown)
				require.WithinRange(t, now.Time, dated.Add(-20*time.Millisecond), dated.Add(time.Since(began)+20*time.Millisecond), skews)
			}
		}
	})
}
