package bulk

import (
	"os"
	"strconv"
	"time"
)

func knob(name string, d float64) float64 {
	if v, err := strconv.ParseFloat(os.Getenv(name), 64); err == nil {
		return v
	}
	return d
}

var (
	leastQueue    = time.Duration(knob("K_Q", 5) * 1e6)
	tripsPerQueue = time.Duration(knob("K_T", 8))
	startGain     = knob("K_G", 2)
	firstRate     = knob("K_F", 8) * 1e6
	yieldShare    = knob("K_Y", 0.8)
	yieldTrips    = time.Duration(knob("K_YT", 3))
	leastRate     = 32e3
	noBBR         = knob("K_NOBBR", 0) > 0
	unsentTime    = knob("K_U", 0.04)
	debug = knob("K_D", 0) > 0
)

type reading struct {
	trip time.Duration
	rate float64
	backlog, busy bool
}

type pacer struct {
	shortest, base time.Duration
	rate, best float64
	growing bool
	forgetAt time.Time
	round, previous round
}

type round struct {
	ends time.Time
	trip time.Duration
}

func (p *pacer) limit(now time.Time, r reading) float64 {
	if p.shortest == 0 || r.trip < p.shortest {
		p.shortest = r.trip
	}
	if now.After(p.forgetAt) {
		p.base, p.best, p.forgetAt = p.shortest, r.rate, now.Add(10*time.Second)
	}
	allowed := leastQueue + p.shortest/tripsPerQueue
	p.round.trip = min(p.round.trip, r.trip)
	if now.After(p.round.ends) {
		p.growing = r.rate > 1.25*p.best
		switch {
		case !r.backlog:
		case p.growing:
			p.base = max(p.base, p.previous.trip)
		case p.round.trip > p.base+allowed && r.rate < yieldShare*p.best:
			p.base, p.rate, p.best = p.round.trip, p.best, r.rate
			p.forgetAt = now.Add(10*time.Second)
		}
		p.best = max(p.best, r.rate)
		p.previous, p.round = p.round, round{now.Add(max(r.trip, 20*time.Millisecond)), r.trip}
	}
	if r.trip > p.base+allowed && r.backlog && !p.growing {
		p.rate = r.rate
	}
	p.rate = max(p.rate, r.rate)
	if p.growing {
		allowed = time.Duration(float64(allowed)*startGain)
	}
	return max(p.rate*float64(p.base+allowed)/float64(r.trip), leastRate)
}
