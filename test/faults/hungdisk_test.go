package faults

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
)

// freeze holds up every write to the data directories of some nodes until thaw is called.
func (r *rig) freeze(nodes ...*localcluster.Node) (thaw func()) {
	if err := r.volumesWork(); err != nil {
		r.t.Skip("no disks of their own here: ", err)
	}
	for _, n := range nodes {
		r.volume(n)
		r.awaitStatus(n, "is ready", func(s status.Node) bool { return s.State == status.Ready })
	}
	thaw = sync.OnceFunc(func() {
		for _, n := range nodes {
			assert.NoError(r.t, command("fsfreeze", "--unfreeze", n.Data))
		}
	})
	r.t.Cleanup(thaw)
	for _, n := range nodes {
		require.NoError(r.t, command("fsfreeze", "--freeze", n.Data))
	}
	return thaw
}

func TestEveryRoleSaysThatItsDiskHangsAndGoesOnReading(t *testing.T) {
	cold := replica("c1", "r1")
	cold.Settings = config.Overrides{"keep": "[]"}
	r := open(t, shape(nil, voters("p1"), relay("r1", "p1"), cold))
	rows := places{"rows", 1, 20_000}
	r.atlas(r.Node("p1")).load(rows)
	defer r.freeze(r.Nodes()...)()
	ctx, cancel := context.WithTimeout(r.ctx, time.Minute)
	defer cancel()
	for _, n := range r.Nodes() {
		r.awaitFinding(r.Node("p1"), status.Disk, n.Name)
		require.NoError(t, rows.scan(ctx, r.sql(n, "")))
		require.NoError(t, n.Client.Ready(ctx))
	}
}

func TestAVoterWhoseDiskHangsLeavesTheBalancerAndTheLead(t *testing.T) {
	writing := relay("r1", threeVoters...)
	writing.Settings = config.Overrides{"accept_writes": "true"}
	r := open(t, shape(nil, voters(threeVoters...), writing))
	a := r.atlas(r.Node("p1"))
	a.primary = r.sql(r.Node("r1"), "atlas")
	for i, name := range threeVoters { // the relay may write through any
		hung, sound := r.Node(name), r.Node(threeVoters[(i+1)%len(threeVoters)])
		thaw := r.freeze(hung)
		r.awaitCluster(sound, "another leads", func(c *status.Cluster) bool { return c.Leader != name && hung.Client.Ready(r.ctx) != nil })
		a.load(places{fmt.Sprint("big", i), 1, 20_000})
		thaw()
		r.awaitStatus(hung, "is back", func(s status.Node) bool { return !hasProblem(s, status.Disk) && hung.Client.Ready(r.ctx) == nil })
	}
}
