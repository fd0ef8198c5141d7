package faults

import (
	"context"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// region has two replicas whose only upstream is one relay, and two other relays that they could borrow.
func region() config.Topology {
	return shape(config.Overrides{"discover": "true"}, voters("p1"),
		relay("own", "p1"), relay("east", "p1"), relay("west", "p1"), replica("a", "own"), replica("b", "own"))
}

func (r *rig) followedBy(n *localcluster.Node) (followed status.Upstream, links int) {
	upstreams := r.status(n).Upstreams
	if i := slices.IndexFunc(upstreams, func(u status.Upstream) bool { return u.Following }); i >= 0 {
		followed = upstreams[i]
	}
	return followed, len(upstreams)
}

func (r *rig) awaitBorrowedRelay(n *localcluster.Node) {
	r.await(n.Name+" has settled on a borrowed relay", func(context.Context) error {
		followed, links := r.followedBy(n)
		said := slices.ContainsFunc(r.status(n).Problems, func(p status.Problem) bool {
			return p.Kind == status.Borrowed
		})
		return unless(followed.Borrowed && followed.Name != "p1" && links == 2 && said,
			"it follows %v, of %d", followed, links)
	})
}

func (r *rig) awaitOwnUpstream(n *localcluster.Node) {
	r.await(n.Name+" has only its own upstream again", func(context.Context) error {
		followed, links := r.followedBy(n)
		return unless(followed.Connected && !followed.Borrowed && links == 1, "it follows %v, of %d", followed, links)
	})
}

// awaitDistributorsKnown waits for what takes a report up, and a route down, in a cluster that has just started.
func (r *rig) awaitDistributorsKnown() {
	time.Sleep(2 * time.Second)
	r.reach(r.advance(10), r.Nodes()...)
}

func TestReplicasBorrowARelayAndGiveItBack(t *testing.T) {
	for name, fault := range map[string]struct {
		strike, mend func(*localcluster.Node) error
	}{
		"dead": {func(n *localcluster.Node) error { n.Kill(); return nil }, (*localcluster.Node).Start},
		"hung": {(*localcluster.Node).Pause, (*localcluster.Node).Resume},
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, region())
			replicas := []*localcluster.Node{r.Node("a"), r.Node("b")}
			r.awaitDistributorsKnown()
			require.NoError(t, fault.strike(r.Node("own")))
			r.note("own", name)
			t.Log("the next change came after", r.reach(r.advance(1), replicas...))

			// A restart must not make a replica forget where else to go.
			require.NoError(t, replicas[1].Stop())
			require.NoError(t, replicas[1].Start())
			for _, n := range replicas {
				r.awaitBorrowedRelay(n)
			}
			r.reach(r.advance(1), replicas...)
			require.NoError(t, fault.mend(r.Node("own")))
			for _, n := range replicas {
				r.awaitOwnUpstream(n)
			}
			r.finish()
		})
	}
}

func TestReplicasLeaveARelayThatLags(t *testing.T) {
	r := start(t, region())
	own := r.Node("own")
	require.NoError(t, own.Set(config.Overrides{"discover": "false"}))
	r.awaitLogged([]string{own.Log}, "reloaded")
	r.awaitDistributorsKnown()
	r.link("own", "p1").SetOneWay(faultnet.Down, faultnet.Conditions{Delay: 90 * time.Second})
	r.note("own", "slow links")
	t.Log("the next change came after", r.reach(r.advance(1), r.Node("a"), r.Node("b")))
	r.awaitBorrowedRelay(r.Node("a"))
	r.link("own", "p1").Heal()
	r.finish()
}

func TestALateLinkThatIsTheOnlyOneGoesOnCarryingTheLog(t *testing.T) {
	r := start(t, shape(nil, voters("p1"), replica("far", "p1")))
	r.link("far", "p1").SetOneWay(faultnet.Down, faultnet.Conditions{Delay: sized(25*time.Second, 90*time.Second)})
	r.note("far", "slow links")
	written := r.advance(1)
	r.await("the change has arrived", func(context.Context) error {
		return unless(uint64(r.status(r.Node("far")).Position) >= uint64(written), "not yet")
	})
	r.link("far", "p1").Heal()
	r.finish()
}
