package protocol

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
)

func TestARouteChangesWithTheFollowedUpstreamAlone(t *testing.T) {
	host, voters := &idleHost{}, []string{"primary-1", "primary-2", "primary-3"}
	host.head.Position = 1
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "relay", Role: status.Relay},
		Settings: Settings{Upstreams: voters, MaxStaleness: time.Minute},
	}, host)
	offer := func(now time.Duration, voter string) {
		route := Route{Path: []string{voter}, Writers: voter + ":3306"}
		f.Offered(now, voter, Offer{Sequence: 1 + uint64(now), Head: host.head.Mark, Route: route})
	}
	for _, voter := range voters {
		f.Connected(0, voter, voter)
		offer(0, voter)
	}
	f.Finished(0, host.jobs[0], 1, nil)

	settled := Route{Path: []string{"primary-1", "relay"}, Writers: "primary-1:3306", Delay: unmeasured / 2}
	for now := OfferSpacing; now < time.Second; now += OfferSpacing {
		for _, voter := range voters {
			offer(now, voter)
			require.Equal(t, settled, f.Route())
		}
	}

	f.Disconnected(time.Second, "primary-1", status.Problem{})
	require.Equal(t, "primary-2:3306", f.Route().Writers)
}

func TestARingThatNoPathRunsThroughIsReported(t *testing.T) {
	ring := map[string]string{"a": "c", "b": "a", "c": "b", "below": "c"}
	followers := map[string]*Follower{}
	for name, upstream := range ring {
		followers[name] = NewFollower(0, Config{
			Self:     status.Self{Name: name, Role: status.Relay},
			Settings: Settings{Upstreams: []string{upstream}, MaxStaleness: time.Minute},
		}, &idleHost{})
		followers[name].Connected(0, upstream, upstream)
	}
	for now := OfferSpacing; now < 10*OfferSpacing; now += OfferSpacing {
		for name, upstream := range ring {
			followers[name].Offered(now, upstream, Offer{Sequence: uint64(now), Route: followers[upstream].Route()})
		}
	}
	require.Contains(t, followers["a"].Status(10*OfferSpacing).Problems, status.Problem{
		Kind: status.Cycle, Detail: "a -> b -> c -> a is a cycle, in which no relay lists a way to the primaries",
	})
	for _, problem := range followers["below"].Status(10 * OfferSpacing).Problems {
		require.NotEqual(t, status.Cycle, problem.Kind)
	}
}
