package operations_test

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/volatile"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestARelayThatHasServedFromASeedIsNotPromotedAsABackup(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	token := tokenOf(t, primary)
	require.NoError(t, relay.Wipe())
	exits(t, 0, "seed", "--node", primary.HTTP, relay.Data)
	start(t, c, relay)
	require.NoError(t, relay.Stop())
	primary.Kill()

	promote := []string{"promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes"}
	assert.Contains(t, exits(t, 1, promote...), "--all-named")
	exits(t, 0, append(promote, "--all-named")...)
	start(t, c, relay)
	assert.Equal(t, []string{token.ID}, validTokens(t, relay))
}

// passingBranch leaves a commit in the log that a replica collects.
var passingBranch = []string{
	"CALL dolt_branch('scratch')", "CREATE TABLE `atlas/scratch`.notes (id INT PRIMARY KEY)", "CALL dolt_branch('-D', 'scratch')",
}

func TestAPromotedReplicaLeavesTheRelaysTheirHistory(t *testing.T) {
	t.Parallel()
	for name, relayLags := range map[string]bool{"the relay is as far": false, "the relay lags": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := config.Standard(1, 1, 1)
			topology.Nodes[2].Upstreams = []string{"primary-1"}
			c := localtest.Up(t, topology)
			primary, relay, heir := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
			addPlaces(t, primary, 1, 1)
			db := connect(t, primary.DSN("atlas"))
			for _, branch := range []string{"early", "late"} {
				execAll(t, db, "CALL dolt_branch('"+branch+"')", "CREATE TABLE `atlas/"+branch+"`.work (id INT PRIMARY KEY)")
			}
			moment := statusOf(t, primary).Position
			execAll(t, db, "CALL dolt_branch('-D', 'early')")
			exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
			if relayLags {
				require.NoError(t, relay.Stop())
			}
			execAll(t, db, "CALL dolt_branch('-D', 'late')")
			execAll(t, db, passingBranch...)
			addPlaces(t, primary, 2, 2)
			if awaitPlaces(t, "1,2", heir); !relayLags {
				awaitPlaces(t, "1,2", relay)
				require.NoError(t, relay.Stop())
			}
			collectFully(t, heir)

			primary.Kill()
			require.NoError(t, heir.Stop())
			require.NoError(t, relay.Follow(heir.Name))
			require.NoError(t, relay.Start())
			eventually(t, func(c *assert.CollectT) { statusOf(c, relay) })
			exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
			start(t, c, heir)
			addPlaces(t, heir, 3, 3)
			awaitPlaces(t, "1,2,3", relay)
			collectFully(t, relay)
			require.Zero(t, statusOf(t, relay).Oldest)

			eventually(t, func(c *assert.CollectT) { assert.Zero(c, statusOf(c, heir).Oldest) })
			exits(t, 0, "undo", "--node", heir.HTTP, "atlas", "--to", fmt.Sprint(moment), "--yes")
			assert.Equal(t, "0", valueOf(t, connect(t, heir.DSN("atlas")),
				"SELECT COUNT(*) FROM `atlas/early`.work a, `atlas/late`.work b"))
		})
	}
}

func TestAPatternForgetsAReplicaThatWasReadmittedWhileDown(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 2))
	primary, away := c.Node("primary-1"), c.Node("replica-2")
	require.NoError(t, away.Stop())
	exits(t, 0, "forget", "--node", primary.HTTP, away.Name)
	for _, readmitted := range []string{away.Name, "replica-*"} {
		exits(t, 0, "forget", "--node", primary.HTTP, "--undo", readmitted)
		forgotten := asJSON[httpapi.Forgotten](t, 0, "forget", "--node", primary.HTTP, "replica-*")
		require.Equal(t, []string{"replica-1", "replica-2"}, forgotten.Names)
	}
	require.NoError(t, away.Start())
	awaitFinding(t, away, status.Forgotten, "")
}

