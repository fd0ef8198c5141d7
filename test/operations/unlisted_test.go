package operations_test

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

func TestANodeThatMissedTheFirstTokenIsPromotedOnlyOnTheOperatorsWord(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 2, 0))
	primary, relay, away := c.Node("primary-1"), c.Node("relay-1"), c.Node("relay-2")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, away.Stop())
	tokenOf(t, primary)

	primary.Kill()
	require.NoError(t, relay.Stop())
	for _, heir := range []string{relay.Config, away.Config} {
		assert.Contains(t, exits(t, 1, "promote", "--config", heir, "--dir", string(c.Dir()), "--yes"), "--all-named")
	}
}

func TestAJoinedReplicaHeedsNoLooserBoundOfWhichTheLeaderCannotKnow(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	db := connect(t, replica.DSN(""))

	cut()
	path := filepath.Join(replica.dir, provision.ConfigName)
	cfg, err := config.Read(path)
	require.NoError(t, err)
	cfg.MaxStaleness.Duration = time.Hour
	require.NoError(t, cfg.Write(path))
	addPlaces(t, primary, 2, 2)
	exits(t, 0, "wait", "--node", primary.HTTP)
	refusesAll(t, db, "1297", "SELECT name FROM atlas.places")
}

// restoreBesideAnUnprovenReplica puts a backup in place, after which a replica has joined that is now cut off and still serves.
func restoreBesideAnUnprovenReplica(t *testing.T, hadToken bool) (c *localcluster.Cluster, replica *localcluster.Node, promote []string) {
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c = localtest.Up(t, topology)
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	if hadToken {
		tokenOf(t, primary)
	}
	backup := backUp(t, primary)
	granted := statusOf(t, primary).Position + 3 // after another token, and the waiver's record
	joined, cut := joinThroughProxy(t, primary, "--set", "serve_without_proof=true")
	awaitPlaces(t, "1", joined.Node)
	eventually(t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, statusOf(c, primary).Position, granted) })
	exits(t, 0, "wait", "--node", primary.HTTP)
	cut()
	require.NoError(t, errors.Join(primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(backup))))
	return c, joined.Node, []string{"promote", "--config", primary.Config, "--dir", string(c.Dir()), "--yes"}
}

func TestAfterARestoreWaitCountsAReplicaThatServesWithoutProofAndJoinedLater(t *testing.T) {
	t.Parallel()
	c, replica, promote := restoreBesideAnUnprovenReplica(t, true)
	primary := c.Node("primary-1")
	loseMilestone(t, primary)
	require.Contains(t, exits(t, 1, promote...), "--all-named")
	exits(t, 0, append(promote, "--survivor", replica.HTTP, "--force")...)
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	assert.Contains(t, exits(t, 2, "wait", "--node", primary.HTTP, "--timeout", "4s"), "Still without it: "+replica.Name)
}

// loseMilestone leaves of a primary only what its operator has kept elsewhere.
func loseMilestone(t *testing.T, primary *localcluster.Node) {
	require.NoError(t, os.Remove(primary.Config+".reached"))
}

func TestAfterARestoreOnTheSameMachineWaitCountsSuchAReplicaUnasked(t *testing.T) {
	t.Parallel()
	for name, hadToken := range map[string]bool{"from before the first token": false, "without --dir": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, replica, promote := restoreBesideAnUnprovenReplica(t, hadToken)
			primary := c.Node("primary-1")
			if hadToken {
				promote = withoutDir(promote)
			}
			exits(t, 0, append(promote, "--all-named")...)
			start(t, c, primary)
			addPlaces(t, primary, 2, 2)
			assert.Contains(t, exits(t, 2, "wait", "--node", primary.HTTP, "--timeout", "4s"), "Still without it: "+replica.Name)
		})
	}
}

func withoutDir(promote []string) []string {
	at := slices.Index(promote, "--dir")
	return slices.Delete(promote, at, at+2)
}

func TestAfterARestoreOnAnotherMachineWaitCountsSuchAReplicaToo(t *testing.T) {
	t.Parallel()
	for name, hadToken := range map[string]bool{"from before the first token": false, "without --dir": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c, replica, promote := restoreBesideAnUnprovenReplica(t, hadToken)
			primary := c.Node("primary-1")
			loseMilestone(t, primary)
			if hadToken {
				promote = withoutDir(promote)
			}
			require.Contains(t, exits(t, 1, promote...), "add --all-named")
			exits(t, 0, append(promote, "--survivor", replica.HTTP, "--force")...)
			start(t, c, primary)
			addPlaces(t, primary, 2, 2)
			assert.Contains(t, exits(t, 2, "wait", "--node", primary.HTTP, "--timeout", "4s"), "Still without it: "+replica.Name)
		})
	}
}

func TestThePromotionOfANodeThatWasForgottenBeforeTheFirstTokenAsksForJoinedReplicas(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, relay.Stop())
	exits(t, 0, "forget", "--node", primary.HTTP, relay.Name)
	replica, _ := joinThroughProxy(t, primary)
	addPlaces(t, primary, 2, 2)
	awaitPlaces(t, "1,2", replica.Node)
	require.NoError(t, primary.Wipe())
	loseMilestone(t, primary)

	promote := []string{"promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes"}
	assert.Contains(t, exits(t, 1, promote...), "add --all-named")
	assert.Contains(t, exits(t, 1, append(promote, "--survivor", replica.HTTP, "--all-named")...), replica.Name+" has more")
}

func TestABareOrderDoesNotPromoteABackup(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	backup := backUp(t, primary)
	require.NoError(t, errors.Join(primary.Wipe(), os.CopyFS(primary.Data, os.DirFS(backup)), primary.Start()))
	eventually(t, func(c *assert.CollectT) { statusOf(c, primary) })

	_, err := httpapi.Operate[httpapi.PromoteRequest](t.Context(), primary.Client, "/v1/promote",
		httpapi.PromoteRequest{AboveEpoch: new(uint64(0))}, nil)
	require.ErrorContains(t, err, "no other node was asked")
}
