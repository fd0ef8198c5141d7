package protocol

import (
	"cmp"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
)

// idleHost stays at one position, and notes the jobs that it is given.
type idleHost struct {
	head      reflog.Head
	jobs      []Job
	isArchive bool
}

func (h *idleHost) Head() reflog.Head                        { return h.head }
func (h *idleHost) Durable() reflog.Head                     { return h.head }
func (h *idleHost) Oldest() reflog.Position                  { return 0 }
func (*idleHost) HashAt(reflog.Position) (reflog.Hash, bool) { return reflog.Hash{}, false }
func (*idleHost) Unread(string) uint64                       { return 0 }
func (*idleHost) IsShipping(string) bool                     { return false }
func (*idleHost) CallOff(JobKind)                            {}
func (*idleHost) HangUp(string)                              {}
func (*idleHost) Send(string, Up)                            {}
func (h *idleHost) Start(job Job)                            { h.jobs = append(h.jobs, job) }
func (*idleHost) Describe(*status.Node)                      {}
func (*idleHost) Needed() reflog.Position                    { return 0 }
func (h *idleHost) IsArchive() bool                          { return h.isArchive }
func (*idleHost) Stored() reflog.Position                    { return 0 }
func (*idleHost) Waits(time.Duration) Waits                  { return Waits{} }
func (*idleHost) Copied() uint64                             { return 0 }

func TestASnapshotComesFromARelayThatHasTheData(t *testing.T) {
	const never, head = time.Hour, 100_000
	for name, c := range map[string]struct {
		position, floor reflog.Position
		// Each relay is empty until its own copy ends.
		preferredAt, standbyAt time.Duration
		from                   string
		at                     time.Duration
	}{
		"the standby is empty":   {standbyAt: never, from: "preferred"},
		"the preferred is later": {preferredAt: 3 * time.Second, from: "standby"},
		"both are empty at first": {
			preferredAt: 3 * time.Second, standbyAt: 5 * time.Second, from: "preferred", at: 3 * time.Second,
		},
		"a resync, and the standby is empty":  {position: 5, floor: 50, standbyAt: never, from: "preferred"},
		"a resync, and only a standby has it": {position: 5, floor: 50, preferredAt: never, from: "standby"},
	} {
		t.Run(name, func(t *testing.T) {
			host, relays := &idleHost{}, []string{"preferred", "standby"}
			host.head.Position = c.position
			f := NewFollower(0, Config{
				Self:     status.Self{Name: "replica", Role: status.Replica},
				Settings: Settings{Upstreams: relays, MaxStaleness: time.Minute},
			}, host)
			for _, relay := range relays {
				f.Connected(0, relay, relay)
			}
			for now := time.Duration(0); now < time.Minute; now += TickInterval {
				for i, readyAt := range []time.Duration{c.preferredAt, c.standbyAt} {
					offer := Offer{Sequence: 1 + uint64(now), Route: Route{
						Path: []string{"primary", relays[i]}, Rules: Rules{Version: 1, Floor: c.floor},
					}}
					if now >= readyAt {
						offer.Head.Position, offer.Oldest = head, head
					}
					f.Offered(now, relays[i], offer)
				}
				if now == 0 {
					f.Finished(now, host.jobs[0], 1, nil)
				}
				if job := host.jobs[len(host.jobs)-1]; job.Kind == Snapshot {
					require.Equal(t, c.from, job.Address)
					require.Equal(t, c.at, now)
					return
				}
			}
			t.Fatal("no snapshot was taken")
		})
	}
}

// listeningHost also notes whether the node has asked for entries.
type listeningHost struct {
	idleHost
	subscribed bool
}

func (h *listeningHost) Send(_ string, m Up) { h.subscribed = h.subscribed || m.Subscribe != nil }

func TestAnEmptyNodeAsksForNoEntryUntilItKnowsTheLogIsShort(t *testing.T) {
	for head, replays := range map[reflog.Position]bool{replayLimit: true, replayLimit + 1: false} {
		host := &listeningHost{}
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "replica", Role: status.Replica},
			Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
		}, host)
		f.Connected(0, "relay", "relay")
		offer := Offer{Sequence: 1, Route: Route{Path: []string{"primary", "relay"}}}
		f.Offered(0, "relay", offer)
		f.Finished(0, host.jobs[0], 1, nil)
		require.False(t, host.subscribed)
		offer.Sequence, offer.Head.Position = 2, head
		f.Offered(TickInterval, "relay", offer)
		require.Equal(t, replays, host.subscribed)
	}
}

