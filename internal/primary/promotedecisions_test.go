package primary

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/disk/disktest"
	"github.com/relaychain/relaychain/internal/model/chunk/chunktest"
	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/primary/command"
	"github.com/relaychain/relaychain/internal/primary/consensus"
	"github.com/relaychain/relaychain/internal/primary/machine"
	"github.com/relaychain/relaychain/internal/primary/promotion"
	"github.com/relaychain/relaychain/internal/primary/wal"
)

func TestPromotingANodeWithoutChunksLosesNoDecision(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		lost, heir := r.nodes[0], r.addNode()
		require.NoError(t, lost.Forget(t.Context(), reflog.Author{}, "web.1"))
		require.NoError(t, lost.SetMirror(t.Context(), database, "follow http://source/atlas"))
		view, st := lost.store.View(), heir.openStore()
		require.NoError(t, st.Replace(t.Context(), view.Head(), time.Time{}, view.All(), nil, nil))
		view.Release()
		lost.stop()

		opts := promotion.Options{
			Store: st, Format: chunktest.Format{}, Dir: heir.dir, FS: disktest.Over(heir.fs()), Self: consensus.Member(heir.voter),
			GroupSecret: heir.credentials.GroupSecret,
		}
		require.NoError(t, machine.Filler(filler).PutIn(t.Context(), st))
		plan, err := promotion.MakePlan(t.Context(), opts)
		require.NoError(t, err)
		require.Empty(t, plan.Lost)
		_, err = promotion.Promote(t.Context(), opts)
		require.NoError(t, err)
		require.NoError(t, st.Close())
		heir.start()
		require.Equal(t, decision.Forgotten{"web.1"}, heir.seat.roster().Rules.Forgotten)
		require.Equal(t, map[string]string{database: "follow http://source/atlas"}, heir.Mirrors())
	})
}

func TestAPromotedNodeAllowsForReplicasWhoseTokensTheLogDoesNotList(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		lost, heir := r.nodes[0], r.addNode()
		r.agree(lost.create("main", small))
		require.False(t, lost.Decided().AdmitsReplicas())
		r.await("the record of a joined replica", func() bool {
			_, err := lost.join("web.1", 1, "")
			return err == nil && lost.Decided().AdmitsReplicas()
		})
		requireHeirAllowsForStrangers(t, lost, heir)
	})
}

func TestANodeThatStoppedBeforeTheFirstTokenAllowsForJoinedReplicas(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 1, nil)
		lost, heir := r.nodes[0], r.addNode()
		r.agree(lost.create("main", small))
		self := lost.Status()
		self.StalenessLimit = time.Hour
		require.False(t, lost.leadership.mayHaveUnknownReplicas(&term{began: time.Now()}, self), "a new cluster has no strangers")
		requireHeirAllowsForStrangers(t, lost, heir)
	})
}

func requireHeirAllowsForStrangers(t *testing.T, lost, heir *node) {
	view, st := lost.store.View(), heir.openStore()
	require.NoError(t, st.Replace(t.Context(), view.Head(), time.Time{}, view.All(), nil, nil))
	view.Release()
	lost.stop()

	require.NoError(t, machine.Filler(filler).PutIn(t.Context(), st))
	_, err := promotion.Promote(t.Context(), promotion.Options{
		Store: st, Format: chunktest.Format{}, Dir: heir.dir, FS: disktest.Over(heir.fs()), Self: consensus.Member(heir.voter),
		GroupSecret: heir.credentials.GroupSecret,
	})
	require.NoError(t, err)
	require.NoError(t, st.Close())
	heir.start()
	self := heir.Status()
	self.StalenessLimit = time.Hour
	require.True(t, heir.leadership.mayHaveUnknownReplicas(&term{began: time.Now()}, self))
}

func TestTheBackupOfAStoppedGroupIsRestoredWithoutItsTokens(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		n := newRig(t, 1, nil).nodes[0]
		main := n.create("main", small)
		token := decision.Token{ID: "a", Expires: time.Now().Add(time.Hour), Maker: "root", Node: n.voter.Name}
		require.NoError(t, n.Decide(t.Context(), reflog.Author{}, decision.Edit{AddToken: &token}))
		require.NoError(t, n.seat.order(t.Context(), command.Order{Halt: "a follower has more"}).Err)
		require.NoError(t, n.store.Sync(t.Context()))
		n.stop()
		require.NoError(t, n.fs().RemoveAll(wal.DirIn(n.dir)))

		st := n.openStore()
		opts := n.promoteOptions(st)
		opts.IsPrimary, opts.Filler = true, filler
		_, err := promotion.Promote(t.Context(), opts)
		require.NoError(t, err)
		require.NoError(t, st.Close())
		n.start()
		n.edit(main, 1)
		require.Empty(t, n.Decided().Tokens)
	})
}