func TestRootTellsTheRestoredVolumeOfAServiceAccountFromASurvivor(t *testing.T) {
	if t.Parallel(); os.Geteuid() != 0 {
		t.Skip("only root can give files to another account")
	}
	const service = 65534
	c := localtest.Up(t, config.Standard(1, 0, 0))
	primary, snapshot := c.Node("primary-1"), t.TempDir()
	token := tokenOf(t, primary)
	require.NoError(t, errors.Join(primary.Stop(), os.CopyFS(snapshot, os.DirFS(primary.Data))))
	start(t, c, primary)
	exits(t, 0, "forget", "--node", primary.HTTP, token.ID)
	require.NoError(t, errors.Join(primary.Stop(), os.RemoveAll(primary.Data), os.CopyFS(primary.Data, os.DirFS(snapshot)),
		os.Remove(primary.Config+".reached")))

	require.NoError(t, os.Chown(primary.Data, service, service))
	records, err := filepath.Glob(fmt.Sprintf("%s/relaychain.0-%.12x-*", volatile.Dir, sha256.Sum256([]byte(primary.Config))))
	require.NoError(t, err)
	require.NotEmpty(t, records)
	for _, record := range records {
		theirs := strings.Replace(record, ".0-", fmt.Sprintf(".%d-", service), 1)
		t.Cleanup(func() { _ = os.Remove(theirs) })
		require.NoError(t, errors.Join(os.Rename(record, theirs), os.Chown(theirs, service, service)))
	}
	exits(t, 0, "promote", "--config", primary.Config, "--yes", "--all-named")
	start(t, c, primary)
	assert.Empty(t, validTokens(t, primary))
}

func TestThePromotionOfAnArchiveDoesNotTakeTheFloorBack(t *testing.T) {
	t.Parallel()
	for name, othersAnswer := range map[string]bool{"another node knows the floor": true, "only the archive does": false} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			topology := config.Standard(1, 2, 0)
			topology.Settings = config.Overrides{"min_history": "1s", "gc_interval": "0s"}
			topology.Nodes[1].Settings = config.Overrides{"history": "forever"}
			c := localtest.Up(t, topology)
			primary, archive, relay := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2")
			addPlaces(t, primary, 1, 3)
			floor := statusOf(t, primary).Position
			eventually(t, func(c *assert.CollectT) {
				assert.GreaterOrEqual(c, min(statusOf(c, archive).Floor, statusOf(c, relay).Floor), floor)
			})
			if !othersAnswer {
				exits(t, 0, "gc", "--node", archive.HTTP)
				require.NoError(t, relay.Stop())
			}
			primary.Kill()
			require.NoError(t, errors.Join(archive.Stop(), archive.Set(config.Overrides{"history": "0s", "min_history": "1h"})))
			exits(t, 0, "promote", "--config", archive.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
			start(t, c, archive)
			assert.GreaterOrEqual(t, statusOf(t, archive).Floor, floor)
		})
	}
}

// feedAnswer is the status with which a node answers for the rows after a position.
func feedAnswer(t require.TestingT, n *localcluster.Node, after reflog.Position) int {
	answer, err := http.Get(fmt.Sprintf("http://%s/v1/log?after=%d&rows=true", n.HTTP, after))
	require.NoError(t, err)
	require.NoError(t, answer.Body.Close())
	return answer.StatusCode
}

func TestFollowersSayThatALogWhichWasLostWithTheRelaysIsGone(t *testing.T) {
	t.Parallel()
	for lost, want := range map[string]int{"entries": http.StatusGone, "commits": http.StatusConflict} {
		t.Run(lost, func(t *testing.T) {
			t.Parallel()
			c := localtest.Up(t, config.Standard(1, 1, 2))
			primary, relay, heir, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1"), c.Node("replica-2")
			addPlaces(t, primary, 1, 1)
			branched := statusOf(t, primary).Position + 1
			execAll(t, connect(t, primary.DSN("atlas")), passingBranch...)
			exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
			collectFully(t, heir)
			collectFully(t, replica)
			require.NoError(t, heir.Stop())
			if lost == "entries" {
				require.NoError(t, heir.Wipe())
				exits(t, 0, "seed", "--node", primary.HTTP, "--at", fmt.Sprint(branched+2), heir.Data)
			}
			primary.Kill()
			exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
			require.NoError(t, errors.Join(relay.Wipe(), relay.Follow(heir.Name)))
			start(t, c, heir, relay)
			for _, n := range []*localcluster.Node{heir, relay, replica} {
				eventually(t, func(c *assert.CollectT) { assert.Equal(c, want, feedAnswer(c, n, branched), n.Name) })
			}
		})
	}
}

