package protocol

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

func TestAFailedSnapshotIsTriedNextAtAnotherUpstream(t *testing.T) {
	// The spacing of events must not decide who is asked.
	for step := 20 * time.Millisecond; step < 200*time.Millisecond; step += 10 * time.Millisecond {
		host, relays := &idleHost{}, []string{"hung", "sound"}
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "replica", Role: status.Replica},
			Settings: Settings{Upstreams: relays, MaxStaleness: time.Minute},
		}, host)
		var now time.Duration
		runUntilJobs := func(count int) Job {
			for ; len(host.jobs) < count; now += step {
				require.Less(t, now, time.Minute)
				for _, name := range relays {
					f.Offered(now, name, Offer{
						Sequence: 1 + uint64(now), Head: reflog.Mark{Position: 1000}, Oldest: 500,
						Route: Route{Path: []string{"primary", name}},
					})
				}
			}
			return host.jobs[count-1]
		}
		for _, name := range relays {
			f.Connected(now, name, name)
		}
		join := runUntilJobs(1)
		f.Finished(now, join, 1, nil)
		first := runUntilJobs(2)
		require.Equal(t, Snapshot, first.Kind)
		f.Finished(now, first, 0, errors.New("timed out"))
		require.NotEqual(t, first.Address, runUntilJobs(3).Address, "with events %s apart", step)
	}
}

func TestANodeBorrowsWhileItsUpstreamLacksTheLogThatItNeeds(t *testing.T) {
	for oldest, borrows := range map[reflog.Position]bool{100: false, 101: true} {
		host := &idleHost{}
		host.head.Position = 100
		f := NewFollower(0, Config{
			Self:         status.Self{Name: "replica", Role: status.Replica},
			Settings:     Settings{Upstreams: []string{"own"}, MaxStaleness: time.Minute, Discover: true, Feeds: 1},
			Distributors: []Distributor{{Name: "other", Address: "other", Role: status.Relay}},
		}, host)
		f.Connected(0, "own", "own")
		for now := TickInterval; now < 2*troubledAfter; now += TickInterval {
			f.Offered(now, "own", Offer{
				Sequence: uint64(now), Head: reflog.Mark{Position: 400}, Oldest: oldest,
				Route: Route{Path: []string{"primary", "own"}},
			})
		}
		require.Equal(t, borrows, slices.Contains(f.Addresses(), "other"), "its log begins after %d", oldest)
	}
}
