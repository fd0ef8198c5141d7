package faults

import (
	"context"
	"encoding/json"
	"errors"
	"net/http"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

// promote stops a follower, makes it the only primary, and starts it.
func (r *rig) promote(n *localcluster.Node, flags ...string) (plan operate.Promotion) {
	r.t.Helper()
	require.NoError(r.t, n.Stop())
	output, err := r.relaychain(append([]string{"promote", "--config", n.Config, "--dir", string(r.Dir()), "--yes", "--all-named", "--json"}, flags...)...)
	require.NoError(r.t, err, output)
	require.NoError(r.t, json.Unmarshal([]byte(output), &plan), output)
	r.up(n)
	return plan
}

// awaitSound waits until nodes hold all that they show at a position, and checks their disks.
func (r *rig) awaitSound(at checker.Position, nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		r.awaitStatus(n, "is whole", func(s status.Node) bool {
			return checker.Position(s.Whole) >= at && s.Oldest <= s.Floor
		})
		r.await(n.Name+" has a sound disk", func(ctx context.Context) error {
			verified, err := n.Client.Verify(ctx, nil)
			require.Empty(r.t, verified.Problems, n.Name)
			return errors.Join(err, unless(!verified.Partial, "it is still filling in"))
		})
	}
}

func (r *rig) awaitRows(p places, nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		db := r.sql(n, "")
		r.await(n.Name+" has the rows of "+p.branch, func(ctx context.Context) error { return p.scan(ctx, db) })
	}
}

// touch makes two small commits that leave the rows as they were.
func (a *atlas) touch(p places) {
	a.exec("UPDATE " + p.table() + " SET name = '' WHERE id = 7")
	a.exec("UPDATE "+p.table()+" SET name = ? WHERE id = 7", p.name(7))
}

func TestPromoteWhileACommitIsOnItsWay(t *testing.T) {
	for name, c := range map[string]struct{ heir, lucky string }{
		"a relay, and nobody has it":        {heir: "east"},
		"a replica, and nobody has it":      {heir: "direct"},
		"a relay, and a replica has it":     {heir: "east", lucky: "direct"},
		"a replica, and a relay has it":     {heir: "direct", lucky: "west"},
		"a relay, and another relay has it": {heir: "east", lucky: "west"},
	} {
		t.Run(name, func(t *testing.T) {
			r := open(t, shape(config.Overrides{"min_history": "1h"}, voters("p1"),
				relay("east", "p1"), relay("west", "p1"), replica("direct", "p1"), replica("leaf", "west")))
			primary, heir, followers := r.Node("p1"), r.Node(c.heir), r.Nodes(status.Relay, status.Replica)
			a := r.atlas(primary)
			kept, big := places{"kept", 1, 500}, places{"big", 2, 40_000}
			a.load(kept)
			r.awaitSound(a.exec("CALL dolt_branch('doomed')"), followers...)
			for _, name := range []string{"east", "west", "direct"} {
				if name != c.lucky {
					r.link(name, "p1").SetOneWay(faultnet.Down, faultnet.Conditions{BytesPerSecond: 100 << 10})
				}
			}
			loaded := a.load(big)
			a.touch(big)
			a.exec("CALL dolt_branch('copy', 'big')")
			a.exec("CALL dolt_branch('-m', 'big', 'renamed')")
			a.touch(kept)
			last := a.exec("CALL dolt_branch('-D', 'doomed')")
			for _, n := range followers {
				r.awaitStatus(n, "shows the delete", func(s status.Node) bool {
					return checker.Position(s.Position) == last
				})
			}
			if c.lucky != "" {
				r.awaitSound(last, r.Node(c.lucky))
			}
			require.NoError(t, primary.Wipe())
			r.spoil("p1", nil, silence) // as when a machine is gone, nothing refuses a connection
			require.Less(t, checker.Position(r.status(heir).Whole), loaded)

			if c.lucky == "" {
				r.awaitFinding(r.Node("leaf"), status.Incomplete, "leaf")
			}

			plan := r.promote(heir)
			big.branch = "renamed"
			if c.lucky == "" {
				require.Len(t, plan.LostRefs, 2)
				require.Equal(t, "refs/heads/copy", plan.LostRefs[0].Ref)
				require.Zero(t, plan.LostRefs[0].BackTo)
				require.Equal(t, "refs/heads/renamed", plan.LostRefs[1].Ref)
				require.EqualValues(t, loaded, plan.LostRefs[1].Since)
				big.rows = 0
			} else {
				require.Empty(t, plan.LostRefs)
			}
			for _, n := range followers {
				if n != heir && n.Name != "leaf" {
					require.NoError(t, n.Follow(heir.Name))
				}
			}
			after := r.awaitWritable(heir, "new").exec("CALL dolt_branch('newer')")
			r.awaitSound(after, followers...)
			r.awaitRows(big, followers...)
			r.awaitRows(kept, followers...)
			for _, n := range followers {
				for branch, want := range map[string]bool{"doomed": false, "big": false, "copy": c.lucky != ""} {
					found, err := has(r.ctx, r.sql(n, ""), branch)
					require.NoError(t, err)
					require.Equal(t, want, found, "%s on %s", branch, n.Name)
				}
				page, err := n.Client.Log(r.ctx, httpapi.LogQuery{
					After: reflog.Position(last), Epoch: new(uint64(0)), Limit: 1,
				})
				require.NoError(t, err)
				require.False(t, page.Events[0].Resync, n.Name)
				require.Len(t, page.Events[0].Changes, len(plan.LostRefs))
			}

			for _, n := range followers {
				if _, err := n.Client.Log(r.ctx, httpapi.LogQuery{After: reflog.Position(last),
					Rows: true}); c.lucky == "" {
					requireHTTPStatus(t, http.StatusConflict, err)
				}
			}

			if c.heir == "direct" { // the topology still has it as a replica, which no new node may list
				return
			}
			// New nodes copy the log that names the lost commits, and must not wait for those.
			added, err := r.Add(relay("late", heir.Name), config.Member{Name: "p2", Role: status.Primary})
			require.NoError(t, err)
			require.NoError(t, added[1].Start())
			output, err := r.relaychain("voter", "add", "--node", heir.HTTP, "p2", added[1].Peer)
			require.NoError(t, err, output)
			r.up(added...)
			r.awaitSound(after, added...)
		})
	}
}

