package follower_test

import (
	"context"
	"errors"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/chunk"
	"github.com/relaychain/relaychain/internal/model/repo"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/replication/protocol"
)

func TestChangesProofsAndReportsCrossThreeHops(t *testing.T) {
	o := newOrigin(t)
	upper := o.start("upper", status.Relay, o.address)
	lower := o.start("lower", status.Relay, upper.address)
	leaf := o.start("leaf", status.Replica, lower.address)
	leaf.requireCurrent()

	for i := range 30 {
		o.create(fmt.Sprint("b", i), 2)
		view, err := leaf.Read(t.Context(), repo.Need{Latest: true})
		require.NoError(t, err)
		require.Equal(t, o.store.Head(), view.Head())
		view.Release()
	}
	leaf.requireCurrent()
	eventually(t, func() bool { return o.reportOf("leaf").Durable == 60 }, "the leaf's report reaches the primary")
	cluster, err := leaf.Cluster(t.Context())
	require.NoError(t, err)
	require.Equal(t, "origin", cluster.Leader)
	_, err = leaf.NewStage()
	require.EqualError(t, err, "this node is read-only; send writes to the primary: origin:3306")
}

func TestPrunedChunksAreFetchedByHash(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	orphan := o.create("b", 5)
	o.set("b", chunk.Addr{}, nil)
	leaf.requireCurrent()
	collect(t, leaf.store, 0)
	require.Zero(t, leaf.store.Stats().Chunks)

	child := o.graph.Edit(orphan)
	o.set("b", child.Root, child.Chunks)
	leaf.requireCurrent()
}

func TestNewRelayStartsAtTheHeadAndFillsInForAnOldFollower(t *testing.T) {
	o := newOrigin(t)
	o.create("early", 10)
	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()
	leaf.stop()
	o.create("gone", 200)
	o.set("gone", chunk.Addr{}, nil)
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 8 })
	collect(t, o.store, 8)

	relay := o.start("relay", status.Relay, o.address)
	leaf.run(relay.address)
	leaf.requireCurrent()
	require.EqualValues(t, 8, relay.store.Oldest())
	require.Zero(t, leaf.store.Oldest(), "the leaf took every entry")
	require.False(t, leaf.has(status.Resynced))
}

func TestFollowerBelowTheFloorIsResynced(t *testing.T) {
	o := newOrigin(t)
	o.create("gone", 3)
	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()
	leaf.stop()
	o.set("gone", chunk.Addr{}, nil)
	o.create("new", 6)
	o.steer(func(r *protocol.Route) { r.Rules.Floor = 10 })
	collect(t, o.store, 10)

	leaf.run(o.address)
	leaf.requireCurrent()
	eventually(t, func() bool { return leaf.has(status.Resynced) }, "the leaf says so")
}

func TestDiamondSurvivesEitherRelay(t *testing.T) {
	o := newOrigin(t)
	left, right := o.start("left", status.Relay, o.address), o.start("right", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, left.address, right.address)
	o.create("a", 20)
	leaf.requireCurrent()
	left.stop()
	o.create("b", 20)
	leaf.requireCurrent()

	left.run(o.address)
	leaf.Reconfigure(settings(left.address, right.address))
	right.stop()
	o.create("c", 20)
	leaf.requireCurrent()
}

func TestAReadOfThePastHearsOfAWriteThatIsStillLanding(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.start("relay", status.Relay, o.address).address)
	leaf.requireCurrent()
	need := repo.Need{Latest: true, TakenBy: time.Now()}
	o.stillLanding.Store(true)
	_, err := leaf.Read(t.Context(), need)
	require.ErrorIs(t, err, repo.ErrStale)
	for _, later := range []bool{false, true} { // a time that has landed is not asked about again
		o.stillLanding.Store(later)
		view, err := leaf.Read(t.Context(), need)
		require.NoError(t, err)
		view.Release()
	}
}

func TestAReadOfThePastAsksAgainThroughANewParent(t *testing.T) {
	o := newOrigin(t)
	left, right := o.start("left", status.Relay, o.address), o.start("right", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, left.address)
	leaf.requireCurrent()
	swallowed, answer := make(chan struct{}), make(chan error, 1)
	o.swallowsNext.Store(&swallowed)
	go func() {
		_, err := leaf.AwaitLanding(t.Context())
		answer <- err
	}()
	<-swallowed
	leaf.Reconfigure(settings(right.address))
	eventually(t, func() bool {
		select {
		case err := <-answer:
			return assert.NoError(t, err)
		default:
			return false
		}
	}, "the answer")
}

