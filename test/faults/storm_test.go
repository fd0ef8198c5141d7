package faults

import (
	"cmp"
	"context"
	"flag"
	"io/fs"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

var (
	voterCount = flag.Int("voters", 5, "the storm's voters")
	tellers    = flag.Int("tellers", 6, "the storm's writers on one branch")
	largest    = flag.Int("largest", 5, "the storm's largest commit, in MiB")
	uplink     = flag.Int64("uplink", 40, "the MiB a second that each node of the storm can send")
	stormHold  = flag.String("hold", "20s", "the storm's hold")
)

// The values of keep.
const keepAll, keepNone, keepSome = `["*"]`, `[]`, `["*/main", "*/edit-1*", "*/light"]`

// TestStorm is the nemesis on a cluster with its defaults for finding upstreams and siblings, capped links, and followers
// that keep little. Commits of every size are in flight, many clients write to one branch, and refused reads are judged.
func TestStorm(t *testing.T) {
	topology := stormTopology(cmp.Or(*relays, 2), cmp.Or(*replicas, 8))
	n := &nemesis{rig: newRig(t, topology), strikes: map[string]map[status.Role]int{}}
	n.provision(topology, nil)
	n.openGateways(*uplink << 20)
	n.up(n.Nodes()...)
	n.churn(workload.Options{
		Branches: *branches, WritesPerSecond: *writes, ReadsPerSecond: *reads, Consumers: 4, Releases: n.releases(), Seed: *seed,
		Tellers: *tellers, LargestCommit: *largest << 20, OwnBounds: true,
		Availability: &checker.Availability{Voters: topology.Named(status.Primary), Grace: 5 * time.Second},
	})
	// The last lane on the voters takes the majority away, but seldom, since that excuses every refusal.
	lanes := slices.Repeat([]lane{{status.Primary, 4 * time.Second}}, *voterCount/2)
	lanes = append(lanes, lane{status.Primary, time.Minute}, lane{status.Relay, 2 * time.Second}, lane{status.Relay, 8 * time.Second})
	lanes = append(lanes, slices.Repeat([]lane{{status.Replica, time.Second}}, 2+*replicas/15)...)
	defer n.logRoutes()
	n.rage(slices.Concat(faults, stormFaults), lanes)
}

// stormTopology gives each relay, of every four replicas, two that share, one that keeps nothing and one that keeps some.
// The last of four or more relays keeps only some too.
func stormTopology(relays, replicas int) config.Topology {
	topology := config.Standard(*voterCount, relays, replicas)
	topology.Settings = config.Overrides{
		"discover": "true", "max_staleness": "10s", "hold": config.Value(*stormHold), "disk_cache": "32MiB",
	}.Over(pruning)
	for i := range replicas {
		keep := []config.Value{keepAll, keepAll, keepNone, keepSome}[i/relays%4]
		topology.Nodes[*voterCount+relays+i].Settings = config.Overrides{"keep": keep}
	}
	if relays >= 4 {
		topology.Nodes[*voterCount+relays-1].Settings = config.Overrides{"keep": keepSome}
	}
	return topology
}

// logRoutes shows whether the run used the links that nodes make by themselves.
func (n *nemesis) logRoutes() {
	n.mu.Lock()
	defer n.mu.Unlock()
	mib := map[string]int64{}
	for l, proxy := range n.proxies {
		mib[string(n.Node(l.to).Role+" to "+n.Node(l.from).Role)] += proxy.Bytes(faultnet.Down) >> 20
	}
	n.t.Log("MiB sent:", mib)
}

var stormFaults = []fault{
	linkFault("late links", func(p *faultnet.Proxy, _ faultnet.Direction) { p.Set(faultnet.Conditions{Delay: 3 * time.Second}) }),
	linkFault("capped links", func(p *faultnet.Proxy, _ faultnet.Direction) {
		p.Set(faultnet.Conditions{BytesPerSecond: 1 << 20, Queue: 200 * time.Millisecond})
	}),
	detourFault("silent replicas", status.Replica, silence),
	detourFault("broken links to replicas", status.Replica, func(p *faultnet.Proxy, _ faultnet.Direction) { p.Cut() }),
	detourFault("slow links to replicas", status.Replica, func(p *faultnet.Proxy, _ faultnet.Direction) {
		p.Set(faultnet.Conditions{Delay: 100 * time.Millisecond, BytesPerSecond: 200 << 10})
	}),
	detourFault("flipped messages of replicas", status.Replica, func(p *faultnet.Proxy, out faultnet.Direction) { p.FlipByte(out) }),
	detourFault("silent relays", status.Relay, silence),
	{name: "another keep", followersOnly: true, harmless: true, strike: changeKeep},
	{name: "spoilt cache", followersOnly: true, harmless: true, strike: spoilCache},
}

// detourFault spoils a follower's links to all nodes of a role. It still has the voters, so it has no excuse.
func detourFault(name string, role status.Role, spoil func(*faultnet.Proxy, faultnet.Direction)) fault {
	strike := func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		var others []string
		for _, other := range r.Nodes(role) {
			others = append(others, other.Name)
		}
		r.note(n.Name, name)
		defer r.spoil(n.Name, others, spoil)()
		during()
	}
	return fault{name: name, followersOnly: true, harmless: true, strike: strike}
}

// changeKeep has a follower drop data or fill it in, while it runs.
func changeKeep(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.note(n.Name, "another keep")
	keep := []config.Value{keepAll, keepAll, keepNone, keepSome}[random.IntN(4)]
	assert.NoError(r.t, n.Set(config.Overrides{"keep": keep}))
	during()
}

// spoilCache flips bytes in a running node's disk cache, and truncates or removes its files.
func spoilCache(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.note(n.Name, "spoilt cache")
	cache := filepath.Join(n.Data, "cache")
	// The node adds and removes files meanwhile, so any of this may fail.
	defer r.meanwhile(func(context.Context) {
		_, _ = flipByte(cache, func(string) bool { return true }, random)
		_ = filepath.Walk(cache, func(path string, info fs.FileInfo, err error) error {
			switch roll := random.IntN(16); {
			case err != nil || info.IsDir():
			case roll == 0:
				_ = os.Remove(path)
			case roll == 1:
				_ = os.Truncate(path, random.Int64N(info.Size()+1))
			}
			return nil
		})
		time.Sleep(200 * time.Millisecond)
	})()
	during()
}
