package machine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/primary/clocks"
)

func TestTimesGoBackRatherThanStandStillForDays(t *testing.T) {
	now := time.Now()
	next, margin := dating{now.Add(2 * maxHold), 1}.next(clocks.Reading{Earliest: now, Latest: now}, 7)
	require.Equal(t, dating{now, 7}, next)
	require.Zero(t, margin)
}
