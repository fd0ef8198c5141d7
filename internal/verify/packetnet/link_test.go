package packetnet

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestALinkLosesItsShareOfPackets(t *testing.T) {
	for _, burst := range []time.Duration{0, 50 * time.Millisecond} {
		const packets = 2_000_000
		var l link
		var lost, outages float64
		now, lostLast := time.Now(), false
		for range packets {
			now = now.Add(5 * time.Millisecond)
			loses := l.loses(now, Conditions{Loss: 0.05, Burst: burst})
			if loses {
				lost++
			}
			if loses && !lostLast {
				outages++
			}
			lostLast = loses
		}
		assert.InEpsilon(t, 0.05, lost/packets, 0.1)
		assert.InEpsilon(t, max(1, float64(burst/(5*time.Millisecond))), lost/outages, 0.2, "packets in an outage")
	}
}

func TestAFullQueueDropsPackets(t *testing.T) {
	l := link{path: Path{&Host{}, &Host{}}, inFlight: make(chan packet, 100)}
	now, c := time.Now(), Conditions{Delay: time.Second, BytesPerSecond: 1e6, Queue: 10 * time.Millisecond}
	for range 100 {
		l.send(now, c, make([]byte, 1000))
	}
	assert.Len(t, l.inFlight, 11)
	assert.Equal(t, now.Add(time.Second+time.Millisecond), (<-l.inFlight).due)
}
