package faults

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/checker/workload"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// replicaKinds says whom the replicas of each kind follow. Those with two upstreams are the tips of diamonds.
var replicaKinds = []struct {
	name      string
	upstreams []string
}{
	{"behind", []string{"slow"}}, {"far-behind", []string{"below-slow"}},
	{"slow-first", []string{"slow", "prompt"}}, {"prompt-first", []string{"prompt", "below-slow"}},
	{"ring-tip", []string{"ring-b", "prompt"}}, {"away", []string{"ring-c"}},
}

// tangle has six relays: one that can lag with another below it, a prompt one, and a ring of three.
func tangle(eachKind int) config.Topology {
	followers := []config.Member{
		relay("prompt", threeVoters...), relay("slow", threeVoters...), relay("below-slow", "slow"),
		relay("ring-a", "p1", "p2", "p3", "ring-c"), relay("ring-b", "ring-a"), relay("ring-c", "ring-b"),
	}
	for _, kind := range replicaKinds {
		for i := range eachKind {
			followers = append(followers, replica(fmt.Sprint(kind.name, "-", i), kind.upstreams...))
		}
	}
	// The lagging side must be allowed to answer, or it could show nothing wrong.
	return shape(config.Overrides{"max_staleness": "1h", "gc_interval": sized[config.Value]("500ms", "20s")},
		voters(threeVoters...), followers...)
}

// With -full this has 240 replicas, 40,000 branches, a change a second, 90 s of lag, and an absence of
// eight hours' changes. Three days' would need 75 GB of disk on one machine.
func TestALaggingRelayAnAbsenceAndACycleTogether(t *testing.T) {
	eachKind, lag := sized(1, 40), sized(3*time.Second, 90*time.Second)
	r := open(t, tangle(eachKind))
	r.churn(workload.Options{
		Branches: sized(48, 40_000), WritesPerSecond: sized(20, 1), ReadsPerSecond: sized(200, 1000), Consumers: 4, Seed: 1,
	})
	ofKind := func(kinds ...string) (nodes []*localcluster.Node) {
		for _, kind := range kinds {
			for i := range eachKind {
				nodes = append(nodes, r.Node(fmt.Sprint(kind, "-", i)))
			}
		}
		return nodes
	}
	away := ofKind("away")
	isAway := func(n *localcluster.Node) bool { return slices.Contains(away, n) }
	present := slices.DeleteFunc(r.Nodes(), isAway)
	r.awaitFinding(r.Node("p1"), status.Cycle, "ring-a", "ring-b", "ring-c")
	strike := r.doom()
	old := r.read("p1", "replaced", r.run.Confirmed()).Hash
	r.awaitPruned(r.run.Confirmed(), r.Node("p1"))
	r.kill(away...)

	var watched []string
	for _, n := range ofKind("behind", "far-behind", "slow-first", "prompt-first", "ring-tip") {
		watched = append(watched, n.Name)
	}
	stopDeleted, stopReplaced := r.pester("deleted", watched...), r.pester("replaced", watched...)
	r.isolate("slow", threeVoters...)
	struck := strike()
	for _, n := range ofKind("slow-first", "prompt-first", "ring-tip") {
		require.Equal(t, r.run.Root(), r.read(n.Name, "replaced", struck).Hash, n.Name)
	}
	for _, n := range ofKind("behind", "far-behind") {
		require.Equal(t, old, r.read(n.Name, "replaced", 0).Hash, "%s does not lag", n.Name)
	}

	// Left with the lagging side alone, the tips must wait for it rather than follow it back.
	r.note("slow", "lag")
	for _, voter := range threeVoters {
		r.link("slow", voter).SetOneWay(faultnet.Down, faultnet.Conditions{Delay: lag})
		r.link("slow", voter).SetOneWay(faultnet.Up, faultnet.Conditions{})
	}
	time.Sleep(lag / 2)
	tips := ofKind("slow-first", "prompt-first")
	for _, n := range tips {
		r.link(n.Name, "prompt").Cut()
	}
	time.Sleep(lag)
	for _, voter := range threeVoters {
		r.link("slow", voter).Heal()
	}
	t.Log("the lagging side caught up in", r.reach(r.advance(1), present...))
	for _, n := range tips {
		r.link(n.Name, "prompt").Heal()
	}
	stopDeleted()
	stopReplaced()

	changes, began := sized(600, 24_000), time.Now()
	require.NoError(t, r.run.Burst(r.ctx, changes))
	r.reach(r.run.Confirmed(), present...)
	t.Log(changes, "changes reached all in", time.Since(began).Round(time.Millisecond))
	time.Sleep(r.settings.MinHistory.Duration) // from here on only the holds keep the log
	r.collect(r.Nodes(status.Primary, status.Relay)...)
	c := r.awaitCluster(r.Node("p1"), "status says who holds the floor", func(c *status.Cluster) bool {
		return slices.ContainsFunc(away, func(n *localcluster.Node) bool { return n.Name == c.FloorHeldBy })
	})
	require.Less(t, checker.Position(c.Floor), struck)

	for _, n := range away {
		r.welcome(n)
		require.False(t, hasProblem(r.status(n), status.Resynced), "%s was resynced within its hold", n.Name)
	}
	r.awaitPruned(r.run.Confirmed(), r.Nodes()...) // the floor rises, although reports could circle
	r.finish()
}
