package follower

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyWorkWithHardlyABreakAddsUp(t *testing.T) {
	const ms = time.Millisecond
	var measure toil
	var now time.Duration
	alternate := func(work, rest time.Duration) time.Duration {
		for range 100 {
			measure.add(now, 1)
			measure.add(now+work, -1)
			now += work + rest
		}
		return measure.add(now, 0)
	}
	require.Zero(t, alternate(7*ms, 3*ms))
	require.Equal(t, 600*ms, alternate(9*ms, ms))
	require.Equal(t, mostUnrested, alternate(time.Hour, 0))
	require.Zero(t, alternate(0, mostUnrested/workPerRest/100))
}
