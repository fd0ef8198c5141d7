package faults

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// doom makes two branches that every node has, and returns what deletes one and replaces the other.
func (r *rig) doom() (strike func() checker.Position) {
	r.branch("p1", "deleted")
	r.branch("p1", "replaced")
	made := r.run.Confirmed()
	for _, n := range r.Nodes() {
		r.awaitStatus(n, "has them on its disk", func(s status.Node) bool {
			return checker.Position(s.Durable) >= made
		})
	}
	return func() checker.Position {
		r.write("p1", checker.Write{Op: checker.Delete, Branch: "deleted"})
		r.write("p1", checker.Write{Op: checker.Delete, Branch: "replaced"})
		return r.write("p1", checker.Write{Op: checker.Create, Branch: "replaced", Target: r.run.Root()})
	}
}

// welcome starts a node that was away while the doomed branches went, and checks its very first answers.
func (r *rig) welcome(n *localcluster.Node) {
	r.t.Helper()
	defer r.pester("deleted", n.Name)()
	defer r.pester("replaced", n.Name)()
	began := time.Now()
	require.NoError(r.t, n.Start())
	require.Equal(r.t, checker.Missing, r.read(n.Name, "deleted", 0).Outcome)
	r.t.Log(n.Name, "answered after", time.Since(began).Round(time.Millisecond))
	require.Equal(r.t, r.run.Root(), r.read(n.Name, "replaced", 0).Hash)
}

func TestReplicasReturnAfterThreeDaysOfChurn(t *testing.T) {
	changes := sized(2400, 216_000)
	r := start(t, shape(nil, voters("p1"), relay("east", "p1"), relay("west", "east"), relay("wiped", "east"),
		replica("stays", "west"), replica("moves", "east"), replica("orphan", "wiped")))
	away := []*localcluster.Node{r.Node("stays"), r.Node("moves"), r.Node("orphan")}
	strike := r.doom()
	r.awaitPruned(r.run.Confirmed(), r.Node("p1"))
	r.kill(away...)
	left := r.advance(1)
	struck := strike()

	began := time.Now()
	require.NoError(t, r.run.Burst(r.ctx, changes))
	t.Log(changes, "changes took", time.Since(began).Round(time.Millisecond))
	time.Sleep(r.settings.MinHistory.Duration) // from here on only the holds keep the log
	r.collect(r.Node("p1"), r.Node("east"), r.Node("west"))
	c := r.awaitCluster(r.Node("p1"), "status says who holds the floor", func(c *status.Cluster) bool {
		return slices.ContainsFunc(away, func(n *localcluster.Node) bool { return n.Name == c.FloorHeldBy })
	})
	require.Less(t, checker.Position(c.Floor), struck)

	require.NoError(t, r.Node("moves").Follow("west"))
	for _, n := range away {
		if n.Name == "orphan" { // it meets a relay that has yet to fill in its log
			r.wipe(r.Node("wiped"))
			require.NoError(t, r.Node("wiped").Start())
		}
		r.welcome(n)
		require.False(t, hasProblem(r.status(n), status.Resynced), "%s was resynced within its hold", n.Name)
		if n.Name != "orphan" { // which still holds the floor, so the entries must be there to see
			entries, err := r.run.Feed(r.ctx, n.Name, left)
			require.NoError(t, err)
			require.Equal(t, left+1, entries[0].Position)
		}
	}
	r.awaitPruned(r.run.Confirmed(), r.Nodes()...)
	r.finish()
}

func TestFollowersPastTheirHoldAreResynced(t *testing.T) {
	t.Run("time", func(t *testing.T) { outlastHold(t, config.Overrides{"hold": "3s"}) })
	t.Run("bytes", func(t *testing.T) { outlastHold(t, config.Overrides{"max_log_bytes": "512KiB"}) })
}

func outlastHold(t *testing.T, limit config.Overrides) {
	r := start(t, shape(limit, voters("p1"), relay("hub", "p1"), relay("cut-off", "hub"),
		replica("below", "cut-off"), replica("stopped", "hub")))
	absent := []*localcluster.Node{r.Node("stopped"), r.Node("cut-off"), r.Node("below")}
	strike := r.doom()
	r.kill(r.Node("stopped"))
	r.note("cut-off", "broken links")
	r.link("cut-off", "hub").Cut()
	r.awaitStatus(r.Node("below"), "is stale", func(s status.Node) bool { return s.State == status.Stale })
	left := checker.Position(r.status(r.Node("below")).Position)
	strike()
	r.awaitPruned(r.advance(20), r.Node("p1"), r.Node("hub"))
	// Keeps the resync in the change feed.
	require.NoError(t, r.Node("p1").Set(config.Overrides{"min_history": "1h", "max_log_bytes": "0"}))

	r.link("cut-off", "hub").Heal()
	for _, n := range absent {
		r.welcome(n)
		r.awaitFinding(n, status.Resynced, n.Name)
		r.awaitLogged([]string{n.Log}, "resync")
	}
	entries, err := r.run.Feed(r.ctx, "below", left)
	require.NoError(t, err)
	gap := slices.IndexFunc(entries, func(d *checker.Delivery) bool { return d.Resync })
	require.NotEqual(t, -1, gap, "the feed shows no resync")
	require.True(t, slices.ContainsFunc(entries[gap].Changes, func(c checker.Change) bool {
		return c.Branch == "deleted" && c.Kind == checker.Deleted
	}), "%v", entries[gap].Changes)
	r.finish()
}
