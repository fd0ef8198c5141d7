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

func (p promoted) stopsFor(other promoted, r *Roster, now time.Time) bool {
	return Contradiction(p, "replica", other.first)+r.Rivalry(p.Head(), "replica", other.first.Epoch, now) != ""
}

func TestAnAbandonedPromotionWithAFastClockGivesWayToALaterOne(t *testing.T) {
	now := time.Now()
	abandoned, living := promotedAt(now.Add(time.Hour)), promotedAt(now)
	require.True(t, abandoned.stopsFor(living, &Roster{}, now))
	later := now.Add(2 * time.Hour)
	knownbug.Open(t, "skewed-promotions-stop-newer", "only the living group stops", func(t require.TestingT) {
		require.True(t, abandoned.stopsFor(living, &Roster{}, later) || !living.stopsFor(abandoned, &Roster{}, later),
			"only the living group stops")
	})
}

func TestAStrayFollowerOfAnAbandonedPromotionStopsNoLaterOne(t *testing.T) {
	now := time.Now()
	require.False(t, promotedAt(now.Add(time.Second)).stopsFor(promotedAt(now.Add(-time.Second)), &Roster{}, now), "sound clocks")

	abandoned, cure, r := promotedAt(now.Add(time.Hour)), promotedAt(now.Add(3*time.Hour)), &Roster{}
	require.False(t, cure.stopsFor(abandoned, r, now), "neither number is from a right clock")
	r.Replace([]uint64{abandoned.first.Epoch.Number})
	require.False(t, cure.stopsFor(abandoned, r, now.Add(2*time.Hour)), "the later one knew of it")
}