func TestANodeResyncsOnceNoVoterCanGetTheLogThatItNeeds(t *testing.T) {
	const position, floor, oldest = 50, 40, 100
	for name, c := range map[string]struct {
		lost    func(now time.Duration) reflog.Position
		role    status.Role
		seeking bool
		resyncs bool
	}{
		"a relay waits while the voter asks the others": {
			lost: func(time.Duration) reflog.Position { return oldest }, role: status.Relay, seeking: true,
		},
		"a relay waits no longer":    {lost: func(time.Duration) reflog.Position { return oldest }, role: status.Relay, resyncs: true},
		"a replica does not wait":    {lost: func(time.Duration) reflog.Position { return oldest }, seeking: true, resyncs: true},
		"the relay is filling it in": {lost: func(time.Duration) reflog.Position { return 0 }},
		"the voter is filling it in": {
			lost: func(now time.Duration) reflog.Position { return oldest - reflog.Position(now/(lostAfter/2)) },
		},
		"nobody has it": {lost: func(time.Duration) reflog.Position { return oldest }, resyncs: true},
	} {
		t.Run(name, func(t *testing.T) {
			host := &idleHost{}
			host.head.Position = position
			f := NewFollower(0, Config{
				Self:     status.Self{Name: "follower", Role: cmp.Or(c.role, status.Replica)},
				Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
			}, host)
			f.Connected(0, "relay", "relay")
			for now := time.Duration(0); now < 4*lostAfter; now += HeartbeatInterval {
				route := Route{
					Path: []string{"primary", "relay"}, Rules: Rules{Version: 1, Floor: floor}, Lost: c.lost(now), Seeking: c.seeking,
				}
				f.Offered(now, "relay", Offer{
					Sequence: 1 + uint64(now), Head: reflog.Mark{Position: 200}, Oldest: oldest, Route: route,
				})
				if now == 0 {
					f.Finished(now, host.jobs[0], 1, nil)
				}
			}
			require.Equal(t, c.resyncs, host.jobs[len(host.jobs)-1].Kind == Snapshot)
		})
	}
}

func TestAnArchiveIsNotResyncedWithinItsHoldWhileARelayMayHaveTheLog(t *testing.T) {
	const position, oldest, head = 50, 100, 200
	for name, c := range map[string]struct {
		keeper         string
		floor          reflog.Position
		seenOnce       *Offer       // of the keeper
		reported       *status.Node // by the keeper, from below
		isPlain, waits bool
	}{
		"the relay is out of reach":             {keeper: "keeper", waits: true},
		"the relay was seen with the log":       {keeper: "keeper", seenOnce: &Offer{Head: reflog.Mark{Position: head}}, waits: true},
		"the relay was seen without it":         {keeper: "keeper", seenOnce: &Offer{Head: reflog.Mark{Position: head}, Oldest: oldest}},
		"the relay waits for the same log":      {keeper: "keeper", seenOnce: &Offer{Head: reflog.Mark{Position: position}}},
		"the relay below waits for the archive": {keeper: "keeper", reported: &status.Node{Position: position}},
		"the relay below has the log":           {keeper: "keeper", reported: &status.Node{Position: head}, waits: true},
		"no other relay is left":                {keeper: "archive"},
		"the hold has ended":                    {keeper: "keeper", floor: position + 1},
		"a plain relay":                         {keeper: "keeper", isPlain: true},
	} {
		t.Run(name, func(t *testing.T) {
			host := &idleHost{isArchive: !c.isPlain}
			host.head.Position = position
			f := NewFollower(0, Config{
				Self:     status.Self{Name: "archive", Role: status.Relay},
				Settings: Settings{Upstreams: []string{"primary", "keeper"}, MaxStaleness: time.Minute},
			}, host)
			f.Connected(0, "primary", "primary")
			if c.seenOnce != nil {
				c.seenOnce.Sequence = 1
				f.Connected(0, "keeper", "keeper")
				f.Offered(0, "keeper", *c.seenOnce)
				f.Disconnected(0, "keeper", status.Problem{})
			}
			route := Route{
				Path: []string{"primary"}, Rules: Rules{Version: 1, Floor: c.floor}, Lost: oldest, Keepers: []Distributor{{Name: c.keeper}},
			}
			for now := time.Duration(0); now < 4*lostAfter; now += HeartbeatInterval {
				f.Offered(now, "primary", Offer{Sequence: 1 + uint64(now), Head: reflog.Mark{Position: head}, Oldest: oldest, Route: route})
				if c.reported != nil {
					f.Relay([]Report{{Process: Process{Name: "keeper"}, Status: *c.reported}})
				}
				if now == 0 {
					f.Finished(now, host.jobs[0], 1, nil)
				}
			}
			require.Equal(t, !c.waits, host.jobs[len(host.jobs)-1].Kind == Snapshot)
			require.Equal(t, c.waits, strings.Contains(fmt.Sprint(f.Problems(4*lostAfter)), "may be on keeper"))
		})
	}
}

