package operations_test

import (
	"database/sql"
	"errors"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/cli/provision"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/verify/faultnet"
)

func TestAProxysMonitorSeesThatAReplicaIsStale(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	replica := connect(t, c.Node("replica-1").DSN(""))
	awaitLag := func(known bool) {
		eventually(t, func(c *assert.CollectT) {
			rows, err := replica.Query("SHOW REPLICA STATUS")
			require.NoError(c, err)
			defer rows.Close()
			names, err := rows.Columns()
			require.NoError(c, err)
			values, into := make([]sql.NullString, len(names)), make([]any, len(names))
			for i := range values {
				into[i] = &values[i]
			}
			require.True(c, rows.Next(), rows.Err())
			require.NoError(c, rows.Scan(into...))
			assert.Equal(c, known, values[slices.Index(names, "Seconds_Behind_Source")].Valid)
		})
	}
	awaitLag(true)
	require.NoError(t, c.Node("primary-1").Stop())
	awaitLag(false)
}

// joinThroughProxy returns a joined replica whose one link can be cut.
func joinThroughProxy(t *testing.T, primary *localcluster.Node, flags ...string) (replica joined, cut func()) {
	proxy, err := faultnet.Listen(primary.Peer)
	require.NoError(t, err)
	t.Cleanup(func() { _ = proxy.Close() })
	dir := t.TempDir()
	joinForLater(t, dir, append(flags, "--set", "discover=false", tokenOf(t, primary).Token)...)
	path := filepath.Join(dir, provision.ConfigName)
	cfg, err := config.Read(path)
	require.NoError(t, err)
	cfg.Upstreams = []string{proxy.Addr()}
	require.NoError(t, cfg.Write(path))
	return join(t, dir), func() { proxy.Set(faultnet.Conditions{Blackhole: true}) }
}

func TestAfterWaitARemovedUserReadsNothingOnAReplicaThatIsCutOff(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "18s"} // it leaves the status well before that
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add tiles --role read-only")
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	db := connectAs(t, "tiles", replica.Node, "atlas")
	byHash := "SELECT name FROM `atlas/" + valueOf(t, db, "SELECT hashof('main')") + "`.places"

	cut()
	govern(t, primary, "user remove tiles")
	exits(t, 0, "wait", "--node", primary.HTTP)
	refusesAll(t, db, "1297", "SELECT name FROM places", byHash)
	_, err := db.Exec("SET @@relaychain_max_staleness = '7d'")
	require.NoError(t, err)
	refusesAll(t, db, "1297", "SELECT name FROM places")
	assert.Equal(t, "place 1", valueOf(t, connect(t, replica.DSN("")), byHash), "the node knows its own accounts")
}

func TestWaitCountsAJoinedReplicaThatServesWithoutProofUntilItIsForgotten(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary := c.Node("primary-1")
	addPlaces(t, primary, 1, 1)
	replica, cut := joinThroughProxy(t, primary, "--set", "serve_without_proof=true")
	awaitMembers(t, primary, 2)
	awaitPlaces(t, "1", replica.Node)
	exits(t, 0, "wait", "--node", primary.HTTP)

	cut()
	require.NoError(t, primary.Stop())
	start(t, c, primary)
	addPlaces(t, primary, 2, 2)
	assert.Contains(t, exits(t, 2, "wait", "--node", primary.HTTP, "--timeout", "15s"), replica.Name)
	awaitPlaces(t, "1", replica.Node)
	exits(t, 0, "forget", "--node", primary.HTTP, replica.Name)
	exits(t, 0, "wait", "--node", primary.HTTP)
}

func TestAJoinedReplicaServesWithoutProofOnlyIfTheLeaderKnows(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	cut()
	path := filepath.Join(replica.dir, provision.ConfigName)
	cfg, err := config.Read(path)
	cfg.ServeWithoutProof = true
	require.NoError(t, errors.Join(err, cfg.Write(path)))

	addPlaces(t, primary, 2, 2)
	exits(t, 0, "wait", "--node", primary.HTTP)
	refusesAll(t, connect(t, replica.DSN("atlas")), "1297", "SELECT name FROM places")
	assert.Contains(t, exits(t, 2, "status", "--node", replica.HTTP), "does not heed serve_without_proof")
}

func TestUpToItsCapAStaleNodeAnswersTheClustersUsersByHashAndWithinTheirOwnBounds(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s", "max_staleness_cap": "3650d"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add tiles --role read-only")
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	db := connectAs(t, "tiles", replica.Node, "atlas")
	byHash := "SELECT name FROM `atlas/" + valueOf(t, db, "SELECT hashof('main')") + "`.places"

	cut()
	eventually(t, func(c *assert.CollectT) {
		_, err := db.Exec("SELECT name FROM places")
		assert.ErrorContains(c, err, "1297")
	})
	assert.Equal(t, "place 1", valueOf(t, db, byHash))
	execAll(t, db, "SET @@relaychain_max_staleness = '7d'")
	assert.Equal(t, "place 1", valueOf(t, db, "SELECT name FROM places"))
}