func requireHTTPStatus(t *testing.T, want int, err error) {
	t.Helper()
	refusal, ok := errors.AsType[*httpapi.Error](err)
	require.True(t, ok, "%v", err)
	require.Equal(t, want, refusal.Status, refusal.Message)
}

func TestTwoPromotionsNeverShareAnIdentity(t *testing.T) {
	r := open(t, shape(config.Overrides{"min_history": "1h"}, voters("p1"),
		relay("first", "p1"), relay("second", "p1"), replica("misled", "first"), replica("loyal", "second")))
	first, second, misled, loyal := r.Node("first"), r.Node("second"), r.Node("misled"), r.Node("loyal")
	common := r.atlas(r.Node("p1")).exec("CALL dolt_branch('common')")
	r.awaitSound(common, first, second, misled, loyal)
	require.NoError(t, r.Node("p1").Wipe())
	require.NoError(t, second.Stop())

	one := r.promote(first)
	lost := r.awaitWritable(first, "early").exec("CALL dolt_branch('lost')")
	r.awaitBranch("lost", misled)
	require.NoError(t, first.Wipe())
	require.NoError(t, misled.Stop())

	other := r.promote(second)
	require.NotEqual(t, one.Epoch, other.Epoch)
	a := r.awaitWritable(second, "new")
	usurper := a.exec("CALL dolt_branch('usurper')")
	require.Greater(t, usurper, lost)
	r.awaitBranch("usurper", loyal)
	for _, n := range []*localcluster.Node{second, loyal} {
		_, err := n.Client.Log(r.ctx, httpapi.LogQuery{After: reflog.Position(lost), Epoch: &one.Epoch})
		requireHTTPStatus(t, http.StatusConflict, err)
		_, err = n.Client.Log(r.ctx, httpapi.LogQuery{After: reflog.Position(common), Epoch: new(uint64(0))})
		require.NoError(t, err, "a cursor from before both promotions")
		db := r.sql(n, "")
		readFrom := func(epoch uint64, position checker.Position) error {
			_, err := db.ExecContext(r.ctx, "SET @@relaychain_min_epoch = ?, @@relaychain_min_position = ?", epoch,
				position)
			require.NoError(t, err)
			return db.QueryRowContext(r.ctx, "SELECT COUNT(*) FROM atlas.places").Scan(new(int))
		}
		require.ErrorContains(t, readFrom(one.Epoch, lost), "lost in a promotion")
		require.ErrorContains(t, readFrom(other.Epoch, lost), "lost in a promotion")
		require.ErrorContains(t, readFrom(0, lost), "lost in a promotion")
		require.NoError(t, readFrom(0, common))
		require.NoError(t, readFrom(other.Epoch, usurper))
		var epoch uint64
		require.NoError(t, db.QueryRowContext(r.ctx, "SELECT relaychain_epoch()").Scan(&epoch))
		require.Equal(t, other.Epoch, epoch)
	}

	require.NoError(t, misled.Follow("second"))
	require.NoError(t, misled.Start())
	r.awaitStatus(misled, "has stopped", func(s status.Node) bool { return s.State == status.Stopped })
	r.awaitFinding(misled, status.Fork, "move its data directory aside")
	a.exec("CALL dolt_branch('newer')")
	r.awaitBranch("newer", loyal)
	require.False(t, hasProblem(r.status(second), status.Contradicted))
}
