package primary

import (
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/replication/protocol"
	"github.com/relaychain/relaychain/internal/store"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// grow starts an empty node and has it made a voter.
func (r *rig) grow(through *node) *node {
	n := r.addNode()
	n.start()
	require.NoError(r, through.AddVoter(r.Context(), n.voter))
	r.awaitVote(through, n)
	return n
}

func (r *rig) awaitVote(through, n *node) {
	r.await(n.voter.Name+" to vote", func() bool { return slices.Contains(through.Voters(), n.voter) })
	r.awaitReady(n)
}

func TestVotersAreReplacedAndRemoved(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		main := leader.create("main", small)

		others[1].stop()
		r.await("the dead voter to be missed", func() bool {
			cluster, err := others[0].Cluster(t.Context())
			return err == nil && slices.Contains(kinds(cluster.Problems), status.Silent)
		})
		require.ErrorContains(t, leader.RemoveVoter(t.Context(), others[0].voter.Name), "no majority")
		require.ErrorContains(t, others[0].RemoveVoter(t.Context(), "nobody"), "not a member")
		require.ErrorContains(t, others[0].Forget(t.Context(), reflog.Author{}, leader.voter.Name), "remove it")

		fresh := r.addNode()
		require.NoError(t, others[0].ReplaceVoter(t.Context(), others[1].voter.Name, fresh.voter))
		leader.edit(main, 1) // a learner that is not running holds nothing up
		fresh.start()
		r.awaitVote(leader, fresh)
		require.ElementsMatch(t, []Voter{leader.voter, others[0].voter, fresh.voter}, leader.Voters())
		require.NoError(t, fresh.Forget(t.Context(), reflog.Author{}, others[1].voter.Name))

		require.NoError(t, fresh.RemoveVoter(t.Context(), leader.voter.Name))
		leader.stop()
		fresh.edit(main, 1)
		r.agree(main)
	})
}

func (n *node) promote(wantRecovered bool) reflog.Mark {
	r, st := n.rig, n.openStore()
	opts := promotion.Options{
		Store: st, Format: chunktest.Format{}, Dir: n.dir, FS: disktest.Over(n.fs()), Self: consensus.Member(n.voter),
		Peers: namesOf(r.voters()),
	}
	opts.GroupSecret = n.credentials.GroupSecret
	before := st.Head()
	plan, err := promotion.MakePlan(r.Context(), opts)
	require.NoError(r, err)
	require.Equal(r, before, st.Head())
	require.Equal(r, wantRecovered, plan.Head.Position > before.Position)
	require.Len(r, plan.Dropped, len(r.nodes)-1)
	mark, err := promotion.Promote(r.Context(), opts)
	require.NoError(r, err)
	holes := st.Head().Holes()
	require.Equal(r, plan.Confirmed.Position, holes[len(holes)-1].After)
	require.Equal(r, uint64(plan.Head.Position)+1, st.Head().Holes().Count(0, mark.Position))
	require.True(r, mark.Epoch.Follows(plan.Head.Epoch.Number))
	require.Equal(r, reflog.NewSigner(opts.GroupSecret).Of(mark), st.Head().MAC)
	require.NoError(r, st.Close())
	return mark
}

func TestPromoteGoesOnFromOneSurvivor(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		survivor, others := r.roles()
		main := survivor.create("main", small)
		survivor.edit(main, 5)
		oldStart, err := survivor.Join(t.Context(), protocol.Join{
			Name: "r1", Role: status.Replica, Instance: 1, Place: "here",
		})
		require.NoError(t, err)
		for _, n := range r.nodes {
			n.stop()
		}
		others[0].disk = emptyDisk()

		survivor.promote(true)
		survivor.start()
		survivor.edit(main, 1)
		start, err := survivor.Join(t.Context(), protocol.Join{
			Name: "r1", Role: status.Replica, Instance: 2, Place: "here",
		})
		require.NoError(t, err)
		require.Greater(t, start, oldStart)

		others[1].start()
		r.await("the old voter to stop", func() bool { return others[1].Status().State == status.Stopped })
		require.Contains(t, others[1].Status().Problems[0].Detail, "move its data directory aside")
		others[1].refuses()
		others[1].restartFrom(emptyDisk())
		others[0].start()
		for _, n := range others {
			require.NoError(t, survivor.AddVoter(t.Context(), n.voter))
			r.awaitVote(survivor, n)
		}
		survivor.stop()
		others[0].edit(main, 1)
		r.agree(main)
	})
}

