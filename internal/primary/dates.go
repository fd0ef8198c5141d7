package primary

import (
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/command"
)

// The leader reads the voters' clocks as it takes a write into its log, and every voter makes the entry's time of that.

// date is consensus.Config.Date.
func (g *Group) date(data []byte) (isWrite bool) {
	if isWrite = command.HasFencing(data); isWrite {
		command.PutReading(data, g.clocks.Read())
	}
	return isWrite
}

// checkClock keeps the voter's status up to date.
func (g *Group) checkClock() {
	if s := g.seat.standing(); !s.Doubting {
		g.clocks.Keep(s.others())
	}
	g.seat.troubles.set(troubleClock, status.Clock, g.clocks.Skew())
}
