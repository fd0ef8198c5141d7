package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

// Its neighbours may have their delay from this very relay, so it must not count on them alone.
func TestAFarRelayKeepsAVoterBesideNeighboursThatSeemAsQuick(t *testing.T) {
	const ms = time.Millisecond
	links := map[string]struct{ delay, roundTrip time.Duration }{
		"parent": {40 * ms, 80 * ms}, "neighbour-1": {40 * ms, 2 * ms}, "neighbour-2": {40 * ms, 2 * ms},
		"voter": {0, 80 * ms},
	}
	host, names := &idleHost{}, []string{"parent", "neighbour-1", "neighbour-2", "voter"}
	host.head.Position = 1
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "relay", Role: status.Relay},
		Settings: Settings{Upstreams: names, MaxStaleness: time.Minute, Discover: true},
	}, host)
	for _, name := range names {
		f.Connected(0, name, name)
	}
	for now := time.Second; now < 10*time.Second; now += TickInterval {
		for _, name := range names {
			f.Offered(now, name, Offer{
				Sequence: uint64(now), Head: host.head.Mark, Echo: now - links[name].roundTrip,
				Route: Route{Path: []string{name}, Delay: links[name].delay},
			})
		}
		f.freshness.waitingSince = now // no proof is overdue
		if now == time.Second {
			f.Finished(now, host.jobs[0], 1, nil)
		}
	}
	require.Contains(t, f.Feeds(), "voter")
	require.Equal(t, "voter", f.ShortCut().Address)
}

// A trial is not repeated for a long while, and an empty relay could take no feed from it.
func TestARelayLooksForShortCutsOnlyOnceItHasAnEntry(t *testing.T) {
	host := &idleHost{}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "relay", Role: status.Relay},
		Settings: Settings{Upstreams: []string{"parent"}, MaxStaleness: time.Minute, Discover: true},
	}, host)
	f.Connected(0, "parent", "parent")
	offer := func(now time.Duration) {
		f.freshness.Settled, f.freshness.waitingSince = 1, now
		f.Offered(now, "parent", Offer{Sequence: uint64(now), Head: host.head.Mark, Route: Route{
			Path: []string{"parent"}, Distributors: []Distributor{{"voter", "voter", status.Primary}},
		}})
		f.Tick(now)
	}
	offer(TickInterval)
	offer(2 * TickInterval)
	require.Equal(t, []string{"parent"}, f.Addresses())
	host.head.Position = 1
	offer(3 * TickInterval)
	require.Equal(t, []string{"parent", "voter"}, f.Addresses())
}