func TestAPromotionDoesNotTakeTheFloorBackToTheStartOfARestartedArchive(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 2, 0)
	topology.Settings = config.Overrides{"min_history": "1s"}
	topology.Nodes[1].Settings = config.Overrides{"history": "forever"}
	c := localtest.Up(t, topology)
	primary, archive, heir := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2")
	addPlaces(t, primary, 1, 3)
	floor := statusOf(t, primary).Position
	eventually(t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, statusOf(c, heir).Floor, floor) })
	exits(t, 0, "gc", "--node", heir.HTTP)
	primary.Kill()
	require.NoError(t, errors.Join(heir.Stop(), heir.Set(config.Overrides{"min_history": "1h"}), archive.Stop(), archive.Start()))
	eventually(t, func(c *assert.CollectT) { statusOf(c, archive) })
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, heir)
	assert.GreaterOrEqual(t, statusOf(t, heir).Floor, floor)
}

func TestAPromotedReplicaCanServeARelayThatWasDownThroughout(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 1)
	topology.Nodes[2].Upstreams = []string{"primary-1"}
	c := localtest.Up(t, topology)
	primary, relay, heir := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	db := connect(t, primary.DSN("atlas"))
	execAll(t, db, "CALL dolt_branch('survey')", "INSERT INTO `atlas/survey`.places VALUES (7, 'a week of work')")
	moment := statusOf(t, primary).Position
	execAll(t, db, "CALL dolt_branch('-D', 'survey')")
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, relay.Stop())
	execAll(t, db, passingBranch...)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", heir)
	collectFully(t, heir)
	primary.Kill()
	require.NoError(t, errors.Join(heir.Stop(), relay.Follow(heir.Name)))
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	started := time.Now()
	start(t, c, heir)
	require.Zero(t, statusOf(t, heir).Oldest, "the relay must be resynced")
	undo := []string{"undo", "--node", heir.HTTP, "atlas/survey", "--to", fmt.Sprint(moment), "--yes"}
	answer := feedAnswer(t, heir, moment-1)
	if time.Since(started) < 10*time.Second { // for so long it expects the relay
		assert.Equal(t, http.StatusServiceUnavailable, answer)
	}
	exits(t, 1, undo...)

	start(t, c, relay)
	awaitPlaces(t, "1,2", relay)
	exits(t, 0, "wait", "--node", heir.HTTP, "--whole")
	collectFully(t, relay)
	require.Zero(t, statusOf(t, relay).Oldest)
	eventually(t, func(c *assert.CollectT) { assert.Zero(c, runWith(t, "", undo...).code) })
	assert.Equal(t, "a week of work", valueOf(t, connect(t, heir.DSN("")), "SELECT name FROM `atlas/survey`.places WHERE id = 7"))
	exits(t, 0, "verify", "--node", heir.HTTP)
	eventually(t, func(c *assert.CollectT) { // nobody has the passing branch's commit
		assert.Equal(c, http.StatusConflict, feedAnswer(c, heir, moment+2))
	})
}

func TestABareOrderDoesNotPromoteAVoterThatMayLackConfirmedWrites(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	ahead, late := c.Node("primary-1"), c.Node("primary-3")
	addPlaces(t, ahead, 1, 1)
	awaitPlaces(t, "1", c.Nodes()...)
	require.NoError(t, late.Stop())
	addPlaces(t, ahead, 2, 2)
	c.Node("primary-2").Kill()
	require.NoError(t, errors.Join(ahead.Stop(), late.Start()))
	eventually(t, func(c *assert.CollectT) { statusOf(c, late) })

	_, err := httpapi.Operate[httpapi.PromoteRequest](t.Context(), late.Client, "/v1/promote",
		httpapi.PromoteRequest{AboveEpoch: new(uint64(0))}, nil)
	require.ErrorContains(t, err, "no other node was asked")
	start(t, c, c.Nodes()...)
	awaitPlaces(t, "1,2", late)
}
