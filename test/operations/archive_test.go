package operations_test

import (
	"database/sql"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/undo"
	"github.com/relaychain/relaychain/internal/model/reflog"
	"github.com/relaychain/relaychain/internal/model/status"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// archived is a cluster that prunes at once, except on relay-1.
type archived struct {
	*localcluster.Cluster
	t                       *testing.T
	first, archive, replica *localcluster.Node
	db                      *sql.DB
}

// moment is what a replica showed at one time.
type moment struct {
	position reflog.Position
	when     time.Time
	shown    string
}

func upWithArchive(t *testing.T, primaries int, hold config.Value) archived {
	t.Parallel()
	topology := config.Standard(primaries, 1, 1)
	topology.Settings = config.Overrides{"min_history": "0s", "hold": hold, "history": "forever"}
	topology.Nodes[primaries+1].Upstreams = []string{"primary-1"}
	c := localtest.Up(t, topology)
	a := archived{Cluster: c, t: t, first: c.Node("primary-1"), archive: c.Node("relay-1"), replica: c.Node("replica-1")}
	addPlaces(t, a.first, 1, 3)
	a.db = connect(t, a.first.DSN("atlas"))
	return a
}

func shownBy(t *testing.T, db *sql.DB) string {
	return valueOf(t, db, allRefs) + valueOf(t, db, allPlaces)
}

// after runs statements, and waits until the running followers have them.
func (a archived) after(statements ...string) moment {
	execAll(a.t, a.db, statements...)
	m := moment{position: statusOf(a.t, a.first).Position, when: time.Now()}
	for _, n := range []*localcluster.Node{a.archive, a.replica} {
		if n.PID() != 0 {
			eventually(a.t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, statusOf(c, n).Whole, m.position) })
		}
	}
	m.shown = shownBy(a.t, connect(a.t, a.replica.DSN("atlas")))
	return m
}

// pruneAll collects on every running node, once the floor has reached the head.
func (a archived) pruneAll() {
	head := statusOf(a.t, a.first).Position
	for _, n := range a.Nodes() {
		if n.PID() != 0 {
			eventually(a.t, func(c *assert.CollectT) { assert.GreaterOrEqual(c, statusOf(c, n).Floor, head) })
			collectFully(a.t, n)
		}
	}
	require.GreaterOrEqual(a.t, statusOf(a.t, a.first).Oldest, head)
}

func (m moment) time() string { return m.when.Format(time.RFC3339Nano) }

func (m moment) asOf() string {
	return allPlaces + " AS OF '" +
		m.when.UTC().Format("2006-01-02 15:04:05.999999") + "'"
}

func (a archived) seedAt(at string) (dir string, position reflog.Position) {
	dir = filepath.Join(a.t.TempDir(), "backup")
	seeded := asJSON[httpapi.Seeded](a.t, 0, "seed", "--node", a.archive.HTTP, "--at", at, dir)
	exits(a.t, 0, "verify", "--config", a.first.Config, "--data", dir)
	return dir, seeded.Position
}

func (a archived) refusesSeed(n *localcluster.Node, at, reason string) {
	a.t.Helper()
	dir := filepath.Join(a.t.TempDir(), "backup")
	assert.Contains(a.t, exits(a.t, 1, "seed", "--node", n.HTTP, "--at", at, dir), reason)
	assert.NoFileExists(a.t, filepath.Join(dir, "MANIFEST"))
}

// fridayAndSaturday does good work and then harm, which only the archive remembers.
func (a archived) fridayAndSaturday() (friday, saturday moment) {
	friday = a.after("CALL dolt_branch('draft')", "CALL dolt_tag('v1')",
		"INSERT INTO `atlas/draft`.places VALUES (9, 'place 9')")
	saturday = a.after("CALL dolt_branch('-D', 'draft')", "CALL dolt_reset('--hard', 'main~2')",
		"CALL dolt_branch('draft')", "CALL dolt_branch('new')", "CALL dolt_tag('-d', 'v1')")
	a.pruneAll()
	return friday, saturday
}

