// Package sim runs a whole cluster in simulated time. Its relays and replicas are production code from the sockets
// inwards: replication, transfer, the cache and the store. The clock, the network and the stores' disks are simulated.
// So are the voters, if Scenario.Real is set. Otherwise a stand-in plays them: one reliable log, which is far quicker, and
// which a script can steer.
//
// A run has faults under churn, then heals, and must converge and fall quiet. The promises are checked at every step.
//
// One goroutine, the director, owns the world. It delivers one frame at a time, waits until every other goroutine is
// blocked, and checks the node. The others reach the world only by posting to it. A seed fixes the topology and the
// faults. The order in which a node's goroutines run is fixed too under test/suite, but not under go test.
//
// To add a kind of fault, add a line to injectFault or realGroup.faults. To add a scripted case, follow those in
// pruning_test.go or realgroup_test.go.
//
// The clock stands still while a goroutine waits for a sync.Mutex. If a run hangs, look for one that is held during a
// voter's sync, and make it a parallel.SlowLock.
package sim

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/roster"
)

// Scenario describes a run.
type Scenario struct {
	Seed uint64
	// Relays and Replicas are linked at random, unless Nodes lays them out.
	Voters, Relays, Replicas int
	Nodes                    []Placement
	// Duration is how long faults and churn last.
	Duration     time.Duration
	Limits       roster.Limits
	MaxStaleness time.Duration
	// The mean times between changes, between faults, and between one node's collections.
	ChangeGap, FaultGap, CollectGap time.Duration
	// BurstGap, if not zero, is that between bursts of commits, which take a region's link some seconds.
	BurstGap time.Duration
	// LongestFault bounds how long a fault lasts.
	LongestFault time.Duration
	// Loss, Duplication and Reordering are the chances of that for each message of the protocol, until the cluster
	// heals.
	Loss, Duplication, Reordering float64
	// Rate is that of the slowest link, in bytes a second. Others are up to a hundred times as fast.
	Rate int
	// RegionRate, if not zero, is that of the one link by which all bytes enter a region. See Placement.Region.
	RegionRate int
	// Shipping is the share of changes whose chunks go ahead of the entry, and Bare that of entries which bring none.
	Shipping, Bare float64
	// LosesVoters ends the faults with the loss of all voters, whatever is on its way from them.
	LosesVoters bool
	// Promotions is how many new epochs begin, at random moments. None of them loses an entry.
	Promotions int
	// Discover lets followers borrow upstreams.
	Discover bool
	// Feeds is every follower's setting.
	Feeds int
	// Real, if not nil, has package primary play the voters. BurstGap, Bare, LosesVoters and Promotions need the stand-in.
	Real *RealVoters
}

// RealVoters describes their machines.
type RealVoters struct {
	// Distance bounds the latency between two, and Sync the time that a sound disk takes.
	Distance, Sync time.Duration
	// Tearing is the chance that a power loss keeps half of the blocks that were not synced, and not none.
	Tearing float64
	// RaftLogBytes is their option.
	RaftLogBytes int64
}

// Placement is a follower. Its name is also its address, and the voters are voter0, voter1 and so on.
type Placement struct {
	Name      string
	Role      status.Role
	Upstreams []string
	Keeps     reflog.Selection
	// Region counts only with a RegionRate. The voters are in region 0.
	Region int
}

// Random returns a small scenario of a few simulated minutes, in which holds run out.
func Random(seed uint64) Scenario {
	r := rand.New(rand.NewPCG(seed, 0))
	seconds := func(from, to int) time.Duration { return time.Duration(from+r.IntN(to-from)) * time.Second }
	share := func() float64 { return []float64{0, 0, 0.01, 0.1}[r.IntN(4)] }
	return Scenario{
		Seed: seed, Voters: 1 + 2*r.IntN(2), Relays: 1 + r.IntN(5), Replicas: 1 + r.IntN(6),
		Duration: seconds(120, 400), Limits: roster.Limits{Hold: seconds(5, 120), MinHistory: seconds(1, 20)},
		MaxStaleness: seconds(2, 40), ChangeGap: seconds(2, 20) / 10, FaultGap: seconds(2, 15),
		CollectGap: seconds(3, 30), LongestFault: seconds(10, 150),
		Loss: share(), Duplication: share(), Reordering: share(),
		Rate: 50_000 << r.IntN(6), Shipping: 0.1, Bare: 0.05, LosesVoters: seed%3 == 0,
		Discover: r.IntN(2) == 0,
		Feeds:    []int{0, 0, 1, 4}[r.IntN(4)],
	}
}

// RandomReal returns a scenario of about a minute with three or five real voters. In half of them no hold can run out.
func RandomReal(seed uint64) Scenario {
	s, d := Random(seed), newDice(seed, 3)
	s.Voters, s.Relays, s.Replicas = pick(d, []int{3, 3, 5}), 1+d.IntN(2), 1+d.IntN(3)
	s.Duration, s.LongestFault = time.Minute, 5*time.Second+d.upTo(20*time.Second)
	s.ChangeGap, s.FaultGap = 100*time.Millisecond+d.upTo(400*time.Millisecond), time.Second+d.upTo(2*time.Second)
	s.Rate, s.Shipping, s.Bare, s.LosesVoters = 1<<20<<d.IntN(4), 0.005, 0, false
	s.Limits.Hold = pick(d, []time.Duration{s.Limits.Hold / 4, time.Hour})
	s.Real = &RealVoters{
		Distance: pick(d, []time.Duration{0, time.Millisecond, maxLatency}), Sync: 10 * time.Millisecond,
		Tearing: 0.3, RaftLogBytes: pick(d, []int64{0, 16 << 10}),
	}
	return s
}

// Result is what a run that kept every promise did.
type Result struct {
	Steps uint64
	// Seen counts notable events by name, so that a test can tell that the rare paths ran.
	Seen map[string]int
	// Faults lists them with their times and places. The same scenario gives the same list.
	Faults []string
}

// Violation is a broken promise.
type Violation struct {
	Seed   uint64
	At     time.Duration
	Detail string
	// Faults are those of Result.
	Faults []string
}

func (v *Violation) Error() string {
	const shown = 12
	latest := v.Faults[max(0, len(v.Faults)-shown):]
	return fmt.Sprintf("seed %d at %s: %s; the latest faults were %q", v.Seed, v.At, v.Detail, latest)
}
