package datagram

import (
	"math"
	"time"
)

// These are CUBIC's constants, from RFC 9438.
const (
	cubicCut    = 0.7
	cubicGrowth = 0.4 * maxDatagram
	renoGrowth  = 3 * (1 - cubicCut) / (1 + cubicCut) * maxDatagram
)

// cut is a window that has shrunk as TCP's would. The zero cut sets no limit.
type cut struct {
	// from is what the window was until then.
	at   time.Duration
	from float64
	// The packets up to number spares were already on their way, and cause no further cut.
	spares uint64
	// fair is the path's share of the link if it has met another flow there, or zero. holds says that it has done so
	// before, and so keeps to that share for a while.
	fair  float64
	holds bool
}

// then returns the cut that follows this one.
func (c cut) then(next cut) cut {
	next.holds = next.fair > 0 && c.fair > 0 && c.at != 0 && next.at-c.at < 2*waryFor
	return next
}

// window grows back with the time since the cut, and then beyond any other limit.
func (c cut) window(now, trip time.Duration) float64 {
	if c.at == 0 {
		return math.Inf(1)
	}
	since := (now - c.at).Seconds()
	t := since - math.Cbrt(c.from*(1-cubicCut)/cubicGrowth)
	window := max(c.from+cubicGrowth*t*t*t, c.from*cubicCut+renoGrowth*since/trip.Seconds())
	if c.holds && now-c.at < waryFor {
		window = min(window, c.fair)
	}
	return max(window, leastWindow)
}
