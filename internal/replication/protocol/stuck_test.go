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

// applyingHost has an entry in hand, which lands after some readings of its head.
type applyingHost struct {
	idleHost
	readingsLeft int
}

func (h *applyingHost) Head() reflog.Head {
	head := h.head
	if h.readingsLeft--; h.readingsLeft == 0 {
		h.head.Position++
	}
	return head
}

func TestNoSnapshotIsTakenOnceAnEntryInHandReachesTheFloor(t *testing.T) {
	const floor = 5
	snapshot := reflog.Head{Mark: reflog.Mark{Position: 10}}
	for readings := 1; ; readings++ {
		host := &applyingHost{}
		host.head.Position = floor - 1
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "replica", Role: status.Replica},
			Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
		}, host)
		f.Connected(0, "relay", "relay")
		offer := Offer{Sequence: 1, Head: snapshot.Mark, Oldest: floor, Route: Route{Path: []string{"primary", "relay"}}}
		f.Offered(0, "relay", offer)
		f.Finished(0, host.jobs[0], 1, nil)

		host.jobs, host.readingsLeft = nil, readings
		offer.Sequence, offer.Route.Rules = 2, Rules{Version: 1, Floor: floor}
		f.Offered(TickInterval, "relay", offer)
		if host.readingsLeft > 0 { // the entry has landed between each two readings by now
			require.Len(t, host.jobs, 1)
			require.NoError(t, AcceptSnapshot(host, host.jobs[0].From, snapshot), "the node is still below the floor")
			return
		}
		for _, job := range host.jobs {
			require.Error(t, AcceptSnapshot(host, job.From, snapshot), "it landed after reading %d", readings)
		}
	}
}
