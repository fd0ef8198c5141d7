package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestNoSlowCourierIsBorneUntilTheNodeIsStale(t *testing.T) {
	const maxStaleness = 30 * time.Second
	for name, c := range map[string]struct {
		courierHas reflog.Position
		ownDelay   time.Duration
		seconds    []float64
		alone      bool
	}{
		"the couriers are behind too": {seconds: []float64{2, 2, 2, 4, 4, 4, 8, 8, 8, 16, 16, 16, 20, 20, 20, 20}},
		"they pass entries on late":   {courierHas: 1, seconds: []float64{2, 2, 2}, alone: true},
		"the node itself is slow":     {courierHas: 1, ownDelay: 5 * time.Second, seconds: []float64{10, 10, 10, 10}},
	} {
		f := NewFollower(0, Config{Settings: Settings{Upstreams: []string{"far"}, MaxStaleness: maxStaleness}}, &idleHost{})
		u := f.upstream("far")
		f.parent.upstream, u.subscription.wants, u.offer.CourierHas = u, AllEntries, c.courierHas
		var seconds []float64
		for range c.seconds {
			began := f.now
			u.pickup = pickup{Pickup: Pickup{Referral: Referral{Address: "sibling"}}, since: began, reached: true}
			u.pickup.subscription = u.subscription.number
			u.ahead = []sighting{{head: 1, at: began}}
			for u.hasCourier() {
				now := f.now + TickInterval
				u.heardAt = now
				f.Applied(now) // it brings something, but never catches up
				f.siblings.leavesCourier(&f.parent, headway{now: now, advancedAt: now, ownDelay: c.ownDelay, maxStaleness: maxStaleness})
			}
			seconds = append(seconds, (f.now - began).Seconds())
		}
		assert.Equal(t, c.seconds, seconds, name)
		assert.Equal(t, c.alone, f.siblings.judge.alone.Until() > 0, name)
	}
}

func TestAReplicaThatWasCutOffBearsOnlyWithANearCourierThatHasAnswered(t *testing.T) {
	for reached, patience := range map[bool]time.Duration{false: overdueAfter, true: longestNearDelay} {
		judge := courierJudge{unreached: maxUnreached, stalled: maxCourierDoublings, behind: maxCourierDoublings}
		u := &upstream{}
		u.subscription.shared, u.pickup.reached, u.ahead = sharedNear, reached, []sighting{{head: 1}}
		at := headway{maxStaleness: 30 * time.Second}
		for ; !judge.dismisses(u, at); u.heardAt = at.now {
			at.now += TickInterval
		}
		assert.Equal(t, patience, at.now)
	}
}
