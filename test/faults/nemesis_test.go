package faults

import (
	"cmp"
	"context"
	"flag"
	"math/rand/v2"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/config"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/history/workload"
	"github.com/relaychain/relaychain/internal/localcluster"
	"github.com/relaychain/relaychain/internal/status"
)

var (
	seed     = flag.Uint64("seed", 1, "chooses the faults, their victims and their lengths")
	duration = flag.Duration("duration", 40*time.Second, "how long the nemesis strikes")
	relays   = flag.Int("relays", 4, "the nemesis's relays")
	replicas = flag.Int("replicas", 4, "the nemesis's replicas")
	branches = flag.Int("branches", 200, "the nemesis's branches")
	writes   = flag.Int("writes", 40, "the nemesis's writes a second")
	reads    = flag.Int("reads", 400, "the nemesis's reads a second")
	spare    = flag.String("spare", "", "faults that the nemesis leaves out, separated by semicolons")
)

// nemesis strikes every role at once, from several lanes that each work through one fault at a time.
type nemesis struct {
	*rig
	faults []fault
	// busy has the nodes that a lane is working on.
	busy sync.Map
	// voterDisk is held from a voter's loss of data until it has recovered: the promises need a majority's disks.
	voterDisk sync.Mutex
	// strikes counts each kind of fault on each role. It is guarded by mu.
	strikes map[string]map[status.Role]int
}

func TestNemesis(t *testing.T) {
	topology := config.Standard(3, *relays, *replicas)
	topology.Settings = config.Overrides{"hold": "5s"}.Over(pruning) // some faults outlast the hold, and some do not
	n := &nemesis{rig: open(t, topology), strikes: map[string]map[status.Role]int{}}
	n.churn(workload.Options{
		Branches: *branches, WritesPerSecond: *writes, ReadsPerSecond: *reads, Consumers: 4, Releases: n.releases(), Seed: *seed,
	})
	n.reach(n.advance(1), n.Nodes()...)
	noVolumes := n.volumesWork()
	if noVolumes != nil {
		t.Log("no power losses or full disks here:", noVolumes)
	}
	n.faults = slices.DeleteFunc(slices.Clone(faults), func(f fault) bool {
		return f.needsVolume && noVolumes != nil || f.needsClock && !*clocks || slices.Contains(strings.Split(*spare, ";"), f.name)
	})

	// The second lane on the voters rests more, so that a majority is down now and then but not most of the time.
	lanes := []lane{{status.Primary, 2 * time.Second}, {status.Primary, 15 * time.Second}, {status.Relay, time.Second}, {status.Relay, 8 * time.Second}}
	for range 1 + *replicas/30 {
		lanes = append(lanes, lane{status.Replica, time.Second})
	}
	ctx, cancel := context.WithTimeout(n.ctx, *duration)
	defer cancel()
	var striking sync.WaitGroup
	for i, l := range lanes {
		striking.Go(func() { n.work(ctx, l, rand.New(rand.NewPCG(*seed, uint64(i)))) })
	}
	striking.Wait()
	t.Log("strikes:", n.strikes)

	stop := n.meanwhile(func(context.Context) { n.supervise() })
	defer stop()
	n.finish()
}

type lane struct {
	role status.Role
	// rest is the longest pause between two faults.
	rest time.Duration
}

func (n *nemesis) work(ctx context.Context, l lane, random *rand.Rand) {
	upTo := func(limit time.Duration) time.Duration { return time.Duration(random.Int64N(int64(limit))) }
	for nodes := n.Nodes(l.role); len(nodes) > 0 && !n.t.Failed(); {
		victim, f := nodes[random.IntN(len(nodes))], n.faults[random.IntN(len(n.faults))]
		atLeader := random.IntN(3) == 0
		length := upTo([]time.Duration{time.Second / 4, time.Second, 2 * time.Second, 4 * time.Second, 12 * time.Second}[random.IntN(5)])
		select {
		case <-time.After(upTo(l.rest)):
		case <-ctx.Done():
			return
		}
		if atLeader && l.role == status.Primary {
			victim = cmp.Or(n.leader(ctx, victim), victim)
		}
		n.supervise()
		n.strike(f, victim, length, rand.New(rand.NewPCG(random.Uint64(), 0)))
	}
}

// releases has Dolt take part if it is installed.
func (n *nemesis) releases() *workload.Releases {
	releases := &workload.Releases{Pause: time.Duration(len(n.Nodes())) * 20 * time.Millisecond}
	if _, err := exec.LookPath("dolt"); err != nil {
		n.t.Log("no clones or pushes here:", err)
	} else {
		releases.Dolt = dolttest.NewDolt(n.t).Command
	}
	return releases
}

// leader asks a voter who leads, and returns nil if it cannot say.
func (n *nemesis) leader(ctx context.Context, voter *localcluster.Node) *localcluster.Node {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	if s, err := voter.Client.Status(ctx); err == nil && s.Cluster != nil {
		return n.Node(s.Cluster.Leader)
	}
	return nil
}

func (n *nemesis) strike(f fault, victim *localcluster.Node, length time.Duration, random *rand.Rand) {
	if f.followersOnly && victim.Role == status.Primary {
		return
	}
	losesVoter := f.losesData && victim.Role == status.Primary
	if losesVoter {
		if !n.voterDisk.TryLock() {
			return
		}
		defer n.voterDisk.Unlock()
	}
	if _, taken := n.busy.LoadOrStore(victim, true); taken {
		return
	}
	defer n.busy.Delete(victim)

	n.t.Logf("%s %s: %s for %v", time.Now().Format("15:04:05.000"), victim.Name, f.name, length.Round(time.Millisecond))
	n.count(f, victim.Role)
	f.strike(n.rig, victim, random, func() { time.Sleep(length) })
	err := n.revive(victim)
	if err == nil && losesVoter {
		err = n.eventually(func(ctx context.Context) error { return whole(ctx, victim) })
	}
	assert.NoError(n.t, err, "%s after %s", victim.Name, f.name)
}

func (n *nemesis) count(f fault, role status.Role) {
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.strikes[f.name] == nil {
		n.strikes[f.name] = map[status.Role]int{}
	}
	n.strikes[f.name][role]++
}

// whole returns nil once a voter has a sound disk and its vote.
func whole(ctx context.Context, voter *localcluster.Node) error {
	if err := mended(ctx, voter); err != nil {
		return err
	}
	s, err := voter.Client.Status(ctx)
	return unless(s.Cluster != nil && votes(s.Cluster, voter.Name), "it has no vote: %v %v", s.Findings, err)
}

// supervise starts the nodes that have exited over a bad disk.
func (n *nemesis) supervise() {
	for _, node := range n.Nodes() {
		if node.PID() != 0 {
			continue
		}
		if _, taken := n.busy.LoadOrStore(node, true); !taken {
			assert.NoError(n.t, node.Start())
			n.busy.Delete(node)
		}
	}
}
