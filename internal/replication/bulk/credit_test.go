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
}

type proxiedAck struct {
	due   time.Time
	total uint64
}

func newProxiedLink() *proxiedLink {
	return &proxiedLink{credit: credit{size: firstCredit}, now: time.Unix(1, 0), busyUntil: time.Unix(1, 0)}
}

// run sends all that the credit allows. It returns the share of the link that was used, and the longest queue in the
// second half of the time.
func (l *proxiedLink) run(duration, trip time.Duration, bytesPerSecond float64) (used float64, queue time.Duration) {
	const tcpTrip = 50 * time.Microsecond
	before := l.read
	for end := l.now.Add(duration); l.now.Before(end); l.now = l.now.Add(time.Millisecond) {
		for ; len(l.acks) > 0 && !l.acks[0].due.After(l.now); l.acks = l.acks[1:] {
			l.acknowledge(l.now, l.acks[0].total, tcpTrip, leastQueue)
		}
		for l.left() > 0 {
			l.spend(l.now, minSegment)
			wait := max(0, l.busyUntil.Sub(l.now)) + time.Duration(minSegment/bytesPerSecond*1e9)
			l.busyUntil = l.now.Add(wait)
			l.acks = append(l.acks, proxiedAck{l.busyUntil.Add(trip), l.sent})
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
		c.acknowledge(now.Add(20*trip), c.sent, trip, leastQueue)
		assert.Equal(t, lost, c.size == 1<<20)
	}
}
