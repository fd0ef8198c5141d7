package primary

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/model/decision"
	"github.com/relaychain/relaychain/internal/model/reflog"
)

func TestAPlanNamesEachChangeThatSettingAsideWouldDrop(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		r := newRig(t, 3, nil)
		leader, others := r.roles()
		confirmed, doubtful := leader.create("refs/heads/confirmed", small), leader.create("refs/heads/doubtful", small)
		r.agree(confirmed, doubtful, leader.create("refs/heads/main", small))
		remove := func(ctx context.Context, b *branch) error {
			_, err := leader.submit(ctx, reflog.Update{Name: b.name, Expect: b.state}, nil)
			return err
		}
		require.NoError(t, remove(t.Context(), confirmed))
		r.agree(doubtful)
		r.await("the disk to show that as confirmed", func() bool { return leader.writesInDoubt() == 0 })
		for _, n := range others {
			n.full.Store(true)
		}
		ctx, cancel := context.WithCancel(t.Context())
		var writers sync.WaitGroup
		writers.Go(func() { _ = remove(ctx, doubtful) })
		writers.Go(func() { _ = leader.Decide(ctx, reflog.Author{}, decision.Edit{Forget: "replica-1"}) })
		r.await("both to be logged", func() bool { return leader.writesInDoubt() == 2 })
		stage, err := leader.NewStage()
		require.NoError(t, err)
		writers.Go(func() {
			defer stage.Close()
			_, _ = leader.Submit(ctx, &reflog.Proposal{Database: database, Scope: reflog.DropDatabase}, stage)
		})
		r.await("the drop to be logged", func() bool { return leader.writesInDoubt() == 3 })
		cancel()
		writers.Wait()
		for _, n := range r.nodes {
			n.stop()
		}
		require.ElementsMatch(t, []string{
			"the delete of " + database + "/refs/heads/doubtful", "the forgetting of replica-1",
			"the drop of the database " + database,
		}, leader.plan().LostIfAside)
	})
}
