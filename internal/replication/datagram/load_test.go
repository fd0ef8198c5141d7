package datagram

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

var lossy = wide.with(func(c *conditions) { c.loss = 0.01 })

// renoRate is what TCP carries over that link.
const renoRate = 1.4 * megabit

func TestLagStaysNearTheLimitAtAnyRate(t *testing.T) {
	for _, delay := range []time.Duration{ms, 110 * ms} {
		for _, loss := range []float64{0, 0.03} {
			for _, perSecond := range []float64{1.0 / 60, 350} {
				t.Run(fmt.Sprintf("%v, %v lost, %.2f a second", 2*delay, loss, perSecond), func(t *testing.T) {
					c := wide.with(func(c *conditions) { c.delay, c.loss = delay, loss })
					simulate(t, c, func(t *testing.T, p *pair) {
						p99, limit := p.open(wideWindow).edits(c, 1000, perSecond)
						require.Less(t, p99, limit*3/2)
					})
				})
			}
		}
	}
}

func TestAStallCostsOnlyItsOwnTime(t *testing.T) {
	for _, rate := range []float64{100, 1000} {
		for _, stall := range []stalls{{40 * ms, 70 * ms}, {400 * ms, 3 * time.Second}} {
			for _, where := range []string{"caller", "link"} {
				t.Run(fmt.Sprintf("%v Mbit, %v at the %s", rate, stall.length, where), func(t *testing.T) {
					c := lossy.with(func(c *conditions) { c.rate = rate * megabit })
					simulate(t, c, func(t *testing.T, p *pair) {
						if p.tcpRate = renoRate; where == "caller" {
							p.callerSocket.stalls = stall
						} else {
							p.down.stalls, p.up.stalls = stall, stall
						}
						p99, limit := p.open(wideWindow).edits(c, 1500, 200)
						require.Less(t, p99, limit*3/2+2*stall.length)
					})
				})
			}
		}
	}
}

func TestANewPathDoesNotWaitForWhatItGaveToTCP(t *testing.T) {
	simulate(t, lossy, func(t *testing.T, p *pair) {
		p.tcpRate = renoRate
		p.down.block(true)
		s := p.open(wideWindow)
		p.down.set(func(c *conditions) { *c = lossy })
		require.Less(t, s.send(5e6), 3*time.Second)
	})
}

func TestOutagesDoNotSlowALongTransfer(t *testing.T) {
	simulate(t, wide, func(t *testing.T, p *pair) {
		const size, outages = 30e6, 3
		s := p.open(wideWindow)
		s.send(5e6)
		for i := range outages {
			time.AfterFunc(time.Duration(1+i)*700*ms, func() {
				p.down.block(true)
				time.AfterFunc(50*ms, func() { p.down.block(false) })
			})
		}
		require.Less(t, s.send(size), wide.limit(size*1.15)+outages*50*ms)
	})
}

func TestATCPFlowKeepsItsShareBehindAShortQueue(t *testing.T) {
	c := wide.with(func(c *conditions) { c.rate, c.queue = 20*megabit, 10*ms })
	for _, size := range []int{179e3, 200e3, 30e6} {
		t.Run(fmt.Sprint(size, " bytes at a time"), func(t *testing.T) {
			simulate(t, c, func(t *testing.T, p *pair) {
				s := p.open(wideWindow)
				s.lags(1, 200e3)
				rival := startReno(t, p.down)
				const alone = 20 * time.Second
				time.Sleep(alone)
				began, before, sent, sending := time.Now(), rival.bytes(), 0, time.Duration(0)
				for ; time.Since(began) < time.Minute; time.Sleep(500 * ms) {
					sent, sending = sent+size, sending+s.send(size)
				}
				require.Greater(t, float64(rival.bytes()-before)/time.Since(began).Seconds(), 0.5*float64(before)/alone.Seconds())
				require.Greater(t, float64(sent)/sending.Seconds(), 0.3*c.rate)
			})
		})
	}
}

func TestShortStallsDoNotMakeALinkLookQuick(t *testing.T) {
	for _, stall := range []stalls{{6 * ms, 13 * ms}, {15 * ms, 37 * ms}} {
		t.Run(stall.length.String(), func(t *testing.T) {
			simulate(t, lossy, func(t *testing.T, p *pair) {
				s := p.open(wideWindow)
				s.send(1e6)
				p.down.set(func(c *conditions) { c.stalls = stall })
				for i := range 200 {
					s.send(i % 10 * 10e3)
					time.Sleep(time.Duration(100+i%17) * ms)
				}
				require.Less(t, s.send(4e6), lossy.limit(4e6*1.2)+stall.length)
				p.down.mu.Lock()
				defer p.down.mu.Unlock()
				require.Zero(t, p.down.overflowed)
			})
		})
	}
}
