package bulk

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

// A proxy with endless buffers stands before the bottleneck, so TCP sees only a short, empty link.
func TestCreditFillsALinkBehindAProxyAndNotItsBuffers(t *testing.T) {
	for _, bytesPerSecond := range []float64{200e3, 10e6, 100e6} {
		for _, trip := range []time.Duration{time.Millisecond, 80 * time.Millisecond} {
			type ack struct {
				due   time.Time
				total uint64
			}
			const duration, tcpTrip = 20 * time.Second, 50 * time.Microsecond
			c, now := credit{size: firstCredit}, time.Unix(1, 0)
			acks, busyUntil := []ack{}, now
			for end := now.Add(duration); now.Before(end); now = now.Add(time.Millisecond) {
				for ; len(acks) > 0 && !acks[0].due.After(now); acks = acks[1:] {
					c.acknowledge(now, acks[0].total, tcpTrip, leastQueue)
				}
				for c.left() > 0 {
					c.spend(now, minSegment)
					wait := max(0, busyUntil.Sub(now)) + time.Duration(minSegment/bytesPerSecond*1e9)
					busyUntil = now.Add(wait)
					acks = append(acks, ack{busyUntil.Add(trip), c.sent})
				}
			}
			assert.Greater(t, float64(c.read), 0.95*bytesPerSecond*duration.Seconds(), "%v, %v", bytesPerSecond, trip)
			assert.Less(t, busyUntil.Sub(now), tripsUnread*trip+60*time.Millisecond, "%v, %v", bytesPerSecond, trip)
		}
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
