package datagram

import "time"

const (
	// fullCredit is how much sending a path that has rested may do at once, and mostOverdue how much it may make up for
	// if it has run late.
	fullCredit, mostOverdue = 3 * time.Millisecond, 20 * time.Millisecond
	// A window leaves over no less than this part of a round trip, since clumps would make a shared link look slow.
	spread = 0.75
)

// pacer says when a path's next packet may leave. It has no I/O or clock.
type pacer struct {
	rate, capacity float64
	// window is how many bytes may be on their way. It lasts through a stall like the recent ones.
	window float64
	// credit is the most sending that may be done at once.
	credit time.Duration

	// The packets so far are paid for until paidUntil, at the rate. The link will have carried them at busyUntil.
	paidUntil, busyUntil time.Duration
	// Since the last packet, the sender has had nothing to send, or no room in the window.
	rested, blocked bool
}

// load is what a path meant to put on the link when it sent a packet.
type load struct {
	rate float64
	// behindOwn is how long the path's earlier packets should keep this one waiting, up to mostOverdue.
	behindOwn time.Duration
}

func (p *pacer) set(now time.Duration, inFlight float64, g *gauge, c *congestion) {
	share, limit := g.share(), c.window(now, g.trip())/g.trip().Seconds()
	excess := g.excess
	if c.isWary(now) {
		excess += waryExcess - leastExcess
	}
	p.rate, p.capacity, p.credit = min(share/spread, g.capacity*(1+excess), limit), g.capacity, mostOverdue
	if c.isWary(now) || p.rate == limit {
		p.credit = grain
	}
	share = min(share, limit)
	usual := max(share*(g.trip()+ackDelay+grain+g.jitter).Seconds(), leastWindow)
	if p.window = usual + share*g.late.Seconds(); inFlight > usual {
		p.rate = min(p.rate, share) // or the room for a stall would become a queue
	}
}

// pay counts a datagram as sent.
func (p *pacer) pay(now time.Duration, size int) load {
	credit := p.credit
	if p.rested || p.blocked {
		credit = min(credit, fullCredit)
	}
	p.rested, p.blocked = false, false
	timeAt := func(rate float64) time.Duration {
		return time.Duration(float64(size+udpHeaders) / rate * float64(time.Second))
	}
	l := load{min(p.rate, p.capacity), min(max(p.busyUntil-now, 0), mostOverdue)}
	p.paidUntil, p.busyUntil = max(p.paidUntil, now-credit)+timeAt(p.rate), now+l.behindOwn+timeAt(p.capacity)
	return l
}
