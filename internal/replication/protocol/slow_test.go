package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

const ms = time.Millisecond

type starvedHost struct {
	idleHost
	forCPU time.Duration
}

func (h *starvedHost) Waits(time.Duration) Waits { return Waits{ForCPU: h.forCPU} }

// twoWays is a relay that lists two others, and prefers the first.
type twoWays struct {
	*Follower
	first, second Route
	// secondTrip is the round trip to the second. That to the first takes no time.
	secondTrip time.Duration
}

func newTwoWays(ownDelay time.Duration) *twoWays {
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "tip", Role: status.Relay},
		Settings: Settings{Upstreams: []string{"first", "second"}, MaxStaleness: time.Hour},
	}, &starvedHost{forCPU: ownDelay})
	f.Connected(0, "first", "first")
	f.Connected(0, "second", "second")
	w := &twoWays{Follower: f, first: Route{Path: []string{"voter", "first"}}, second: Route{Path: []string{"voter", "second"}}}
	w.pass(time.Second)
	return w
}

// pass returns for how much of the time the relay followed the second.
func (w *twoWays) pass(d time.Duration) (away time.Duration) {
	for range d / TickInterval {
		now := w.now + TickInterval
		for i, route := range []Route{w.first, w.second} {
			u := w.upstreams[i]
			w.Offered(now, u.address, Offer{
				Sequence: u.offer.Sequence + 1, At: now, Echo: now - time.Duration(i)*w.secondTrip, Subscription: u.subscription.number, Route: route,
			})
		}
		if w.parent.address == "second" {
			away += TickInterval
		}
	}
	return away
}

func TestAnUpstreamIsLeftOnlyIfItsOwnDelayExceedsTheDetour(t *testing.T) {
	for name, c := range map[string]struct {
		first, second, self, further time.Duration
		isBelow, leaves              bool
	}{
		"starved":                        {first: 80 * ms, leaves: true},
		"a little slow":                  {first: 35 * ms},
		"the other is a little further":  {first: 80 * ms, further: 60 * ms, leaves: true},
		"the other is much further":      {first: 80 * ms, further: 100 * ms},
		"the other is half as starved":   {first: 400 * ms, second: 200 * ms},
		"the follower is starved too":    {first: 400 * ms, self: 200 * ms},
		"the other is below the starved": {first: 400 * ms, isBelow: true},
	} {
		w := newTwoWays(c.self)
		w.first.OwnDelay, w.second.OwnDelay, w.second.Delay = c.first, c.second, c.further
		if c.isBelow {
			w.second.Path = []string{"voter", "first", "second"}
		}
		assert.Equal(t, c.leaves, w.pass(time.Second) > 0, name)
	}
}

func TestAnUpstreamThatIsSlowOnlyInUseIsTriedEverMoreSeldom(t *testing.T) {
	w := newTwoWays(0)
	var seconds []int
	for range 6 {
		w.first.OwnDelay = time.Second
		away := w.pass(5 * TickInterval)
		for w.first.OwnDelay = 0; w.pass(TickInterval) > 0; {
			away += TickInterval
		}
		seconds = append(seconds, int((away - steadyFor).Round(time.Second).Seconds()))
	}
	assert.Equal(t, []int{2, 4, 8, 16, 16, 16}, seconds)
}

func TestAParentIsTakenBackSoonAfterItOftenFailedAJob(t *testing.T) {
	w := newTwoWays(0)
	for range 2 {
		w.pass(2 * shortestPause)
		require.Equal(t, "first", w.parent.address)
		w.parent.failedJob = true
	}
	w.pass(5 * time.Second)
	knownbug.Open(t, "narrow-link-is-avoided-after-its-cure", "still avoided", func(t require.TestingT) {
		require.Equal(t, "first", w.parent.address, "it is still avoided")
	})
}

func TestToBeBehindIsOwnDelayOnlyWithoutRest(t *testing.T) {
	for name, c := range map[string]struct{ unrested, behind, own time.Duration }{
		"a slow link":         {unrested: ms, behind: 5 * time.Second},
		"busy, and in step":   {unrested: 5 * time.Second, behind: ms},
		"too slow to keep up": {unrested: 5 * time.Second, behind: 2 * time.Second, own: 2 * time.Second},
	} {
		var d ownDelay
		for now := time.Duration(0); now < time.Second; now += TickInterval {
			d.update(now, Waits{Unrested: c.unrested}, c.behind)
		}
		assert.Equal(t, c.own, d.published, name)
	}
}

func TestOneCopyServesARefillingRelayAndOnlyThoseThatLackAsMuch(t *testing.T) {
	const head = 1000
	for name, c := range map[string]struct {
		own      refill
		theirs   reflog.Position
		isShared bool
	}{
		"the node is empty":              {theirs: 500, isShared: true},
		"both were away":                 {own: refill{wholeAt: 520, staleAt: 900}, theirs: 500, isShared: true},
		"the node is still stale":        {own: refill{wholeAt: 520, staleAt: 520, wasStale: true}, theirs: 500, isShared: true},
		"the relay was away much longer": {own: refill{wholeAt: 800, staleAt: 900}, theirs: 500},
		"the relay was wiped":            {own: refill{wholeAt: 100, staleAt: 900}},
		"the node was not away":          {own: refill{wholeAt: 999}, theirs: 998},
	} {
		offer := Offer{Route: Route{Refilling: true, WholeAt: c.theirs}}
		offer.Head.Position = head
		assert.Equal(t, c.isShared, c.own.isSharedWith(&offer), name)
	}
}

func TestAReplicaBearsWithASlowRelayOnlyWhileBothCatchUp(t *testing.T) {
	const maxStaleness = 30 * time.Second
	for name, c := range map[string]struct{ outage, borneFor time.Duration }{
		"an election":   {outage: longOutage - time.Second},
		"a long outage": {outage: time.Minute, borneFor: maxStaleness * 2 / 3},
	} {
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "replica", Role: status.Replica},
			Settings: Settings{Upstreams: []string{"first", "second"}, MaxStaleness: maxStaleness, Discover: true},
		}, &idleHost{})
		f.Connected(0, "first", "first")
		f.Connected(0, "second", "second")
		home, far := Route{Path: []string{"voter", "first"}}, Route{Path: []string{"voter", "second"}}
		w := &twoWays{Follower: f, first: home, second: far, secondTrip: 80 * ms}
		w.pass(maxStaleness)
		f.freshness.Freshness = Freshness{Settled: 1, CurrentAt: f.now}
		w.first, w.second = Route{}, Route{}
		w.pass(c.outage)
		w.first, w.second = home, far
		w.pass(TickInterval)
		w.first.OwnDelay = time.Second
		const watched = 25 * time.Second
		assert.InDelta(t, c.borneFor.Seconds(), (watched - w.pass(watched)).Seconds(), 0.5, name)
	}
}
