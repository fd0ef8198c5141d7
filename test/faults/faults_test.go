package faults

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// fault is one thing that can be done to any node.
type fault struct {
	name string
	// losesData faults may hit only a minority of the voters at a time.
	losesData                              bool
	needsVolume, needsClock, followersOnly bool
	// harmless faults may cost their victim time, but no read or write. The others excuse what their reach says.
	harmless bool
	reach    checker.Reach
	// A fault with a lull leaves its victim sound while during runs, so that it has no excuse then.
	lull bool
	// A fault of a programme goes to a node of role, or to the leader, or else to any node. It lasts
	// atLeast that long, so that its victim cannot simply sit it out.
	role     status.Role
	atLeader bool
	atLeast  time.Duration
	// strike injects the fault, calls during while it is in force, and undoes it. It may leave the node down.
	strike func(r *rig, n *localcluster.Node, random *rand.Rand, during func())
}

var faults = []fault{
	{name: "kill", strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		r.kill(n)
		during()
	}},
	{name: "kill while starting", strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
		r.kill(n)
		during()
		r.stumble(n, random)
	}},
	{name: "orderly stop", strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		r.note(n.Name, "orderly stop")
		if err := n.Stop(); !r.wasAbused(n) {
			assert.NoError(r.t, err, "%s did not end cleanly", n.Name)
		}
		during()
	}},
	{name: "clock jump", needsClock: true, harmless: true,
		strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
			jumps := []time.Duration{5 * time.Second, time.Hour, 8 * day, 400 * day}
			r.setClock(n, jumps[random.IntN(len(jumps))]*time.Duration(1-2*random.IntN(2)))
			during()
			if random.IntN(2) == 0 { // otherwise the node meets its next faults with a wrong clock
				r.setClock(n, 0)
			}
		}},
	{name: "pause", strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		r.note(n.Name, "pause")
		_ = n.Pause() // a node with a bad disk may have exited
		during()
		_ = n.Resume()
	}},
	{name: "partition", strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		defer r.isolate(n.Name)()
		during()
	}},
	linkFault("one-way partition, out", Harm{Out: silence.Out}),
	linkFault("one-way partition, in", Harm{In: silence.In}),
	linkFault("broken links", Harm{Cut: true}),
	linkFault("slow links", bothWays(faultnet.Conditions{Delay: 400 * time.Millisecond, BytesPerSecond: 100 << 10})),
	linkFault("flipped message", Harm{FlipIn: true}),
	{name: "wiped disk", losesData: true, strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
		r.wipe(n)
		during()
		r.stumble(n, random)
	}},
	{name: "old disk", losesData: true, lull: true,
		strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
			n.Kill()
			restore := r.backUp(n)
			require.NoError(r.t, n.Start())
			during()
			restore()
		}},
	{name: "another's disk", followersOnly: true, lull: true,
		strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
			nodes := r.Nodes()
			restore := r.backUpLive(nodes[random.IntN(len(nodes))])
			during()
			restore(n)
		}},
	{name: "flipped disk", losesData: true,
		strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
			r.damage(n, func(string) bool { return true }, random)
			during()
			n.Kill() // so that it reads its disk again
		}},
	{name: "power loss", needsVolume: true, lull: true,
		strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
			v := r.volume(n)
			during()
			r.note(n.Name, "power loss")
			n.Kill()
			require.NoError(r.t, v.losePower())
		}},
	{name: "full disk", needsVolume: true,
		strike: func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
			v := r.volume(n)
			r.abuse(n)
			r.note(n.Name, "full disk")
			filler, err := v.newFiller()
			require.NoError(r.t, err)
			filler.grow()
			stop := r.meanwhile(func(context.Context) { filler.grow() }) // it also takes what the node frees
			during()
			if random.IntN(2) == 0 {
				r.kill(n)
				r.stumble(n, random)
			}
			stop()
			require.NoError(r.t, filler.close())
		}},
}

// linkFault harms every link of a node.
func linkFault(name string, harm Harm) fault {
	return fault{name: name, strike: func(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
		r.note(n.Name, name)
		defer r.spoil(n.Name, nil, harm)()
		during()
	}}
}

// stumble kills a node a few times as it starts: while it recovers, joins, copies or catches up.
func (r *rig) stumble(n *localcluster.Node, random *rand.Rand) {
	for range 3 {
		require.NoError(r.t, n.Start())
		time.Sleep(time.Duration(random.IntN(1+random.IntN(400))) * time.Millisecond)
		r.kill(n)
	}
}

func (r *rig) damage(n *localcluster.Node, pick func(path string) bool, random *rand.Rand) (where string) {
	r.abuse(n)
	r.run.Fault(n.Name, checker.Fault{Kind: "flipped disk", DamagesDisk: true})
	where, err := flipByte(n.Data, pick, random)
	require.NoError(r.t, err)
	r.t.Log(n.Name, "flipped", where)
	return where
}

// revive starts a node, again if it exits as a supervisor would, until it shows all that is confirmed now.
func (r *rig) revive(n *localcluster.Node) error {
	at := r.run.Confirmed()
	return r.eventually(func(ctx context.Context) error {
		if err := n.Start(); err != nil {
			return err
		}
		got := r.run.Read(ctx, n.Name, checker.Read{Branch: checker.RootBranch, Count: checker.Cells, MinPosition: at})
		return unless(got.Outcome == checker.OK, "%s did not recover: %s\n%s", n.Name, got.Error, n.LogTail(10))
	})
}
