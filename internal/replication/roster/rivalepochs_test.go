package roster

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

// promoted is the log of a node that has just begun an epoch.
type promoted struct {
	protocol.Log
	first reflog.Mark
}

func (p promoted) Head() reflog.Head { return reflog.Head{Mark: p.first} }

func promotedAt(clock time.Time) promoted {
	return promoted{first: reflog.BeginEpoch(reflog.Head{}, reflog.NextEpoch(0, clock), reflog.Loss{}, clock).Mark}
}

func TestAnAbandonedPromotionWithAFastClockGivesWayToALaterOne(t *testing.T) {
	abandoned, living := promotedAt(time.Now().Add(time.Hour)), promotedAt(time.Now())
	abandonedStops := Contradiction(abandoned, "a follower of the living group", living.first) != ""
	livingStops := Contradiction(living, "a follower of the abandoned group", abandoned.first) != ""
	knownbug.Open(t, "skewed-promotions-stop-newer", "only the living group stops", func(t require.TestingT) {
		require.True(t, abandonedStops || !livingStops, "only the living group stops")
	})
	// If the abandoned group has no follower, the living one is shown nothing.
	knownbug.Open(t, "skewed-promotions-both-write", "both go on", func(t require.TestingT) {
		require.True(t, abandonedStops, "both go on")
	})
}
