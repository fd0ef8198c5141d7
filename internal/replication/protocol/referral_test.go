package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
)

func TestNoSlowCourierIsBorneUntilTheNodeIsStale(t *testing.T) {
	const maxStaleness = 30 * time.Second
	f := NewFollower(0, Config{Settings: Settings{Upstreams: []string{"far"}, MaxStaleness: maxStaleness}}, &idleHost{})
	u := f.upstream("far")
	f.parent.upstream, u.subscription.wants = u, AllEntries
	var seconds []float64
	for range 4 {
		began := f.now
		u.pickup = pickup{Pickup: Pickup{Referral: Referral{Address: "sibling"}}, since: began, reached: true}
		u.pickup.subscription = u.subscription.number
		u.ahead = []sighting{{head: 1, at: began}}
		for u.hasCourier() {
			f.now += TickInterval
			u.heardAt, f.advancedAt = f.now, f.now // it brings something, but never catches up
			f.watchCourier()
		}
		seconds = append(seconds, (f.now - began).Seconds())
	}
	assert.Equal(t, []float64{10, 20, 20, 20}, seconds)
}
