package faults

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
)

// Each fault hits a relay and a replica in turn, at a random step, while they collect without a break.
func TestAFollowerRecoversByItself(t *testing.T) {
	for name, kinds := range map[string][]string{
		"process":  {"kill", "kill while starting", "pause", "orderly stop"},
		"contents": {"wiped disk", "old disk", "another's disk"},
		"device":   {"power loss", "full disk"},
		"links":    {"one-way partition, out", "one-way partition, in", "broken links", "flipped message"},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, shape(nil, voters("p1"), relay("hub", "p1"), relay("victim-relay", "hub"),
				replica("victim-replica", "victim-relay"), replica("bystander", "hub")))
			victims := []*localcluster.Node{r.Node("victim-relay"), r.Node("victim-replica")}
			r.run.Watch("victim-relay", "victim-replica")
			stop := r.keepCollecting(victims...)
			random := rand.New(rand.NewPCG(*seed, 0))
			for range sized(2, 20) {
				for _, kind := range kinds {
					for _, n := range victims {
						i := slices.IndexFunc(faults, func(f fault) bool { return f.name == kind })
						r.strikeAndRecover(faults[i], n, random)
					}
				}
			}
			stop()
			r.finish()
		})
	}
}

func (r *rig) strikeAndRecover(f fault, n *localcluster.Node, random *rand.Rand) {
	if f.needsVolume {
		if err := r.volumesWork(); err != nil {
			r.t.Skip("no power losses or full disks here:", err)
		}
	}
	var bystander time.Duration
	f.strike(r, n, random, func() {
		time.Sleep(time.Duration(random.IntN(1500)) * time.Millisecond)
		if f.name == "full disk" {
			r.awaitStatus(n, "says that its disk is full", func(s status.Node) bool {
				return hasProblem(s, status.Disk)
			})
		}
		bystander = r.reach(r.advance(1), r.Node("bystander"))
	})
	began := time.Now()
	require.NoError(r.t, r.revive(n), f.name)
	r.t.Logf("%s, %s: back in %v; the bystander lagged by %v", n.Name, f.name,
		time.Since(began).Round(time.Millisecond), bystander)
}
