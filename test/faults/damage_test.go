package faults

import (
	"context"
	"errors"
	"math/rand/v2"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/node/config"
)

func isPack(path string) bool { return filepath.Ext(path) == ".pack" }

func TestFlippedBytesAreNeverServed(t *testing.T) {
	for name, pick := range map[string]func(string) bool{
		"packs": isPack,
		"index": func(path string) bool { return !isPack(path) },
	} {
		t.Run(name, func(t *testing.T) {
			r := start(t, chain(nil))
			a, random := r.atlas(r.Node("p1")), rand.New(rand.NewPCG(*seed, 0))
			p := places{"main-map", 1, 20_000} // most of the disk, and far more than the cache
			a.requireRows(p, a.load(p), r.Nodes()...)
			for flips := 0; flips < sized(24, 400); {
				n, running := r.Node([]string{"lower", "leaf"}[flips%2]), flips%4 < 2
				if !running {
					r.kill(n)
				}
				if r.damage(n, pick, random) != "" { // a node that has just begun to copy afresh has no files
					flips++
				}
				a.requireRepair(p, n)
				r.kill(n)
				a.requireRepair(p, n)
			}
			// A damaged relay must not pass the damage on, or leave a new follower stuck.
			r.damage(r.Node("lower"), pick, random)
			r.wipe(r.Node("leaf"))
			a.requireRepair(p, r.Node("leaf"))
			r.finish()
		})
	}
}

func TestNoStatementKeepsADamagedNodeFromCopyingAfresh(t *testing.T) {
	r := start(t, chain(config.Overrides{"drain_timeout": "1h"}))
	n, random := r.Node("leaf"), rand.New(rand.NewPCG(*seed, 0))
	db, ended := r.connect(n, ""), make(chan error, 1)
	go func() {
		_, err := db.ExecContext(r.ctx, "SELECT SLEEP(3600)")
		ended <- err
	}()
	r.await("the statement runs", func(ctx context.Context) error {
		const running = "SELECT 1 FROM information_schema.processlist WHERE info LIKE 'SELECT SLEEP%'"
		return db.QueryRowContext(ctx, running).Scan(new(int))
	})
	r.await("the node has found damage that it cannot repair", func(ctx context.Context) error {
		r.damage(n, func(path string) bool { return filepath.Ext(path) == ".log" }, random)
		verified, err := n.Client.Verify(ctx, nil)
		return unless(err != nil || len(verified.Problems) > 0, "the flipped file is gone")
	})
	r.await("the statement is cut off", func(context.Context) error { return unless(len(ended) > 0, "it runs on") })
	require.Error(t, <-ended)
	require.NoError(t, r.revive(n))
	r.finish()
}

// requireRepair reads a branch until the node gives all of it. The node may refuse for a while, but never be wrong.
func (a *atlas) requireRepair(p places, n *localcluster.Node) {
	a.t.Helper()
	require.NoError(a.t, a.revive(n))
	db := a.sql(n, "")
	defer db.Close()
	a.await(n.Name+" has repaired itself", func(ctx context.Context) error {
		err := errors.Join(n.Start(), p.scan(ctx, db))
		require.NotErrorIs(a.t, err, errWrongRows)
		return err
	})
}

// One voter has the only copy of an orphan, as the others have pruned it, and that copy is damaged. A client then asks
// that voter for a branch at the orphan. The two sound voters must go on.
func TestADamagedOrphanDoesNotStopTheGroup(t *testing.T) {
	for _, role := range []string{"leader", "follower"} {
		t.Run(role, func(t *testing.T) {
			r := start(t, group())
			keeper, sound := r.roles()
			if role == "follower" {
				keeper, sound[0] = sound[0], keeper
			}
			require.NoError(t, keeper.Set(config.Overrides{"gc_interval": "0s"}))
			r.awaitLogged([]string{keeper.Log}, "reloaded")
			a, random := r.atlas(keeper), rand.New(rand.NewPCG(*seed, 0))
			p := places{"phoenix", 1, 30_000}
			a.load(p)
			orphan := a.head(p)
			a.drop(p)
			for _, n := range append(sound, r.Node("hub")) {
				a.awaitCollected(orphan, n)
			}
			for range 30 {
				r.damage(keeper, isPack, random)
			}

			ctx, cancel := context.WithTimeout(r.ctx, 20*time.Second)
			defer cancel()
			_, err := a.primary.ExecContext(ctx, "CALL dolt_branch(?, ?)", p.branch, orphan)
			require.Error(t, err, "a branch was confirmed whose rows nobody has")
			t.Log(err)
			t.Log("writes resumed after", r.writesResume(sound[0]))
			require.NoError(t, keeper.Set(config.Overrides{"gc_interval": "500ms"}))
			require.NoError(t, r.revive(keeper))
			r.awaitPruned(r.advance(10), keeper)
			r.finish()
		})
	}
}
