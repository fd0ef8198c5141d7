package primary

import (
	"slices"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// throughProxies has a node reach some others through proxies, once it has restarted.
func (n *node) throughProxies(others []*node) (proxies []*faultnet.Proxy) {
	r, addresses := n.rig, map[string]string{}
	for _, other := range others {
		proxy, err := faultnet.ListenOn(r.network, other.voter.Address)
		require.NoError(r, err)
		r.Cleanup(func() { _ = proxy.Close() })
		proxies, addresses[other.voter.Name] = append(proxies, proxy), proxy.Addr()
	}
	r.configure = func(opts *Options) {
		for i, voter := range opts.Peers {
			if address, found := addresses[voter.Name]; found && opts.Self.Name == n.voter.Name {
				opts.Peers[i].Address = address
			}
		}
	}
	n.stop()
	n.start()
	r.awaitReady(r.nodes...)
	return proxies
}

// At no moment is more than one voter out of reach.
func TestABigCommitOutlastsLinksThatBreakOneAfterAnother(t *testing.T) {
	t.Parallel()
	for _, second := range []string{"breaks too", "is stuck"} {
		t.Run("the second "+second, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				r := newRig(t, 3, nil)
				leader, others := r.roles()
				origin, takers := others[0], []*node{leader, others[1]}
				proxies := origin.throughProxies(takers)
				resumeFirst, resumeSecond := r.stall(takers[0]), r.stall(takers[1])
				imported, commit, outcome := &branch{name: "import"}, r.graph.Tree(big), make(chan error, 1)
				go func() { outcome <- origin.set(imported, commit) }()
				for _, n := range takers {
					r.await("the shipment to be announced", func() bool {
						_, announced := n.routing.news()
						return len(announced) > 0
					})
				}

				proxies[0].Cut()
				proxies[0].Heal()
				if second == "breaks too" {
					proxies[1].Cut()
					proxies[1].Heal()
					resumeSecond()
				}
				resumeFirst()
				require.NoError(t, <-outcome)
				resumeSecond()
				r.agree(imported)
			})
		})
	}
}

func TestABigCommitIsRefusedWithoutALongWaitIfNoMajorityIsLeft(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		others[0].stop()
		others[1].stop()
		err := leader.set(&branch{name: "import"}, r.graph.Tree(big))
		require.ErrorIs(t, err, repo.ErrUnavailable)
		require.ErrorContains(t, err, "no majority of the voters could copy the commit")
	})
}

func TestDistantVotersCarryAMiddlingCommitInTheRaftLog(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		middling := chunktest.Shape{Depth: 1, Fanout: 150, LeafSize: 8192}
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		proxy, err := faultnet.ListenOn(r.network, leader.voter.Address)
		require.NoError(t, err)
		defer proxy.Close()
		proxy.Set(faultnet.Conditions{Delay: longRecordDistance})
		r.configure = func(opts *Options) { opts.Peers[slices.Index(opts.Peers, leader.voter)].Address = proxy.Addr() }
		others[0].stop()
		others[0].start()
		r.awaitReady(r.nodes...)
		r.await("the voter to find itself distant", func() bool {
			return leader.HandOver(t.Context(), leader.name) == nil && others[0].seat.rounds.areFar()
		})
		b := others[0].create("middling", middling)
		records, err := others[0].store.Records(b.state.Incarnation-1, 1)
		require.NoError(t, err)
		require.Greater(t, len(records[0].Bundle), 512<<10)
		for _, n := range r.nodes {
			n.stop()
		}
		for _, n := range r.nodes {
			n.start()
		}
		r.agree(b)
	})
}
