package operations_test

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/operate"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// relayTakesOver loses all primaries, and promotes relay-1 as the runbook says.
func relayTakesOver(t *testing.T, c *localcluster.Cluster, flags ...string) *localcluster.Node {
	relay := c.Node("relay-1")
	exits(t, 0, "wait", "--node", relay.HTTP, "--whole")
	for _, n := range c.Nodes(status.Primary) {
		n.Kill()
	}
	require.NoError(t, relay.Stop())
	exits(t, 0, append([]string{"promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named"}, flags...)...)
	start(t, c, relay)
	return relay
}

func TestAPromotionThatAskedNobodyIsRefused(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", c.Node("relay-1"))
	require.NoError(t, primary.Stop())
	assert.Contains(t, exits(t, 1, "promote", "--config", primary.Config, "--yes"), "no other node was asked")
}

func TestAVoterThatSetItsDataAsideIsNotPromotedEmpty(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	survivor := c.Node("primary-1")
	addPlaces(t, survivor, 1, 1)
	require.NoError(t, errors.Join(survivor.Stop(), c.Node("primary-2").Wipe(), c.Node("primary-3").Wipe()))
	spoil(t, survivor, "MANIFEST")
	require.NoError(t, survivor.Start())
	awaitFinding(t, survivor, status.NoQuorum, "")
	promote := []string{"promote", "--node", survivor.HTTP, "--dir", string(c.Dir()), "--yes", "--all-named"}
	assert.Contains(t, exits(t, 1, promote...), filepath.Join(survivor.Data, "damaged"))

	exits(t, 0, append(promote, "--force")...)
	eventually(t, func(c *assert.CollectT) { assert.NoDirExists(c, filepath.Join(survivor.Data, "damaged")) })
	assert.True(t, anyFileHas(survivor.Data, "refs/heads/main"))
}

func TestOldPrimariesStopWhenAFollowerOfTheNewEpochMeetsThem(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 1))
	old, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, old, 1, 1)
	relay := relayTakesOver(t, c)
	addPlaces(t, relay, 2, 2)
	awaitPlaces(t, "1,2", replica)
	require.NoError(t, replica.Follow(relay.Name, old.Name))
	require.NoError(t, old.Start())
	awaitFinding(t, old, status.Contradicted, "replica-1 is in epoch")
	addPlaces(t, relay, 3, 3)
	awaitPlaces(t, "1,2,3", replica)
}

func TestAPromotedRelayKnowsTheOtherNodes(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 2, 0)
	topology.Settings = config.Overrides{"discover": "false"}
	topology.Nodes[4].Upstreams = []string{"primary-1"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	relay := relayTakesOver(t, c)

	// relay-2 still lists the lost primaries.
	assert.Contains(t, exits(t, 2, "wait", "--node", relay.HTTP, "--timeout", "1s"), "relay-2")

	// The files of the former voters still list primary-1, which the new group never had.
	group := []*localcluster.Node{relay, c.Node("primary-2"), c.Node("primary-3")}
	for _, n := range group[1:] {
		require.NoError(t, errors.Join(n.Wipe(), n.Edit(func(cfg *config.Node) error {
			cfg.Voters[relay.Name] = relay.Peer
			return nil
		}), n.Start()))
		exits(t, 0, "voter", "add", "--node", relay.HTTP, n.Name, n.Peer)
	}
	awaitVoters(t, relay, "relay-1", "primary-2", "primary-3")
	for _, n := range group {
		require.NoError(t, n.Stop())
	}
	start(t, c, group...)
	addPlaces(t, group[1], 2, 2)
}

func TestARestoreGeneratesNoKeyTwice(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	_, err := connect(t, primary.DSN("atlas")).Exec("CREATE TABLE t (id INT AUTO_INCREMENT PRIMARY KEY)")
	require.NoError(t, err)
	generate := func() int64 {
		result, err := connect(t, primary.DSN("atlas")).Exec("INSERT INTO t VALUES ()")
		require.NoError(t, err)
		id, err := result.LastInsertId()
		require.NoError(t, err)
		return id
	}
	generate()
	backup := backUp(t, primary)
	var lost int64
	for range 100 {
		lost = generate()
	}
	restore(t, primary, backup)
	start(t, c, primary)
	assert.Greater(t, generate(), lost)
}