func TestAnOpenTransactionDoesNotOutlastANodesKnowledgeOfTheUsers(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 0, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	primary := localtest.Up(t, topology).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add tiles --role read-only")
	replica, cut := joinThroughProxy(t, primary)
	awaitPlaces(t, "1", replica.Node)
	removed, own := connectAs(t, "tiles", replica.Node, "atlas"), connect(t, replica.DSN("atlas"))
	own.SetMaxOpenConns(1)
	for _, db := range []*sql.DB{removed, own} {
		execAll(t, db, "BEGIN", "SELECT name FROM places")
	}

	cut()
	govern(t, primary, "user remove tiles")
	exits(t, 0, "wait", "--node", primary.HTTP)
	refusesAll(t, removed, "1297", "SELECT name FROM places WHERE id = 1", "SELECT * FROM dolt_log",
		"SET @name = (SELECT name FROM places)", "SHOW CREATE TABLE places")
	execAll(t, removed, "ROLLBACK")
	assert.Equal(t, "place 1", valueOf(t, own, "SELECT name FROM places"), "the node knows its own accounts")
}

func TestAfterAPromotionWaitCountsANamedJoinedReplicaThatServesWithoutProof(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	replica, _ := joinThroughProxy(t, c.Node("primary-1"), "--set", "serve_without_proof=true")
	awaitMembers(t, c.Node("primary-1"), 3)
	awaitPlaces(t, "1", replica.Node)

	relay := relayTakesOver(t, c, "--survivor", replica.HTTP)
	addPlaces(t, relay, 2, 2)
	assert.Contains(t, exits(t, 2, "wait", "--node", relay.HTTP, "--timeout", "15s"), replica.Name)
	awaitPlaces(t, "1", replica.Node)
	exits(t, 0, "forget", "--node", relay.HTTP, replica.Name)
	exits(t, 0, "wait", "--node", relay.HTTP)
}

func TestAfterAPromotionWaitCountsAnUnreachedReplicaThatServesWithoutProof(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	replica, _ := joinThroughProxy(t, c.Node("primary-1"), "--set", "serve_without_proof=true")
	awaitPlaces(t, "1", replica.Node)

	relay := relayTakesOver(t, c, "--force")
	addPlaces(t, relay, 2, 2)
	assert.Contains(t, exits(t, 2, "wait", "--node", relay.HTTP, "--timeout", "5s"), replica.Name)
	awaitPlaces(t, "1", replica.Node)
	exits(t, 0, "forget", "--node", relay.HTTP, replica.Name)
	exits(t, 0, "wait", "--node", relay.HTTP)
}

func TestAJoinedReplicaNeedsProofWhileANodeThatDoesNotKnowItCouldBePromoted(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	primary, relay := c.Node("primary-1"), c.Node("relay-1")
	addPlaces(t, primary, 1, 1)
	tokenOf(t, primary) // so the relay knows that replicas may have joined, but not which
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	require.NoError(t, relay.Stop())
	replica, _ := joinThroughProxy(t, primary, "--set", "serve_without_proof=true")
	awaitPlaces(t, "1", replica.Node)

	primary.Kill()
	exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--force")
	start(t, c, relay)
	addPlaces(t, relay, 2, 2)
	exits(t, 0, "wait", "--node", relay.HTTP)
	refusesAll(t, connect(t, replica.DSN("atlas")), "1297", "SELECT name FROM places")
}

func TestAfterAPromotionWaitOutlastsAJoinedReplicaThatNobodyKnows(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "15s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	replica, _ := joinThroughProxy(t, c.Node("primary-1")) // its only upstream is about to be lost
	awaitPlaces(t, "1", replica.Node)

	relay := relayTakesOver(t, c)
	addPlaces(t, relay, 2, 2)
	exits(t, 0, "wait", "--node", relay.HTTP)
	refusesAll(t, connect(t, replica.DSN("atlas")), "1297", "SELECT name FROM places")
}

func TestAfterAPromotionWaitOutlastsAJoinedReplicaThatIsLooserThanTheHeir(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 0)
	topology.Settings = config.Overrides{"max_staleness": "15s"}
	c := localtest.Up(t, topology)
	addPlaces(t, c.Node("primary-1"), 1, 1)
	replica, _ := joinThroughProxy(t, c.Node("primary-1"))
	awaitPlaces(t, "1", replica.Node)
	exits(t, 0, "wait", "--node", c.Node("primary-1").HTTP)

	require.NoError(t, c.Node("relay-1").Set(config.Overrides{"max_staleness": "3s"}))
	relay := relayTakesOver(t, c)
	addPlaces(t, relay, 2, 2)
	exits(t, 0, "wait", "--node", relay.HTTP)
	refusesAll(t, connect(t, replica.DSN("atlas")), "1297", "SELECT name FROM places")
}
