package pace_test

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/pace"
)

// work takes steps of 5 µs, and returns the time that they all took and the longest stretch without a pause.
func work(p *pace.Pacer, steps int) (total, longest time.Duration) {
	began, resumed := time.Now(), time.Now()
	for range steps {
		time.Sleep(5 * time.Microsecond)
		before := time.Now()
		longest = max(longest, before.Sub(resumed))
		p.Step()
		if time.Since(before) > 0 {
			resumed = time.Now()
		}
	}
	return time.Since(began), longest
}

func TestWorkComesInMomentsAndTakesAFifthOfTheTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		total, longest := work(new(pace.Pacer), 20_000)
		require.InEpsilon(t, 500*time.Millisecond, total, 0.2)
		require.Less(t, longest, 200*time.Microsecond)

		total, _ = work(nil, 20_000)
		require.Equal(t, 100*time.Millisecond, total)

		calm := time.Now().Add(50 * time.Millisecond)
		total, _ = work(new(pace.Pacer).Unless(func() bool { return time.Now().Before(calm) }), 20_000)
		require.InEpsilon(t, 300*time.Millisecond, total, 0.2)
	})
}
