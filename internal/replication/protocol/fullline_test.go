package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// abroad is a replica at position 100. Its far parent has had more for a minute, and its home lags.
func abroad(homeHas reflog.Position) (f *Follower, far *upstream) {
	host := &idleHost{}
	host.head.Position = 100
	f = NewFollower(time.Hour, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"home", "far"}, MaxStaleness: 30 * time.Second, Discover: true},
	}, host)
	for _, u := range f.upstreams {
		u.connected, u.heardAt, u.offer = true, f.now, Offer{Sequence: 1, Route: Route{Path: []string{"primary", u.address}}}
	}
	home, far := f.upstreams[0], f.upstreams[1]
	home.shortestTrip, home.offer.Head.Position, home.offer.Route.Lagging = time.Millisecond, homeHas, true
	far.shortestTrip, far.measured, far.offer.Head.Position = 10*localTrip, 10*localTrip, 200
	far.ahead = []sighting{{head: 200, at: f.now - time.Minute}}
	f.parent = parent{upstream: far, since: f.now - time.Minute, busyUntil: f.now + busyFor}
	return f, far
}

func TestAReplicaDoesNotLeaveASlowParentForARelayThatIsBehindIt(t *testing.T) {
	for homeHas, parent := range map[reflog.Position]string{50: "far", 150: "home"} {
		f, _ := abroad(homeHas)
		f.chooseParent()
		assert.Equal(t, parent, f.parent.address)
	}
}

func TestACourierHasTimeForTheQueueOnTheRegionsLink(t *testing.T) {
	for queue, patience := range map[time.Duration]time.Duration{
		0: courierPatience, time.Second / 2: courierPatience + 2*time.Second,
	} {
		f, far := abroad(0)
		began := f.now
		far.subscription.wants, far.lateness = AllEntries, queue
		far.pickup = pickup{Pickup: Pickup{Referral: Referral{Address: "sibling"}}, since: began, reached: true}
		for far.hasCourier() {
			f.now += TickInterval
			far.heardAt = f.now
			f.siblings.leavesCourier(&f.parent, headway{now: f.now, advancedAt: f.advancedAt, maxStaleness: f.config.Settings.MaxStaleness})
		}
		assert.Equal(t, patience, f.now-began)
	}
}

func TestEachFurtherParentHasLongerToBegin(t *testing.T) {
	f, _ := abroad(0)
	var seconds []float64
	for i := range 5 {
		f.follow(f.upstreams[i%2])
		seconds = append(seconds, (f.parent.busyUntil - f.now).Seconds())
	}
	assert.Equal(t, []float64{0.5, 0.5, 1, 2, 2}, seconds)
}

func TestBulkFromAfarGivesWayOnlyWhileEntriesTrickleIn(t *testing.T) {
	f, far := abroad(0)
	late, near := f.LogIsLate()
	assert.True(t, late)
	assert.Equal(t, []string{"home"}, near)

	f.now += tricklesFor
	far.heardAt = f.now
	late, _ = f.LogIsLate()
	assert.False(t, late)
}

func TestAReplicaKeepsItsParentWhileAllFarLinksHaveAQueue(t *testing.T) {
	for queue, parent := range map[time.Duration]string{0: "other", 2 * crowdedAfter: "far"} {
		f, far := abroad(0)
		other := *far
		other.address, other.lateness, far.lateness = "other", queue, 2*crowdedAfter
		f.upstreams = append(f.upstreams, &other)
		f.watchLine()
		f.chooseParent()
		assert.Equal(t, parent, f.parent.address)
	}
}
