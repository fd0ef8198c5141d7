package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/clocks"
)

func TestTimesGoBackRatherThanStandStillForDays(t *testing.T) {
	now := time.Now()
	next, margin := dating{last: now.Add(2 * maxHold), orderedFrom: 1}.next(clocks.Reading{Earliest: now, Latest: now}, 7)
	require.Equal(t, dating{now, 7, now}, next)
	require.Zero(t, margin)
}

func TestAFollowersSlowClockPutsNoEarlierEntryInDoubt(t *testing.T) {
	now := time.Now()
	reading := clocks.Reading{Earliest: now.Add(-24 * time.Hour), Latest: now, TakesLatest: true}
	next, margin := dating{now.Add(-time.Minute), 1, now.Add(-time.Minute)}.next(reading, 7)
	require.Equal(t, now, next.last)
	require.Equal(t, time.Minute-time.Microsecond, margin.Earlier)

	_, margin = next.next(reading, 8)
	require.Greater(t, margin.Earlier, reflog.ClockTolerance, "an entry that follows at once is in doubt too")
	require.Equal(t, time.Minute-time.Microsecond, margin.Earlier)
}
