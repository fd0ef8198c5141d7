package machine

import (
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/clocks"
)

// maxHold is how far the clocks may be behind the log while its times stand still and wait for them. Past that they go
// back, or clocks that were once a year ahead together would stop them for a year.
const maxHold = 24 * time.Hour

// dating is the replicated state from which entries get their times. The writes of earlier releases leave it zero, since
// some voters have applied them without keeping it.
type dating struct {
	// last and orderedFrom are the Time and the OrderedFrom of the last entry.
	last        time.Time
	orderedFrom reflog.Position
	// confirmed is the Time of the last entry that is known not to be dated too late. It is zero if the epoch has none.
	confirmed time.Time
}

// Times gives that of the last entry, and that of the last one which another clock agreed with. The latter is zero if the epoch has none.
func (m *Machine) Times() (last, confirmed time.Time) {
	d := m.dates.Load()
	return d.last, d.confirmed
}

// next dates the entry at a position. It takes the earliest time that a voter's clock gives, so that a clock which is in
// doubt cannot hold up the times of later entries.
func (d dating) next(reading clocks.Reading, position reflog.Position) (_ dating, margin reflog.Margin) {
	at := reading.Time()
	if at.Before(d.last) && d.last.Sub(reading.Latest) <= maxHold {
		at = d.last
	}
	if earlier := at.Sub(reading.Earliest); earlier > reflog.ClockTolerance {
		margin.Earlier = earlier
	}
	// Followers' clocks say nothing against an entry whose time was confirmed. The least margin is one that readers still
	// heed.
	if reading.TakesLatest {
		margin.Earlier = min(margin.Earlier, max(at.Sub(d.confirmed)-time.Microsecond, reflog.ClockTolerance+time.Microsecond))
	} else if !reading.Unconfirmed {
		d.confirmed = reading.Time()
	}
	margin.Later = max(0, reading.Latest.Sub(at))
	if d.orderedFrom == 0 || margin.Earlier > 0 || at.Before(d.last) {
		d.orderedFrom = position
	}
	d.last = at
	return d, margin
}
