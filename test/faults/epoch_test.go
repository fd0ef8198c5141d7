package faults

import (
	"context"
	"database/sql"
	"errors"
	"os"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
)

// These tests lose a majority's disks, and with them confirmed writes, which the judge would rightly call violations.
// So each has its record judged first, and then checks what must still hold: no node mixes two histories.

// has reports whether a node shows a branch of the atlas.
func has(ctx context.Context, db *sql.DB, branch string) (found bool, err error) {
	err = db.QueryRowContext(ctx, "SELECT COUNT(*) FROM atlas.dolt_branches WHERE name = ?", branch).Scan(&found)
	return found, err
}

func (r *rig) awaitBranch(branch string, nodes ...*localcluster.Node) {
	r.t.Helper()
	for _, n := range nodes {
		db := r.sql(n, "")
		r.await(n.Name+" shows "+branch, func(ctx context.Context) error {
			found, err := has(ctx, db, branch)
			return errors.Join(err, unless(found, "not yet"))
		})
	}
}

// insist fails the test if, until stop is called, any answer of a node has the one branch or lacks the other.
func (r *rig) insist(n *localcluster.Node, never, always string) (stop func()) {
	db := r.sql(n, "")
	return r.meanwhile(func(ctx context.Context) {
		for branch, want := range map[string]bool{never: false, always: true} {
			if found, err := has(ctx, db, branch); err == nil && !r.t.Failed() {
				assert.Equal(r.t, want, found, "%s on %s", branch, n.Name)
			}
		}
	})
}

// awaitWritable returns the atlas at a voter, once that has confirmed a new branch.
func (r *rig) awaitWritable(voter *localcluster.Node, branch string) *atlas {
	r.t.Helper()
	a := &atlas{r, r.sql(voter, "atlas")}
	r.await(voter.Name+" takes writes", func(ctx context.Context) error {
		_, err := a.primary.ExecContext(ctx, "CALL dolt_branch('-f', ?, 'main')", branch)
		return err
	})
	return a
}

func TestARestoredPrimaryIsCaught(t *testing.T) {
	for name, forks := range map[string]bool{"behind": false, "forked": true} {
		t.Run(name, func(t *testing.T) {
			r := start(t, chain(nil))
			primary, upper, leaf := r.Node("p1"), r.Node("upper"), r.Node("leaf")
			r.atlas(primary)
			r.kill(primary)
			restore := r.backUp(primary)
			r.up(primary)
			r.awaitWritable(primary, "lost")
			r.advance(20)
			r.finish()

			reached := checker.Position(r.status(leaf).Position)
			defer r.insist(leaf, "usurper", "lost")()
			heal := r.isolate("upper", "p1")
			restore()
			require.NoError(t, os.RemoveAll(primary.Config+".reached")) // the whole machine is rolled back
			primary.ForgetBoot()
			require.NoError(t, r.StartAlone(r.ctx)) // and an admin, who does not know that, vouches for it
			r.up(primary)
			if forks { // out of earshot of its followers, it writes another history that is longer than theirs
				a := r.awaitWritable(primary, "usurper")
				for a.exec("CALL dolt_branch(UUID())") < reached+10 {
					continue
				}
			}
			heal()

			r.awaitFinding(primary, status.Contradicted, "backup")
			r.awaitLogged([]string{primary.Log}, "backup", "Promote")
			const witness = "(upper|lower|leaf) has (entries up to|another entry)" // whichever report arrives first
			found, err := primary.Client.Status(r.ctx)
			require.NoError(t, err)
			require.Regexp(t, witness, found.Findings)
			require.Regexp(t, witness, primary.LogTail(200))
			_, err = r.sql(primary, "atlas").ExecContext(r.ctx, "CALL dolt_branch('refused')")
			require.Error(t, err, "the contradicted primary took a write")
			if forks {
				r.awaitFinding(upper, status.Fork, "p1")
				r.awaitLogged([]string{upper.Log}, "fork", "p1")
			}
			r.awaitStatus(leaf, "is stale", isStale)
			r.requireRefusal(leaf)
			require.EqualValues(t, reached, r.status(leaf).Position)

			// The cure that it names: the node that has the most becomes the primary.
			primary.Kill()
			require.NoError(t, upper.Stop())
			output, err := r.relaychain("promote", "--config", upper.Config, "--dir", string(r.Dir()), "--yes", "--all-named")
			require.NoError(t, err, output)
			r.up(upper)
			r.awaitWritable(upper, "cured")
			r.awaitBranch("cured", leaf)
		})
	}
}

func TestPromoteAfterTheMajorityIsLost(t *testing.T) {
	r := start(t, shape(config.Overrides{"min_history": "1h"}, voters(threeVoters...), relay("heir", threeVoters...),
		replica("loyal", "heir"), replica("ahead", threeVoters...)))
	heir, loyal, ahead, old := r.Node("heir"), r.Node("loyal"), r.Node("ahead"), r.Nodes(status.Primary)
	a := r.atlas(old[0])
	p := places{"kept", 1, 2000}
	a.load(p)
	r.advance(50)
	r.finish()

	require.NoError(t, heir.Stop())
	a.exec("CALL dolt_branch('lost')")
	r.awaitBranch("lost", ahead)
	r.kill(old...)
	promote := func(flags ...string) (string, error) {
		return r.relaychain(append([]string{"promote", "--config", heir.Config, "--dir", string(r.Dir())}, flags...)...)
	}
	plan, _ := promote()
	t.Log(plan)
	require.Contains(t, plan, "ahead", "the plan does not say who has more")
	output, err := promote("--yes")
	require.Error(t, err, "it dropped a change that a survivor has: %s", output)
	output, err = promote("--yes", "--force")
	require.NoError(t, err, output)

	defer r.insist(loyal, "lost", "kept")()
	stop := r.insist(ahead, "new", "lost")
	r.up(heir)
	a = r.awaitWritable(heir, "new")
	for range 10 {
		a.exec("CALL dolt_branch(UUID())")
	}
	r.awaitBranch("new", loyal)
	require.NoError(t, p.scan(r.ctx, r.sql(loyal, "")))

	require.NoError(t, ahead.Follow("heir"))
	r.awaitFinding(ahead, status.Fork, "heir")
	r.awaitStatus(ahead, "has stopped", func(s status.Node) bool { return s.State == status.Stopped })
	r.requireRefusal(ahead)
	stop()
	r.wipe(ahead)
	r.up(ahead)
	r.awaitBranch("new", ahead)

	// The lost voters come back after all, and a follower of the new epoch is left with only them.
	for _, n := range old {
		require.NoError(t, n.Start())
	}
	require.NoError(t, loyal.Follow(threeVoters...))
	r.awaitStatus(loyal, "is stale", isStale)
	r.awaitFinding(loyal, status.Fork, "p1")
	r.requireRefusal(loyal)
	require.NoError(t, loyal.Follow("heir"))
	a.exec("CALL dolt_branch('newer')")
	r.awaitBranch("newer", loyal)
}