func TestANodeSubscribesAgainWhenItsParentSkipsWhatAnotherFeedBrought(t *testing.T) {
	host := &listeningHost{}
	host.head.Position = 10
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "replica", Role: status.Replica},
		Settings: Settings{Upstreams: []string{"relay"}, MaxStaleness: time.Minute},
	}, host)
	f.Connected(0, "relay", "relay")
	offer := Offer{Sequence: 1, Head: host.head.Mark, Route: Route{Path: []string{"primary", "relay"}}}
	f.Offered(0, "relay", offer)
	f.Finished(0, host.jobs[0], 1, nil)

	host.head.Position, host.subscribed = 16, false
	offer.Sequence, offer.Subscription, offer.Sent = 2, 1, 10
	f.Offered(TickInterval, "relay", offer)
	require.False(t, host.subscribed)

	offer.Sequence, offer.Oldest, offer.Head.Position = 3, 16, 17
	f.Offered(2*TickInterval, "relay", offer)
	require.True(t, host.subscribed)
}

// hangingHost also notes whether the node has ended a connection.
type hangingHost struct {
	idleHost
	hungUp bool
}

func (h *hangingHost) HangUp(string) { h.hungUp = true }

// A restored primary stops at the node's first report, and would never show the fork on a new connection.
func TestAForkInABacklogIsNotForgottenWithItsConnection(t *testing.T) {
	host := &hangingHost{}
	host.head.Position, host.head.Hash = 5, reflog.Hash{1}
	f := NewFollower(0, Config{
		Self:     status.Self{Name: "relay", Role: status.Relay},
		Settings: Settings{Upstreams: []string{"primary"}, MaxStaleness: time.Minute},
	}, host)
	f.Connected(0, "primary", "primary")
	f.Offered(0, "primary", Offer{Sequence: 1, Head: reflog.Mark{Position: 50}, Route: Route{Path: []string{"primary"}}})
	f.Finished(0, host.jobs[0], 1, nil)
	require.Equal(t, Drop, f.Admit(0, "primary", &reflog.Entry{Mark: reflog.Mark{Position: 6}, Prev: reflog.Hash{2}}))
	require.False(t, host.hungUp)
	require.Equal(t, status.Fork, f.Problems(0)[0].Kind)
}

func TestANodeThatFoundEveryParentSlowShunsNoneOnceItKeepsUp(t *testing.T) {
	for changes, parent := range map[int]string{3: "standby", manyChanges: "preferred"} {
		relays := []string{"preferred", "standby"}
		f := NewFollower(0, Config{
			Self:     status.Self{Name: "relay", Role: status.Relay},
			Settings: Settings{Upstreams: relays, MaxStaleness: time.Minute},
		}, &idleHost{})
		offerAll := func(now time.Duration) {
			for _, relay := range relays {
				f.Offered(now, relay, Offer{Sequence: 1 + uint64(now), Route: Route{Path: []string{"primary", relay}}})
			}
		}
		for _, relay := range relays {
			f.Connected(0, relay, relay)
		}
		offerAll(0)
		for range changes {
			f.parent.failedJob = true
			f.Tick(0)
		}
		require.Equal(t, "standby", f.parent.address)
		for now := TickInterval; now < 3*steadyFor; now += TickInterval {
			offerAll(now)
		}
		require.Equal(t, parent, f.parent.address, "after %d changes", changes)
	}
}

func TestTwoRelaysThatPreferEachOtherDoNotSwapForEver(t *testing.T) {
	names, other := []string{"a", "b"}, map[string]string{"a": "b", "b": "a"}
	relays, hosts := map[string]*Follower{}, map[string]*idleHost{"a": {}, "b": {}}
	for _, name := range names {
		relays[name] = NewFollower(0, Config{
			Self:     status.Self{Name: name, Role: status.Relay},
			Settings: Settings{Upstreams: []string{other[name], "primary"}, MaxStaleness: time.Hour},
		}, hosts[name])
		relays[name].Connected(0, other[name], other[name])
		relays[name].Connected(0, "primary", "primary")
	}
	loops, paths := 0, map[string][]string{}
	for now := time.Duration(0); now < 10*steadyFor; now += TickInterval {
		for name, f := range relays {
			f.Offered(now, "primary", Offer{Sequence: 1 + uint64(now), At: now, Echo: now, Route: Route{Path: []string{"primary"}}})
			f.Offered(now, other[name], Offer{Sequence: 1 + uint64(now), At: now, Echo: now, Route: Route{Path: paths[other[name]]}})
		}
		for name, f := range relays { // each hears of the other's choice a tick later
			if paths[name] = []string{"primary", name}; f.parent.address == other[name] {
				paths[name] = []string{"primary", other[name], name}
			}
		}
		if len(paths["a"]) == 3 && len(paths["b"]) == 3 {
			loops++
		}
	}
	require.Equal(t, 1, loops, "only the first try may meet the other's")
}