func TestAPromotionLetsNoOtherBranchBecomeTheDefault(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"min_history": "1s", "hold": "2s"}
	topology.Nodes[1].Settings = config.Overrides{"keep": `["*/draft"]`}
	c := localtest.Up(t, topology)
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	_, err := connect(t, primary.DSN("atlas")).Exec("CALL dolt_branch('draft')")
	require.NoError(t, err)
	addPlaces(t, primary, 2, 2)
	require.NoError(t, relay.Wipe()) // so that its log has no commit to which main could go back
	eventually(t, func(c *assert.CollectT) {
		_, err := primary.Client.Collect(t.Context(), httpapi.CollectRequest{})
		require.NoError(c, err)
		s := statusOf(c, primary)
		assert.Equal(c, s.Position, s.Oldest)
	})
	start(t, c, relay)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, errors.Join(primary.Wipe(), relay.Edit(func(cfg *config.Node) error {
		cfg.Keep = config.DefaultSettings().Keep
		return nil
	})))
	eventually(t, func(c *assert.CollectT) { assert.False(c, statusOf(c, relay).Partial) })
	require.NoError(t, errors.Join(relay.Stop(), os.RemoveAll(filepath.Join(relay.Data, "cache"))))
	plan := exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--force")
	require.Contains(t, plan, "atlas/refs/heads/main is deleted")
	start(t, c, relay)

	count := func(database string) error {
		return connect(t, relay.DSN("")).QueryRow(fmt.Sprintf("SELECT COUNT(*) FROM `%s`.places", database)).Scan(new(int))
	}
	assert.ErrorContains(t, count("atlas"), "1049")
	assert.NoError(t, count("atlas/draft"))
}

func TestThePlanSaysHowToListTheLostEntries(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 0)
	topology.Settings = config.Overrides{"max_staleness": "2s"}
	c := localtest.Up(t, topology)
	primary, behind, ahead := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2")
	addPlaces(t, primary, 1, 1)
	awaitPlaces(t, "1", behind)
	require.NoError(t, behind.Stop())
	_, err := connect(t, primary.DSN("atlas")).Exec("CALL dolt_branch('only-there')")
	require.NoError(t, err)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", ahead)
	primary.Kill()
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, status.Stale, statusOf(c, ahead).State) })

	plan := exits(t, 0, "promote", "--config", behind.Config, "--dir", string(c.Dir()))
	advice := regexp.MustCompile(`serve_without_proof = true .* relaychain (log .*)`).FindStringSubmatch(plan)
	require.NotNil(t, advice, plan)
	require.NoError(t, ahead.Edit(func(cfg *config.Node) error {
		cfg.ServeWithoutProof = true
		return nil
	}))
	eventually(t, func(c *assert.CollectT) {
		listed := runWith(t, "", append(strings.Fields(advice[1]), "--node", ahead.HTTP)...)
		assert.Contains(c, listed.stdout, "only-there")
	})
}

func TestANodeAtAForkIsSeededEvenIfItLacksData(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = config.Overrides{"keep": `["*/other"]`}
	c := localtest.Up(t, topology)
	primary, ahead := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	backup := backUp(t, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", ahead)
	restore(t, primary, backup)
	start(t, c, primary)
	awaitFinding(t, ahead, status.Fork, "move its data directory aside")
	target := filepath.Join(t.TempDir(), "saved")
	assert.Contains(t, exits(t, 2, "seed", "--node", ahead.HTTP, target), "has stopped")
	assert.Contains(t, exits(t, 2, "verify", "--config", ahead.Config, "--data", target), "is no backup")
}

func TestWaitCountsTheFollowersThatWereDownDuringARestore(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 1))
	primary, relay, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	backup := backUp(t, relay) // a follower's data does not list the other nodes
	require.NoError(t, errors.Join(primary.Wipe(), relay.Wipe(), replica.Wipe(), os.CopyFS(primary.Data, os.DirFS(backup))))
	exits(t, 0, "promote", "--config", primary.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, primary)
	assert.Contains(t, exits(t, 2, "wait", "--node", primary.HTTP, "--whole", "--timeout", "2s"), "0 of 2")
	start(t, c, relay, replica)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
}