func TestPromotingAReplicaRaisesTheFloorToItsHead(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := &rig{TB: t, network: new(faultnet.Memory)}
		r.found(0)
		n := r.addNode()
		st, err := store.Open(store.Options{
			Dir: n.dir, FS: disktest.Over(n.fs()), Cluster: n.credentials.Cluster, Format: chunktest.Format{},
			Logger: n.logger(),
		})
		require.NoError(t, err)
		main := r.applyTo(st, 4)
		require.NoError(t, st.Close())

		mark := n.promote(false)
		n.start()
		n.edit(main, 1)
		route, _ := n.Route()
		require.Equal(t, protocol.Rules{Epoch: mark.Epoch.Number, Version: 1, Floor: 4}, route.Rules)
		require.EqualValues(t, 4, n.store.Oldest())
	})
}

// applyTo writes some entries straight into a store.
func (r *rig) applyTo(st *store.Store, entries int) *branch {
	b, commit := &branch{name: "main"}, r.graph.Tree(small)
	for range entries {
		view := st.View()
		p := &reflog.Proposal{
			Database: database, Scope: reflog.AnyDatabase, Updates: []reflog.Update{
				{Name: b.name, Expect: b.state, Target: commit.Root},
			},
		}
		entry, err := reflog.Next(view.Head(), view, p, time.Now())
		view.Release()
		require.NoError(r, err)
		require.NoError(r, st.Apply(r.Context(), store.Batch{
			Record: store.Record{Entry: entry}, Chunks: commit.Chunks,
		}))
		b.state, commit = entry.Changes[0].After(), r.graph.Edit(commit.Root)
	}
	return b
}

func TestAGroupIsFoundedOnSeededStores(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		source := r.nodes[0]
		main := source.create("main", small)
		source.edit(main, 3)
		_, err := source.store.Seed(t.Context(), "/seed")
		require.NoError(t, err)
		require.ErrorContains(t, Bootstrap(t.Context(), source.store, disktest.Over(source.fs()), source.dir, r.voters()),
			"already")
		source.stop()

		r.nodes = nil
		for range 3 {
			n := r.addNode()
			n.dir, n.disk = "/seed", source.copyDisk()
		}
		r.found(0)
		r.nodes[1].edit(main, 1)
		r.agree(main)
	})
}

func TestALeaderWithoutAMajorityDoesNotVouchForItsPicture(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		r.await("a confirmed picture", func() bool {
			cluster, err := leader.Cluster(t.Context())
			return err == nil && !cluster.Unconfirmed
		})
		for _, n := range others {
			n.stop()
		}
		// It gives no picture at all once it has stepped down.
		if cluster, err := leader.leadership.describe(t.Context(), struct{}{}); err == nil {
			require.True(t, cluster.Unconfirmed)
		}
	})
}

func TestAVoterIsAddedOnlyOnceTheOthersCountIt(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		first := r.nodes[0]
		r.grow(first)
		last := r.addNode()
		last.start()
		var known [][]Voter
		r.await("the last to vote", func() bool {
			require.NoError(t, first.AddVoter(t.Context(), last.voter))
			known = [][]Voter{r.nodes[1].Voters(), last.Voters()}
			return slices.Contains(first.Voters(), last.voter)
		})
		require.Equal(t, [][]Voter{r.voters(), r.voters()}, known)
	})
}
