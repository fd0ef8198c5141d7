package faults

import (
	"context"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/checker"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func isStale(s status.Node) bool { return s.State == status.Stale }

func TestADiamondAppliesEachEntryOnce(t *testing.T) {
	t.Run("one feed", func(t *testing.T) { runDiamond(t, config.Overrides{"feeds": "1"}, 1) })
	t.Run("two feeds, by default", func(t *testing.T) { runDiamond(t, nil, 2) })
}

// runDiamond allows the tip one copy of each small entry for each feed.
func runDiamond(t *testing.T, settings config.Overrides, feeds int64) {
	r := start(t,
		shape(settings, voters("p1"), relay("left", "p1"), relay("right", "p1"), replica("tip", "left", "right")))
	tip := r.Node("tip")
	r.run.Watch("tip")
	after := r.run.Confirmed()
	r.meanwhile(func(ctx context.Context) { // the judge sees any entry that this consumer gets twice, or misses
		if entries, _ := r.run.Feed(ctx, "tip", after); len(entries) > 0 {
			after = entries[len(entries)-1].Position
		}
	})

	// Bytes are counted over plain commits. The churn also revives orphans, which a replica must fetch and a relay
	// still has.
	r.branch("p1", "plain")
	r.run.Idle(true)
	r.awaitPruned(r.run.Confirmed(), tip) // by when all that was on its way has arrived
	received := func(from, to string) int64 { return r.link(from, to).Bytes(faultnet.Down) }
	once, both := -received("left", "p1"), -received("tip", "left")-received("tip", "right")
	for i := range 200 {
		r.write("p1", checker.Write{Op: checker.Commit, Branch: "plain", Cell: i % checker.Cells})
	}
	r.reach(r.run.Confirmed(), r.Nodes()...)
	once, both = once+received("left", "p1"), both+received("tip", "left")+received("tip", "right")
	t.Logf("a relay got %d bytes, and the tip %d from both relays", once, both)
	require.Less(t, both, once*feeds+once/2, "the chunks came more than once from a feed")
	r.run.Idle(false)

	for _, side := range []string{"left", "right", "left", "right"} {
		heal := r.isolate(side, "p1") // the link below stays up, and falls behind
		t.Logf("with %s cut off, the tip was current after %v", side, r.reach(r.advance(1), tip))
		heal()
		r.reach(r.advance(10), r.Nodes()...)
		r.kill(r.Node(side))
		t.Logf("with %s dead, the tip was current after %v", side, r.reach(r.advance(1), tip))
		r.up(r.Node(side))
	}
	r.finish()
}

func TestARingFallsToHeartbeats(t *testing.T) {
	r := start(t,
		shape(nil, voters("p1"), relay("ring-a", "p1", "ring-c"), relay("ring-b", "ring-a"), relay("ring-c", "ring-b"),
			replica("under-b", "ring-b"), replica("under-c", "ring-c")))
	ring, followers := r.Nodes(status.Relay), r.Nodes(status.Relay, status.Replica)
	r.awaitFinding(r.Node("under-c"), status.Cycle, "ring-a", "ring-b", "ring-c")
	r.awaitLogged([]string{r.Node("p1").Log, ring[0].Log, ring[1].Log, ring[2].Log},
		"cycle", "ring-a", "ring-b", "ring-c")

	traffic := func() (bytes int64) {
		for _, l := range []link{{"ring-a", "ring-c"}, {"ring-b", "ring-a"}, {"ring-c", "ring-b"}} {
			bytes += r.link(l.from, l.to).Bytes(faultnet.Up) + r.link(l.from, l.to).Bytes(faultnet.Down)
		}
		return bytes
	}
	requireQuiet := func() {
		// An echo on loopback would move megabytes a second, and even one entry a second with its chunks is several kB.
		const window, heartbeats = 2 * time.Second, 3 * 8 << 10
		before, began := traffic(), time.Now()
		time.Sleep(window)
		rate := float64(traffic()-before) / time.Since(began).Seconds()
		t.Logf("the idle ring moves %.0f bytes a second", rate)
		require.Less(t, rate, float64(heartbeats))
	}
	r.advance(100)
	r.run.Idle(true)
	r.awaitPruned(r.run.Confirmed(), r.Nodes()...) // the floor rises, although reports could circle
	requireQuiet()
	r.run.Idle(false)

	// The ring's members hear each other all the time, but none of them hears the primary.
	heal := r.isolate("ring-a", "p1")
	for _, n := range followers {
		r.awaitStatus(n, "is stale", isStale)
		r.requireRefusal(n)
	}
	r.run.Idle(true)
	requireQuiet()
	r.run.Idle(false)
	for _, n := range followers {
		r.requireRefusal(n)
	}
	heal()
	r.finish()
}

func TestServingWithoutProofSaysSo(t *testing.T) {
	r := start(t, cascade(nil))
	r.finish()
	leaf := r.Node("leaf")
	r.isolate("leaf")
	r.awaitStatus(leaf, "is stale", isStale)
	r.requireRefusal(leaf)

	require.NoError(t, leaf.Set(config.Overrides{"serve_without_proof": "true"}))
	r.awaitStatus(leaf, "says that it is unproven", func(s status.Node) bool { return s.State == status.Unproven })
	db := r.sql(leaf, r.run.Database())
	for _, query := range []string{"SELECT token FROM cells WHERE id = 1",
		"SELECT COUNT(*) FROM cells WHERE token + 1 > 0"} {
		require.NoError(t, db.QueryRowContext(r.ctx, query).Scan(new(int)))
		var code int
		require.NoError(t, db.QueryRowContext(r.ctx, "SHOW WARNINGS").Scan(new(string), &code, new(string)), query)
		require.Equal(t, codeStale, code)
	}
}

func TestAPrimaryRefusesToFollow(t *testing.T) {
	r := start(t, cascade(nil))
	primary := r.Node("p1")
	sound, err := os.ReadFile(primary.Config)
	require.NoError(t, err)
	require.NoError(t,
		os.WriteFile(primary.Config, append([]byte("upstreams = ['"+r.Node("lower").Peer+"']\n"), sound...), 0o600))
	r.awaitLogged([]string{primary.Log}, "a primary follows no one")
	r.reach(r.advance(20), r.Nodes()...)
	require.Empty(t, r.status(primary).Upstreams)

	r.kill(primary)
	output, err := r.relaychain(primary.Command()[1:]...)
	require.Error(t, err)
	require.Contains(t, output, "a primary follows no one")
	require.NoError(t, os.WriteFile(primary.Config, sound, 0o600))
	r.up(primary)
	r.finish()
}

// relaychain runs the program to its end.
func (r *rig) relaychain(args ...string) (string, error) {
	ctx, cancel := context.WithTimeout(r.ctx, *patience)
	defer cancel()
	output, err := exec.CommandContext(ctx, localtest.Binary(r.t), args...).CombinedOutput()
	return string(output), err
}

func TestAnotherClustersNodeIsNamed(t *testing.T) {
	r := start(t, cascade(nil))
	other := localtest.Up(t, shape(nil, voters("alien")))
	leaf, alien := r.Node("leaf"), other.Node("alien")
	r.note("leaf", "foreign upstream")
	require.NoError(t, leaf.Edit(func(c *config.Node) error {
		c.Upstreams = append([]string{alien.Peer}, c.Upstreams...)
		return nil
	}))
	r.awaitFinding(r.Node("p1"), status.Foreign, "leaf", "alien")
	r.awaitLogged([]string{leaf.Log}, "cluster", "alien")
	r.reach(r.advance(20), leaf)
	r.finish()
}

func TestADuplicateIdentityIsRefusedByName(t *testing.T) {
	r := start(t, cascade(nil))
	leaf, twin := r.Node("leaf"), r.add(replica("twin", "upper"))
	require.NoError(t, twin.Edit(func(c *config.Node) error {
		home := filepath.Dir(leaf.Config)
		c.Name, c.Cert, c.Key = "leaf", filepath.Join(home, "node.pem"), filepath.Join(home, "node-key.pem")
		return nil
	}))
	r.note("leaf", "duplicate identity")
	require.NoError(t, twin.Start())
	r.awaitFinding(twin, status.Duplicate, "leaf")
	r.awaitFinding(r.Node("p1"), status.Duplicate, "leaf")
	r.awaitLogged([]string{twin.Log}, "identity", "leaf")
	r.reach(r.advance(100), leaf)
	r.requireRefusal(twin)

	// The name is free once its first bearer is dead.
	r.destroy(leaf)
	t.Log("the twin took over after", r.reach(r.advance(1), twin))
	r.finish()
}