func TestASeedOfANodeThatIsNotCurrentSaysSo(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "2s"}
	c := localtest.Up(t, topology)
	primary, removed, relay := c.Node("primary-1"), c.Node("primary-3"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	exits(t, 0, "voter", "remove", "--node", primary.HTTP, removed.Name)
	addPlaces(t, primary, 2, 2)
	assert.Contains(t, exits(t, 2, "seed", "--node", removed.HTTP, t.TempDir()), "may lack later changes")
	backUp(t, primary)

	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	primary.Kill()
	eventually(t, func(c *assert.CollectT) { assert.Equal(c, status.Stale, statusOf(c, relay).State) })
	saved := t.TempDir()
	assert.Contains(t, exits(t, 2, "seed", "--node", relay.HTTP, saved), "may lack later changes")
	exits(t, 0, "verify", "--config", relay.Config, "--data", saved)
}

func TestAPromotionFollowsTheLastOneOfItsDirectoryWhateverTheClock(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 2, 0))
	addPlaces(t, c.Node("primary-1"), 1, 1)
	exits(t, 0, "wait", "--node", c.Node("primary-1").HTTP, "--whole")
	for _, n := range c.Nodes() {
		require.NoError(t, n.Stop())
	}
	promote := func(name string) uint64 {
		return asJSON[operate.Promotion](t, 0,
			"promote", "--config", c.Node(name).Config, "--dir", string(c.Dir()), "--yes", "--all-named").Epoch
	}
	first := promote("relay-1")
	require.Equal(t, first, c.Dir().LastEpoch())
	ahead := first + uint64(time.Hour.Microseconds()) // as if the clock of relay-1 had been fast
	require.NoError(t, c.Dir().RecordEpoch(ahead))
	assert.Greater(t, promote("relay-2"), ahead)
}

func TestPromoteAsksForAReplicaThatJoinedWithAToken(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	web := join(t, t.TempDir(), withHeldPorts(t, "--name", "web", tokenOf(t, primary).Token)...)
	awaitMembers(t, primary, 2)
	require.NoError(t, primary.Stop())
	other, err := c.Add(config.Member{Name: "never-started", Role: status.Replica, Upstreams: []string{primary.Name}})
	require.NoError(t, err)
	require.Zero(t, other[0].PID())

	promote := []string{"promote", "--config", primary.Config, "--dir", string(c.Dir()), "--yes", "--all-named"}
	assert.Regexp(t, web.Name+`( at \S+)? was not asked`, exits(t, 1, promote...))
	exits(t, 0, append(promote, "--survivor", web.HTTP)...)
}

func TestPromoteFindsANodeThatRunsElsewhereThanItsFileInTheDirectorySays(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 1))
	behind, moved, replica := c.Node("primary-1"), c.Node("primary-2"), c.Node("replica-1")
	addPlaces(t, behind, 1, 1)
	exits(t, 0, "wait", "--node", behind.HTTP, "--whole")
	require.NoError(t, replica.Stop())
	require.NoError(t, behind.Stop())
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, moved.Client.Ready(t.Context())) })
	addPlaces(t, moved, 2, 2)
	c.Node("primary-3").Kill()
	eventually(t, func(c *assert.CollectT) { assert.Error(c, moved.Client.Ready(t.Context())) })

	// The operator's copy of the directory is from before the move.
	dir := provision.Dir(t.TempDir())
	for _, n := range c.Nodes() {
		cfg, err := config.Read(n.Config)
		require.NoError(t, err)
		if n == moved {
			ports, err := localcluster.FreePorts()
			require.NoError(t, err)
			cfg.PeerPort, cfg.SQLPort, cfg.HTTPPort = ports.PeerPort, ports.SQLPort, ports.HTTPPort
		}
		require.NoError(t, os.MkdirAll(filepath.Dir(dir.Config(n.Name)), 0o700))
		require.NoError(t, cfg.Write(dir.Config(n.Name)))
	}
	promote := []string{"promote", "--config", behind.Config, "--dir", string(dir), "--yes", "--all-named"}
	assert.Contains(t, exits(t, 1, promote...), "primary-2 may be running")
	assert.Contains(t, exits(t, 1, append(promote, "--survivor", moved.HTTP)...), "promote it instead")
}

func TestAReplicaSaysWhichRefsItKeeps(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	replica := c.Node("replica-1")
	require.NoError(t, replica.Set(config.Overrides{"keep": `["atlas"]`}))
	eventually(t, func(c *assert.CollectT) {
		answer, err := replica.Client.Status(t.Context())
		require.NoError(c, err)
		assert.True(c, answer.Keeps.Has(reflog.Ref{Database: "atlas", Name: "refs/heads/main"}))
		assert.False(c, answer.Keeps.Has(reflog.Ref{Database: "other", Name: "refs/heads/main"}))
	})
}
