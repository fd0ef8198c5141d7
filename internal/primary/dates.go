package primary

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/clocks"
)

// The leader reads the voters' clocks as it takes a write into its log, and every voter makes the entry's time of that.

// maxHold is how far the clocks may be behind the log while its times stand still and wait for them. Past that they go
// back, or clocks that were once a year ahead together would stop them for a year.
const maxHold = 24 * time.Hour

// date is consensus.Config.Date.
func (g *Group) date(data []byte) (isWrite bool) {
	if isWrite = hasFencing(data); isWrite {
		putReading(data, g.clocks.Read())
	}
	return isWrite
}

// checkClock keeps the voter's status up to date.
func (g *Group) checkClock() {
	if s := g.standing(); !s.Doubting {
		g.clocks.Keep(s.others())
	}
	g.troubles.set(troubleClock, status.Clock, g.clocks.Skew())
}

// entryTime dates the entry that follows one of the time last. It takes the earliest that the reading allows, so that a
// clock which is in doubt cannot hold up the times of later entries.
func entryTime(reading clocks.Reading, last time.Time) (at time.Time, margin reflog.Margin) {
	at = reading.Earliest
	if at.Before(last) && last.Sub(reading.Latest) <= maxHold {
		at = last
	}
	if earlier := at.Sub(reading.Earliest); earlier > reflog.ClockTolerance {
		margin.Earlier = earlier
	}
	margin.Later = max(0, reading.Latest.Sub(at))
	return at, margin
}
