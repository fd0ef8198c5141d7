package faults

import (
	"math/rand/v2"
	"time"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// delayBySteps makes a voter's links to the others 3 s late, in steps too small to be taken for silence.
func delayBySteps(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
	const step = 100 * time.Millisecond
	r.note(n.Name, "ever later leader")
	var heal func()
	for delay := step; delay <= 3*time.Second; delay += step {
		heal = r.spoil(n.Name, r.otherVoters(n), bothWays(faultnet.Conditions{Delay: delay}))
		time.Sleep(2 * step)
	}
	defer heal()
	during()
}

func capVoterLinks(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
	r.note(n.Name, "capped leader")
	capped := faultnet.Conditions{BytesPerSecond: 100 << 10, Queue: 200 * time.Millisecond}
	defer r.spoil(n.Name, r.otherVoters(n), bothWays(capped))()
	during()
}

// cutFromLeader harms one link between voters, whose both ends still reach a majority. If the victim leads, the other
// end is any voter.
func cutFromLeader(name string, harm Harm) fault {
	strike := func(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
		others := r.otherVoters(n)
		end := others[random.IntN(len(others))]
		if leader := r.leader(r.ctx, n); leader != nil && leader != n {
			end = leader.Name
		}
		r.note(n.Name, name)
		defer r.spoil(n.Name, []string{end}, harm)()
		during()
	}
	return fault{name: name, role: status.Primary, reach: checker.SomeLinks, atLeast: pastARefusal, strike: strike}
}