// requireRebuiltAs starts the first primary, which has been promoted, and then all other nodes from nothing.
func (a archived) requireRebuiltAs(friday, saturday moment) {
	t := a.t
	start(t, a.Cluster, a.first)
	for _, n := range a.Nodes(status.Primary)[1:] {
		require.NoError(t, n.Start())
		exits(t, 0, "voter", "add", "--node", a.first.HTTP, n.Name, n.Peer)
	}
	start(t, a.Cluster)
	for _, n := range a.Nodes() {
		assert.Equal(t, friday.shown, shownBy(t, connect(t, n.DSN("atlas"))), n.Name)
		awaitPlaces(t, "1,2,3", n)
		assert.NoError(t, readAtLeast(t, n, friday.position))
		assert.ErrorContains(t, readAtLeast(t, n, saturday.position), "lost in a promotion")
	}
}

func TestAClusterRestoredFromItsArchiveShowsWhatItsReplicasDid(t *testing.T) {
	a := upWithArchive(t, 3, "1h")
	friday, saturday := a.fridayAndSaturday()

	old := connect(t, a.archive.DSN("atlas"))
	assert.Equal(t, "1,2,3", valueOf(t, old, friday.asOf()))
	draft := valueOf(t, old, "SELECT old_hash FROM relaychain_log WHERE ref = 'refs/heads/draft' AND kind = 'delete'")
	assert.Equal(t, "1,2,3,9", valueOf(t, old, allPlaces+" AS OF '"+draft+"'"))
	refusesAll(t, a.db, "does not go back", friday.asOf())
	assert.Contains(t, exits(t, 0, "log", "--node", a.archive.HTTP, "--after", "0", "--rows", "--json"), "place 9")
	a.refusesSeed(a.first, friday.time(), "does not go back")
	a.refusesSeed(a.replica, fmt.Sprint(friday.position), "pruned")
	assert.Contains(t, exits(t, 1, "serve", "--backup", a.archive.Data, "--config", a.archive.Config), "a node is using it")
	a.refusesSeed(a.archive, "9999", "no position")
	a.refusesSeed(a.archive, "2099-01-01T00:00:00Z", "future")
	_, position := a.seedAt(saturday.time())
	assert.Equal(t, saturday.position, position)
	backup, position := a.seedAt(friday.time())
	require.Equal(t, friday.position, position)

	require.NoError(t, a.archive.Stop())
	assert.Contains(t, exits(t, 1, "promote", "--config", a.archive.Config), "is an archive")
	for _, n := range a.Nodes() {
		require.NoError(t, n.Wipe())
	}
	restore(t, a.first, backup)
	a.requireRebuiltAs(friday, saturday)
	a.refusesSeed(a.first, fmt.Sprint(saturday.position), "lost in a promotion")
	a.db = connect(t, a.first.DSN("atlas"))
	sunday := a.after("INSERT INTO places VALUES (4, 'place 4')")
	a.after("INSERT INTO places VALUES (5, 'place 5')")
	backup, _ = a.seedAt(fmt.Sprint(sunday.position))
	db, stop := serveBackup(t, backup)
	defer stop()
	assert.Equal(t, sunday.shown, shownBy(t, db))
}

func TestAnUndoTakesWhatThePrimariesLackFromAnArchive(t *testing.T) {
	a := upWithArchive(t, 3, "1h")
	good := a.after("CALL dolt_branch('draft')", "CALL relaychain_default_branch('main')",
		"INSERT INTO `atlas/draft`.places WITH RECURSIVE n (i) AS (SELECT 10 UNION ALL SELECT i + 1 FROM n "+
			"WHERE i < 900) SELECT i, CONCAT(SHA2(i, 512), SHA2(-i, 512)) FROM n")
	a.after("CALL dolt_branch('-D', 'draft')", "CALL dolt_reset('--hard', 'main~2')", "CALL dolt_branch('new')",
		"CALL relaychain_default_branch('new')")
	a.pruneAll()
	a.after("CALL dolt_branch('newer')")
	command := []string{"undo", "--node", a.replica.HTTP, "atlas", "--yes", "--to"}

	require.NoError(t, a.archive.Stop())
	assert.Contains(t, exits(t, 1, append(command, good.time())...), "relay-1")
	start(t, a.Cluster, a.archive)
	awaitHealthy(t, a.first)
	assert.Equal(t, good.position, asJSON[undo.Plan](t, 0, append(command, good.time())...).To)
	a.after()
	require.NoError(t, a.archive.Wipe())
	for _, n := range append(a.Nodes(status.Primary), a.replica) {
		db := connect(t, n.DSN("atlas"))
		assert.Equal(t, good.shown, shownBy(t, db), n.Name)
		assert.Equal(t, "894", valueOf(t, db, "SELECT COUNT(DISTINCT name) FROM `atlas/draft`.places"), n.Name)
		exits(t, 0, "verify", "--node", n.HTTP)
	}
}