func TestAReadOfThePastNeverGoesByProofsAlone(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.start("relay", status.Relay, o.address).address)
	leaf.requireCurrent()
	need := repo.Need{MaxStaleness: time.Hour, TakenBy: time.Now()}
	view, err := leaf.Read(t.Context(), need)
	require.NoError(t, err)
	view.Release()

	o.stop()
	need.TakenBy = time.Now()
	_, err = leaf.Read(t.Context(), need)
	require.ErrorIs(t, err, repo.ErrStale)
}

func TestRingCutFromThePrimaryMakesNoProof(t *testing.T) {
	o := newOrigin(t)
	a := o.start("a", status.Relay, o.address)
	b := o.start("b", status.Relay, a.address)
	c := o.start("c", status.Relay, b.address)
	a.Reconfigure(settings(c.address, o.address))
	o.create("x", 3)
	c.requireCurrent()
	eventually(t, func() bool { return a.has(status.Cycle) }, "the cycle is named")
	require.Equal(t, "a -> b -> c -> a is a cycle", a.Status().Problems[0].Detail)

	o.stop()
	ctx, cancel := context.WithTimeout(t.Context(), 300*time.Millisecond)
	defer cancel()
	_, err := c.Read(ctx, repo.Need{Latest: true})
	require.ErrorIs(t, err, repo.ErrStale)

	strict := settings(b.address)
	strict.MaxStaleness = 200 * time.Millisecond
	c.Reconfigure(strict)
	_, err = c.Read(t.Context(), repo.Need{})
	require.ErrorIs(t, err, repo.ErrStale)

	strict.ServeUnproven = true
	c.Reconfigure(strict)
	view, err := c.Read(t.Context(), repo.Need{})
	require.NoError(t, err)
	defer view.Release()
	require.True(t, view.Unproven())
}

func TestRestartedNodeAnswersNothingBeforeAProof(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	o.create("b", 1)
	leaf.requireCurrent()
	leaf.stop()
	o.stop()
	leaf.run(o.address)
	_, err := leaf.Read(t.Context(), repo.Need{})
	require.ErrorIs(t, err, repo.ErrStale)
}

func TestForkedAndForeignUpstreamsAreNamedAndNotFollowed(t *testing.T) {
	o := newOrigin(t)
	other, foreign := newOriginIn(t, o.cluster, 2), newOrigin(t)
	o.create("ours", 3)
	other.create("theirs", 9)
	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()

	leaf.Reconfigure(settings(other.address, foreign.address))
	eventually(t, func() bool { return leaf.has(status.Fork) && leaf.has(status.Foreign) }, "both are named")
	require.Equal(t, o.store.Head(), leaf.store.Head())
	eventually(t, func() bool { return other.reportOf("leaf").Shown == o.store.Head().Mark },
		"the forked primary is told")
}

func TestForgottenNodeIsShutOut(t *testing.T) {
	o := newOrigin(t)
	relay := o.start("relay", status.Relay, o.address)
	leaf := o.start("leaf", status.Replica, relay.address)
	leaf.requireCurrent()
	o.steer(func(r *protocol.Route) { r.Rules.Forgotten = []string{"leaf"} })
	eventually(t, func() bool { return leaf.has(status.Forgotten) }, "the leaf is refused")
	for _, problem := range leaf.Status().Problems {
		require.False(t, problem.Kind == status.Forgotten && problem.Upstream != "", "no upstream was forgotten")
	}
	o.create("b", 1)
	relay.requireCurrent()
	require.Zero(t, leaf.store.Head().Position)
}

func TestReadWaitsForAMinimumPosition(t *testing.T) {
	o := newOrigin(t)
	leaf := o.start("leaf", status.Replica, o.address)
	leaf.requireCurrent()
	read := make(chan error)
	go func() {
		view, err := leaf.Read(t.Context(), repo.Need{MinPosition: 5})
		if err == nil {
			defer view.Release()
			if view.Head().Position < 5 {
				err = errors.New("the view is too old")
			}
		}
		read <- err
	}()
	o.create("b", 5)
	require.NoError(t, <-read)
}

func TestOnlyAReadOfTheLatestPositionWaitsForAWriteThatIsStillLanding(t *testing.T) {
	o := newOrigin(t)
	o.stillLanding.Store(true)
	leaf := o.start("leaf", status.Replica, o.start("relay", status.Relay, o.address).address)
	leaf.requireCurrent()
	_, err := leaf.Read(t.Context(), repo.Need{Latest: true})
	require.ErrorContains(t, err, "still saving")
	for _, need := range []repo.Need{{}, {MaxStaleness: 1}, {Latest: true}} {
		o.stillLanding.Store(!need.Latest)
		view, err := leaf.Read(t.Context(), need)
		require.NoError(t, err)
		view.Release()
	}
}
