package consensus

import (
	"time"

	"github.com/relaychain/relaychain/internal/base/owndelay"
)

// A leader that is slow by itself gives way, by the rule for all slow nodes. It needs no trial, as slow links do, since its load
// on the links is no part of that delay. See journal/a-slow-leader.md.

const (
	// newsTicks lets the others say that they are slow too.
	newsTicks = pulseTicks + 1
	// The worst delay fades by one part in probationTicks at each tick. So a voter that was starved cannot relieve a leader
	// that is as slow for about 10 s, which bounds the handovers if it is the lead itself that starves.
	probationTicks = 128
)

type ownDelay struct {
	measure        func() time.Duration
	present, worst time.Duration
}

func (d *ownDelay) tick() {
	if d.measure != nil {
		d.present = d.measure()
		d.worst = max(d.present, d.worst-d.worst/probationTicks)
	}
}

// quickerHeir names a voter to hand over to now, once the leader's own delay has exceeded the cost of that for newsTicks.
func (c *Core) quickerHeir() string {
	r, quicker := c.reign, ""
	if r.starvedFor >= 0 && c.ownDelay.present > owndelay.LeastDetour {
		voters := c.checkpoint.Voters()
		own, reach := c.routes.chart.asLeader(c.name, voters)
		for _, h := range c.heirs() {
			// The heir's links cost each write, and its disk the election.
			theirs, theyReach := c.routes.chart.asLeader(h.name, voters)
			detour := time.Duration(max(theirs-own, h.slowness-c.disk.slowness)) * TickInterval
			if !h.isFarBehind && theyReach >= reach && owndelay.IsWorthADetour(c.ownDelay.present, h.ownDelay, detour) {
				quicker = h.name
				break
			}
		}
	}
	if r.starvedFor++; quicker == "" {
		r.starvedFor = min(r.starvedFor, 0)
	}
	if r.starvedFor <= newsTicks {
		return ""
	}
	r.starvedFor = -cutTicks // a handover that fails holds writes up
	return quicker
}
