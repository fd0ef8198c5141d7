package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// proxiedLink has a proxy with endless buffers before its bottleneck, so TCP sees only a short, empty link.
type proxiedLink struct {
	credit
	now, busyUntil time.Time
	acks           []proxiedAck
	// callersClock shows a time as the caller sees it, and serverRuns says whether the server has a CPU.
	callersClock func(time.Time) time.Duration
	serverRuns   func(time.Time) bool
}

type proxiedAck struct {
	due time.Time
	receipt
}

func newProxiedLink() *proxiedLink {
	began := time.Unix(1, 0)
	return &proxiedLink{
		credit: credit{size: firstCredit}, now: began, busyUntil: began,
		callersClock: func(now time.Time) time.Duration { return now.Sub(began) },
		serverRuns:   func(time.Time) bool { return true },
	}
}

// run sends all that the credit allows. It returns the share of the link that was used, and the longest queue in the
// second half of the time.
func (l *proxiedLink) run(duration, trip time.Duration, bytesPerSecond float64) (used float64, queue time.Duration) {
	const tcpTrip = 50 * time.Microsecond
	before := l.read
	for end := l.now.Add(duration); l.now.Before(end); l.now = l.now.Add(time.Millisecond) {
		if !l.serverRuns(l.now) {
			continue
		}
		for ; len(l.acks) > 0 && !l.acks[0].due.After(l.now); l.acks = l.acks[1:] {
			l.acknowledge(l.now, l.acks[0].receipt, tcpTrip, leastQueue)
		}
		for l.left() > 0 {
			l.spend(l.now, minSegment)
			wait := max(0, l.busyUntil.Sub(l.now)) + time.Duration(minSegment/bytesPerSecond*1e9)
			l.busyUntil = l.now.Add(wait)
			l.acks = append(l.acks, proxiedAck{l.busyUntil.Add(trip), receipt{l.sent, l.callersClock(l.busyUntil.Add(trip / 2))}})
		}
		if end.Sub(l.now) < duration/2 {
			queue = max(queue, l.busyUntil.Sub(l.now))
		}
	}
	return float64(l.read-before) / (bytesPerSecond * duration.Seconds()), queue
}

func TestCreditFillsALinkBehindAProxyAndNotItsBuffers(t *testing.T) {
	for _, bytesPerSecond := range []float64{200e3, 10e6, 100e6} {
		for _, trip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			used, queue := newProxiedLink().run(20*time.Second, trip, bytesPerSecond)
			assert.Greater(t, used, 0.95, "%v, %v", bytesPerSecond, trip)
			assert.Less(t, queue, tripsUnread*trip+60*time.Millisecond, "%v, %v", bytesPerSecond, trip)
		}
	}
}

func TestCreditFollowsAProxiedLinkThatChanges(t *testing.T) {
	const ms = time.Millisecond
	type state struct {
		trip           time.Duration
		bytesPerSecond float64
	}
	for name, c := range map[string]struct{ before, after state }{
		"far later":               {state{ms, 10e6}, state{300 * ms, 10e6}},
		"seconds later":           {state{80 * ms, 1e6}, state{3000 * ms, 1e6}},
		"just too late":           {state{80 * ms, 10e6}, state{350 * ms, 10e6}},
		"nearly too late, faster": {state{80 * ms, 100e3}, state{380 * ms, 10e6}},
		"later and slower":        {state{ms, 10e6}, state{300 * ms, 200e3}},
		"slower":                  {state{20 * ms, 10e6}, state{20 * ms, 200e3}},
		"earlier":                 {state{300 * ms, 10e6}, state{ms, 10e6}},
	} {
		link := newProxiedLink()
		link.run(10*time.Second, c.before.trip, c.before.bytesPerSecond)
		link.run(30*max(c.before.trip, c.after.trip, 200*ms), c.after.trip, c.after.bytesPerSecond)
		used, queue := link.run(max(100*c.after.trip, 30*time.Second), c.after.trip, c.after.bytesPerSecond)
		assert.Greater(t, used, 0.9, name)
		assert.Less(t, queue, tripsUnread*c.after.trip+60*ms, name)
	}
}

func TestASegmentThatWaitedForALostPacketCostsNoCredit(t *testing.T) {
	const trip = 80 * time.Millisecond
	for _, lost := range []bool{true, false} {
		c, now := credit{size: 1 << 20, shortest: trip}, time.Unix(100, 0)
		c.spend(now, maxSegment)
		if lost {
			c.lossAt = now.Add(trip)
		}
		c.acknowledge(now.Add(20*trip), receipt{total: c.sent}, trip, leastQueue)
		assert.Equal(t, lost, c.size == 1<<20)
	}
}

func TestAServerThatWaitsForACPUKeepsItsCredit(t *testing.T) {
	const trip, bytesPerSecond = time.Millisecond, 10e6
	link := newProxiedLink()
	link.run(time.Second, trip, bytesPerSecond)
	before := link.size
	link.serverRuns = func(now time.Time) bool { return now.UnixMilli()%400 < 3 }
	_, queue := link.run(20*time.Second, trip, bytesPerSecond)
	assert.Greater(t, link.size, before/2)
	assert.Less(t, queue, tripsUnread*trip+60*time.Millisecond)
}

func TestAWrongClockAtTheCallerDoesNotFillTheBuffers(t *testing.T) {
	const trip, bytesPerSecond = time.Millisecond, 200e3
	for name, clock := range map[string]func(time.Duration) time.Duration{
		"slow":   func(d time.Duration) time.Duration { return d - d/2000 },
		"fast":   func(d time.Duration) time.Duration { return d + d/2000 },
		"leaps":  func(d time.Duration) time.Duration { return d + 60*d.Truncate(time.Minute) },
		"pauses": func(d time.Duration) time.Duration { return d - min(max(d-time.Minute, 0), 100*time.Millisecond) },
	} {
		link := newProxiedLink()
		right := link.callersClock
		link.callersClock = func(now time.Time) time.Duration { return clock(right(now)) }
		used, queue := link.run(10*time.Minute, trip, bytesPerSecond)
		assert.Greater(t, used, 0.95, name)
		assert.Less(t, queue, tripsUnread*trip+60*time.Millisecond, name)
	}
}
