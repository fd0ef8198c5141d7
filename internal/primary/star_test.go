package primary

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestABigCommitLandsFromAVoterThatReachesOnlyTheLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		const hub = "p1"
		network := new(faultnet.Memory)
		deadEnd, err := network.Listen()
		require.NoError(t, err)
		t.Cleanup(func() { _ = deadEnd.Close() })
		go new(node).accept(deadEnd) // it hangs up on every caller
		r := newRigOn(t, network, 5, func(opts *Options) {
			for i, other := range opts.Peers {
				if opts.Self.Name != hub && other.Name != hub && other.Name != opts.Self.Name {
					opts.Peers[i].Address = deadEnd.Addr().String()
				}
			}
		})
		spoke := r.nodes[1]
		r.await("the hub to lead", func() bool {
			s := spoke.seat.standing()
			return s.current && s.Leader == hub && len(s.Cut) == 3
		})
		imported := &branch{name: "import"}
		require.NoError(t, spoke.set(imported, r.graph.Tree(big)))
		r.agree(imported)
	})
}

// farFromLeader returns a voter that reaches the leader only by a detour. No other would lead better.
func farFromLeader(t *testing.T) (_ *rig, voter *node) {
	const far, between = "p5", "p4"
	network := new(faultnet.Memory)
	var cuttable []*faultnet.Proxy
	r := newRigOn(t, network, 5, func(opts *Options) {
		for i, other := range opts.Peers {
			low, high := min(opts.Self.Name, other.Name), max(opts.Self.Name, other.Name)
			if high == far && low < between || high == between && (low == "p2" || low == "p3") {
				link, err := faultnet.ListenOn(network, other.Address)
				require.NoError(t, err)
				t.Cleanup(func() { link.Close() })
				cuttable, opts.Peers[i].Address = append(cuttable, link), link.Addr()
			}
		}
	})
	for _, link := range cuttable {
		link.Cut()
	}
	voter = r.nodes[4]
	r.await("the voter with the most links to lead", func() bool {
		s := voter.seat.standing()
		return s.current && s.Leader == "p1" && s.isCutFrom(s.Leader)
	})
	return r, voter
}

func TestABigCommitLandsFromAVoterThatReachesTheLeaderOnlyByADetour(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, writer := farFromLeader(t)
		imported := &branch{name: "import"}
		require.NoError(t, writer.set(imported, r.graph.Tree(big)))
		r.agree(imported)
	})
}

func TestReportsTakeTheDetourToTheLeader(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r, far := farFromLeader(t)
		leader := r.nodes[0]
		replica, err := leader.join("replica", 1, "")
		require.NoError(t, err)
		r.await("the leader to hear of the replica", func() bool {
			replica.tell(far)
			cluster, _ := leader.Cluster(t.Context()) // one that fails has no nodes
			return slices.ContainsFunc(cluster.Nodes, func(m status.Member) bool { return m.Name == replica.Name && m.Age >= 0 })
		})
	})
}