func TestAnArchiveKeepsWhatCameBeforeAResync(t *testing.T) {
	a := upWithArchive(t, 1, "1s")
	before := a.after("INSERT INTO places VALUES (4, 'place 4')")
	a.after("CALL dolt_reset('--hard', 'main~3')")
	require.NoError(t, a.archive.Stop())
	missed := a.after("INSERT INTO places VALUES (5, 'place 5')")
	a.after("INSERT INTO places VALUES (6, 'place 6')")
	a.pruneAll()
	start(t, a.Cluster, a.archive)
	since := a.after("INSERT INTO places VALUES (7, 'place 7')")
	a.after("CALL dolt_reset('--hard', 'main~2')")
	a.pruneAll()

	old := connect(t, a.archive.DSN("atlas"))
	assert.Equal(t, "1,2,3,4", valueOf(t, old, before.asOf()))
	assert.Equal(t, "1,5,6,7", valueOf(t, old, since.asOf()))
	refusesAll(t, old, "a resync skipped", missed.asOf())
	assert.Contains(t, exits(t, 0, "log", "--node", a.archive.HTTP, "--after", "0"), "resync")
	eventually(t, func(c *assert.CollectT) {
		assert.Contains(c, runWith(t, "", "status", "--node", a.first.HTTP).stdout,
			fmt.Sprint("Archive relay-1 has the log after position 0; a resync skipped from ", missed.position-1))
	})
	a.refusesSeed(a.archive, missed.time(), "resync skipped")
	a.refusesSeed(a.archive, fmt.Sprint(missed.position), "resync skipped")
	assert.Contains(t, exits(t, 1, "undo", "--node", a.first.HTTP, "atlas", "--to", missed.time()), "unbroken after")
	for _, m := range []moment{before, since} {
		backup, _ := a.seedAt(m.time())
		db, stop := serveBackup(t, backup)
		assert.Equal(t, m.shown, shownBy(t, db))
		stop()
	}

	set := func(history config.Value) {
		require.NoError(t, a.archive.Set(config.Overrides{"history": history}))
	}
	require.NoError(t, a.archive.Stop())
	set("1h")
	start(t, a.Cluster, a.archive)
	a.pruneAll()
	assert.Equal(t, "1,2,3,4", valueOf(t, connect(t, a.archive.DSN("atlas")), before.asOf()))
	set("1ms")
	eventually(t, func(c *assert.CollectT) {
		exits(t, 0, "gc", "--node", a.archive.HTTP)
		assert.GreaterOrEqual(c, statusOf(c, a.archive).Oldest, since.position)
	})
	assert.ErrorContains(t, a.replica.Set(config.Overrides{"history": "1h"}), "only a relay")
}

func TestAnArchiveReachesBackAcrossAPromotion(t *testing.T) {
	a := upWithArchive(t, 1, "1h")
	good := a.after("CALL dolt_branch('draft')", "INSERT INTO `atlas/draft`.places VALUES (9, 'place 9')")
	last := a.after("CALL dolt_branch('-D', 'draft')", "CALL dolt_reset('--hard', 'main~2')")
	require.NoError(t, a.first.Stop())
	exits(t, 0, "promote", "--config", a.first.Config, "--yes", "--force")
	start(t, a.Cluster, a.first)
	a.db = connect(t, a.first.DSN("atlas"))
	first := a.after()
	a.after("CALL dolt_branch('new')")
	a.pruneAll()

	a.refusesSeed(a.archive, fmt.Sprint(last.position+1), "lost in a promotion")
	for at, m := range map[string]moment{good.time(): good, fmt.Sprint(last.position): last, fmt.Sprint(first.position): first} {
		backup, position := a.seedAt(at)
		assert.Equal(t, m.position, position)
		db, stop := serveBackup(t, backup)
		assert.Equal(t, m.shown, shownBy(t, db))
		stop()
	}
	awaitHealthy(t, a.first)
	exits(t, 0, "undo", "--node", a.first.HTTP, "atlas", "--by", "root", "--to", good.time(), "--yes")
	assert.Equal(t, good.shown, a.after().shown)
}
