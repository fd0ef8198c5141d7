package faults

import (
	"cmp"
	"context"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/parallel"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// TestEachRareOperation goes once through the rare operations, under the storm's load. No other fault strikes a voter,
// so nothing excuses the sound ones.
func TestEachRareOperation(t *testing.T) {
	r := stormRig(t, stormTopologyOf(3, cmp.Or(*relays, 2), cmp.Or(*replicas, 4)))
	r.churn(stormWorkload(r))
	var onVoters, onFollowers []fault
	for _, f := range rareOperations {
		if f.role == status.Primary {
			onVoters = append(onVoters, f)
		} else {
			onFollowers = append(onFollowers, f)
		}
	}
	(&nemesis{rig: r}).rage(slices.Concat(faults, stormFaults), []lane{{status.Replica, 2 * time.Second}},
		programme{faults: onVoters, rest: time.Second, once: true},
		programme{faults: onFollowers, rest: 5 * time.Second, once: true})
}

// pastARefusal is longer than a node waits before it refuses a read, and than the judge excuses it after an outage.
const pastARefusal = 7 * time.Second

var rareOperations = []fault{
	{name: "ever later leader", role: status.Primary, atLeader: true, atLeast: pastARefusal, strike: delayBySteps},
	{name: "capped leader", role: status.Primary, atLeader: true, atLeast: pastARefusal, strike: capVoterLinks},
	cutFromLeader("cut from the leader", silence),
	cutFromLeader("deaf to the leader", Harm{In: silence.In}),
	cutFromLeader("unheard by the leader", Harm{Out: silence.Out}),
	{name: "voter removed and added", role: status.Primary, losesData: true, strike: removeAndAdd},
	{name: "restored copy", role: status.Primary, harmless: true, atLeast: 3 * time.Second, strike: tryBackup},
	handovers,
	{name: "join", role: status.Replica, harmless: true, atLeast: pastARefusal, strike: joinBeside},
	{name: "join below a dead relay", role: status.Relay, strike: joinBelowDead},
	{name: "wait for a joined replica", role: status.Replica, harmless: true, strike: waitForCutOff},
}

var handovers = fault{
	name: "handovers", role: status.Primary, harmless: true, atLeast: 3 * time.Second, strike: passTheLeadRound,
}

// passTheLeadRound asks at one voter for each to lead in turn.
func passTheLeadRound(r *rig, n *localcluster.Node, _ *rand.Rand, during func()) {
	r.note(n.Name, "handovers")
	defer r.meanwhile(func(ctx context.Context) {
		for _, heir := range r.Nodes(status.Primary) {
			ended := r.run.Handover(n.Name, heir.Name)
			ended(r.relaychainOn(r.ctx, n, "voter", "lead", "--node", n.HTTP, heir.Name))
			if !parallel.Sleep(ctx, 300*time.Millisecond) {
				return
			}
		}
	})()
	during()
}

func (r *rig) otherVoters(n *localcluster.Node) (names []string) {
	for _, voter := range r.Nodes(status.Primary) {
		if voter != n {
			names = append(names, voter.Name)
		}
	}
	return names
}

// removeAndAdd takes a voter out of the group while it runs, and brings it back with an empty disk.
func removeAndAdd(r *rig, n *localcluster.Node, random *rand.Rand, during func()) {
	r.note(n.Name, "voter removed and added")
	change := func(request httpapi.VoterRequest) {
		assert.NoError(r.t, r.eventually(func(ctx context.Context) error {
			others := r.otherVoters(n)
			_, err := r.Node(others[random.IntN(len(others))]).Client.ChangeVoters(ctx, request)
			return err
		}), "%+v", request)
	}
	change(httpapi.VoterRequest{Remove: n.Name})
	during()
	r.wipe(n)
	require.NoError(r.t, n.Start())
	change(httpapi.VoterRequest{Add: n.Name, Address: n.Peer})
}
