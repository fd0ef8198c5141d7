package operations_test

import (
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// These are the runbook's tasks about users, rights and protected refs.

const userPassword = "s3cret"

// govern runs a command that changes users or protections, and waits until the change is on the nodes.
func govern(t *testing.T, via *localcluster.Node, command string, on ...*localcluster.Node) {
	t.Helper()
	r := runWith(t, userPassword, append(strings.Fields(command), "--node", via.HTTP, "--json")...)
	require.Zero(t, r.code, "%s: %s", command, r.stderr)
	var edited httpapi.Edited
	require.NoError(t, json.Unmarshal([]byte(r.stdout), &edited))
	for _, n := range on {
		eventually(t, func(c *assert.CollectT) {
			self, err := n.Client.Node(t.Context())
			require.NoError(c, err)
			assert.GreaterOrEqual(c, self.Position, edited.Position)
		})
	}
}

func connectAs(t *testing.T, user string, n *localcluster.Node, database string) *sql.DB {
	db := connect(t, fmt.Sprintf("%s:%s@tcp(%s)/%s?tls=skip-verify", user, userPassword, n.SQL, database))
	db.SetMaxOpenConns(1)
	return db
}

func clientAs(t *testing.T, user string, n *localcluster.Node) *httpapi.Client {
	client, err := httpapi.NewClient(n.HTTP, httpapi.Login{User: user, Password: userPassword})
	require.NoError(t, err)
	t.Cleanup(client.Close)
	return client
}

func refusesAll(t *testing.T, db *sql.DB, reason string, statements ...string) {
	t.Helper()
	for _, statement := range statements {
		_, err := db.ExecContext(t.Context(), statement)
		if assert.Error(t, err, statement) {
			assert.Regexp(t, reason, err.Error(), statement)
		}
	}
}

func valueOf(t *testing.T, db *sql.DB, query string) string {
	t.Helper()
	var value sql.NullString
	require.NoError(t, db.QueryRowContext(t.Context(), query).Scan(&value), query)
	return value.String
}

func httpStatus(err error) int {
	if refusal, is := errors.AsType[*httpapi.Error](err); is {
		return refusal.Status
	}
	return 0
}

func TestARemovedUserIsShutOutOfEveryNode(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 1, 2)
	topology.Nodes[len(topology.Nodes)-1].Settings = config.Overrides{"keep": `[]`}
	c := localtest.Up(t, topology)
	first, replica := c.Node("primary-1"), c.Node("replica-2")
	addPlaces(t, first, 1, 1)
	govern(t, replica, "user add tiles --role read-write", c.Nodes()...)

	var sessions []*sql.Tx
	for _, n := range c.Nodes() {
		tx, err := connectAs(t, "tiles", n, "atlas").Begin()
		require.NoError(t, err, n.Name)
		_, err = tx.Exec("SELECT name FROM places WHERE id = 1")
		require.NoError(t, err, n.Name)
		sessions = append(sessions, tx)
	}
	_, err := sessions[0].Exec("INSERT INTO places VALUES (2, 'place 2')")
	require.NoError(t, err)
	followed := make(chan error, 1)
	reading := make(chan struct{}, 100)
	go func() {
		followed <- clientAs(t, "tiles", replica).Follow(t.Context(), httpapi.LogQuery{Database: "atlas"},
			func(httpapi.Event) error { reading <- struct{}{}; return nil }, func(error) {})
	}()
	<-reading

	govern(t, first, "user remove tiles", c.Nodes()...)
	assert.ErrorContains(t, sessions[0].Commit(), "Access denied")
	for _, tx := range sessions[1:] {
		_, err := tx.Exec("SELECT name FROM places WHERE id = 1")
		assert.ErrorContains(t, err, "Access denied")
	}
	assert.Equal(t, http.StatusUnauthorized, httpStatus(<-followed))
	assert.ErrorContains(t, connectAs(t, "tiles", replica, "").Ping(), "Access denied")
	awaitPlaces(t, "1", c.Nodes()...)
}

func TestUsersAndProtectionsSurviveASnapshotARestoreAndAPromotion(t *testing.T) {
	t.Parallel()
	topology := config.Standard(1, 1, 1)
	topology.Settings = config.Overrides{"min_history": "100ms", "hold": "1s"}
	c := localtest.Up(t, topology)
	first, relay, replica := c.Node("primary-1"), c.Node("relay-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 1)
	govern(t, first, "user add kept --role read-write")
	govern(t, first, "user add gone --role read-write", replica)
	govern(t, first, "protect atlas/v*")
	execAll(t, connect(t, first.DSN("atlas")), "CALL dolt_tag('v1')")
	require.NoError(t, replica.Stop())
	govern(t, first, "user remove gone", relay)
	holds := func(n *localcluster.Node) {
		t.Helper()
		awaitPlaces(t, "1", n)
		assert.Equal(t, "1", valueOf(t, connectAs(t, "kept", n, "atlas"), "SELECT COUNT(*) FROM places"), n.Name)
		assert.ErrorContains(t, connectAs(t, "gone", n, "").Ping(), "Access denied", n.Name)
		assert.Equal(t, []string{"atlas/v*"}, asJSON[[]string](t, 0, "protect", "--node", n.HTTP), n.Name)
	}

	head, err := relay.Client.Node(t.Context())
	require.NoError(t, err)
	for _, n := range []*localcluster.Node{first, relay} {
		eventually(t, func(c *assert.CollectT) {
			_, gcErr := n.Client.Collect(t.Context(), httpapi.CollectRequest{Full: true})
			self, err := n.Client.Node(t.Context())
			require.NoError(c, errors.Join(gcErr, err))
			assert.Equal(c, head.Position, self.Oldest)
		})
	}
	start(t, c, replica)
	holds(replica)

	backup := filepath.Join(t.TempDir(), "backup")
	exits(t, 0, "seed", "--node", relay.HTTP, backup)
	require.NoError(t, first.Wipe())
	require.NoError(t, relay.Stop())
	exits(t, 0, "promote", "--config", relay.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, relay)
	holds(relay)
	refusesAll(t, connectAs(t, "kept", relay, "atlas"), "protected", "CALL dolt_tag('-d', 'v1')")

	require.NoError(t, relay.Wipe())
	require.NoError(t, replica.Wipe())
	require.NoError(t, os.CopyFS(first.Data, os.DirFS(backup)))
	exits(t, 0, "promote", "--config", first.Config, "--yes", "--all-named")
	start(t, c, first)
	holds(first)
}

// governed has two databases. The user bot reads atlas and writes its bots/*, and viewer reads only atlas/release/*.
func governed(t *testing.T) (c *localcluster.Cluster, primary, replica *localcluster.Node, root *sql.DB) {
	topology := config.Standard(1, 0, 1)
	topology.Nodes[1].Settings = config.Overrides{"keep": `[]`}
	c = localtest.Up(t, topology)
	primary, replica = c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, primary, 1, 1)
	root = connect(t, primary.DSN("atlas"))
	execAll(t, root, "CALL dolt_branch('release/1')", "INSERT INTO places VALUES (2, 'place 2')",
		"CALL dolt_branch('bots/0')", "CREATE DATABASE payroll",
		"CREATE TABLE payroll.pay (id INT PRIMARY KEY, amount INT)", "INSERT INTO payroll.pay VALUES (1, 9)")
	for _, command := range []string{
		"user add bot", "user grant bot atlas --role read-only", "user grant bot atlas/bots/* --role read-write",
		"user add viewer", "user grant viewer atlas/release/* --role read-only", "protect atlas/release/*",
	} {
		govern(t, primary, command, replica)
	}
	return c, primary, replica, root
}

func TestABotWritesOnlyItsBranchesAndNobodyLosesARelease(t *testing.T) {
	t.Parallel()
	_, primary, replica, root := governed(t)
	bot := connectAs(t, "bot", primary, "atlas")
	execAll(t, bot, "CALL dolt_branch('bots/1')", "INSERT INTO `atlas/bots/1`.places VALUES (3, 'place 3')",
		"CALL dolt_branch('-f', 'bots/1', 'main~1')", "CALL dolt_branch('-D', 'bots/1')")
	refusesAll(t, bot, "1227", "INSERT INTO places VALUES (3, 'x')", "CREATE TABLE t (a INT PRIMARY KEY)",
		"CALL dolt_branch('mine')", "CALL dolt_branch('-m', 'bots/0', 'mine')", "CALL dolt_tag('v2')",
		"CALL dolt_commit('--allow-empty', '-m', 'x')", "CALL dolt_reset('--hard', 'HEAD~1')",
		"CALL dolt_revert('HEAD')", "CALL relaychain_default_branch('bots/0')", "CREATE DATABASE other",
		"CREATE DATABASE payroll", "DROP DATABASE atlas")
	assert.Equal(t, "bot,bot,bot,bot",
		valueOf(t, root, "SELECT GROUP_CONCAT(user) FROM relaychain_log WHERE ref = 'refs/heads/bots/1'"))
	assert.Contains(t, exits(t, 0, "log", "--node", primary.HTTP, "--ref", "bots/1"), "by bot")
	assert.Contains(t, exits(t, 1, "protect", "--undo", "atlas/release/*", "--node", primary.HTTP, "--user", "bot",
		"--password", userPassword), "needs the role")

	release := connect(t, primary.DSN("atlas%2Frelease%2F1"))
	execAll(t, release, "CALL dolt_merge('main')", "CALL dolt_branch('release/2')")
	refusesAll(t, release, "protected", "CALL dolt_reset('--hard', 'HEAD~1')", "CALL dolt_commit('--amend', '-m', 'x')")
	refusesAll(t, root, "protected", "CALL dolt_branch('-D', 'release/1')",
		"CALL dolt_branch('-m', 'release/1', 'old')", "CALL dolt_branch('-f', 'release/1', 'main~1')",
		"DROP DATABASE atlas")
	govern(t, replica, "protect --undo atlas/release/*")
	execAll(t, root, "CALL dolt_branch('-D', 'release/1')")
}

func TestALimitedUserReadsNothingElse(t *testing.T) {
	t.Parallel()
	_, primary, replica, root := governed(t)
	hidden := valueOf(t, root, "SELECT hashof('main')")
	foreign := valueOf(t, connect(t, primary.DSN("payroll")), "SELECT hashof('main')")
	shown := valueOf(t, root, "SELECT hashof('release/1~1')")
	for _, n := range []*localcluster.Node{primary, replica} {
		// What an admin has read is in the node's caches.
		admin := connect(t, n.DSN("atlas"))
		execAll(t, admin, "SELECT * FROM places AS OF '"+hidden+"' WHERE id = 2",
			"SELECT * FROM payroll.pay WHERE id = 1")
		assert.Equal(t, "atlas,information_schema,payroll",
			valueOf(t, admin, "SELECT GROUP_CONCAT(schema_name ORDER BY schema_name) FROM information_schema.schemata"))

		viewer := connectAs(t, "viewer", n, "atlas%2Frelease%2F1")
		assert.Equal(t, "place 1", valueOf(t, viewer, "SELECT name FROM places WHERE id = 1"))
		assert.Equal(t, "0", valueOf(t, viewer, "SELECT COUNT(*) FROM places AS OF '"+shown+"'"))
		assert.Equal(t, "places", valueOf(t, viewer, "SELECT GROUP_CONCAT(to_table_name) FROM dolt_schema_diff('"+shown+"~', 'HEAD')"))
		assert.Equal(t, "release/1", valueOf(t, viewer, "SELECT GROUP_CONCAT(name) FROM dolt_branches"))
		assert.Equal(t, "refs/heads/release/1", valueOf(t, viewer, "SELECT GROUP_CONCAT(ref) FROM relaychain_log"))
		assert.Equal(t, "places", valueOf(t, viewer, "SELECT GROUP_CONCAT(table_name) FROM information_schema.tables "+
			"WHERE table_schema <> 'information_schema'"))
		assert.Equal(t, "0",
			valueOf(t, viewer, "SELECT COUNT(*) FROM information_schema.schemata WHERE schema_name = 'payroll'"))
		refusesAll(t, viewer, "not found|denied",
			"SELECT * FROM payroll.pay WHERE id = 1", "SELECT * FROM PAYROLL.pay", "SHOW TABLES FROM payroll",
			"USE payroll", "SELECT * FROM `payroll/"+foreign+"`.pay", "SELECT * FROM `atlas/"+foreign+"`.pay",
			"SELECT * FROM atlas.places WHERE id = 2", "SELECT * FROM `atlas/main`.places WHERE id = 2",
			"SELECT * FROM places AS OF 'main' WHERE id = 2", "SELECT * FROM places AS OF '"+hidden+"' WHERE id = 2",
			"SELECT * FROM `atlas/"+hidden+"`.places", "SELECT hashof('refs/heads/main')", "CALL dolt_checkout('main')",
			"SELECT * FROM dolt_diff('HEAD', 'main', 'places')",
			"SELECT * FROM dolt_diff('HEAD', '"+hidden+"', 'places')",
			"SELECT * FROM dolt_schema_diff('HEAD', 'main')", "SELECT * FROM dolt_schema_diff('"+hidden+"..HEAD', 'places')",
			"SELECT * FROM dolt_log('main')", "SELECT dolt_merge_base('HEAD', 'main')",
			"SELECT * FROM dolt_commit_diff_places WHERE from_commit = '"+shown+"' AND to_commit = '"+hidden+"'")

		login := []string{"--node", n.HTTP, "--user", "viewer", "--password", userPassword}
		feed := exits(t, 0, append([]string{"log", "--rows"}, login...)...)
		assert.Contains(t, feed, "release/1")
		assert.NotRegexp(t, "main|payroll|bots|place 2", feed)
		assert.Contains(t, exits(t, 1, append([]string{"status"}, login...)...), "needs the role monitor")
		state, err := httpapi.Get[httpapi.RefState](t.Context(), clientAs(t, "viewer", n),
			"/v1/ref?database=payroll&ref=main")
		require.NoError(t, err)
		assert.False(t, state.DatabaseExists)
		assert.NotRegexp(t, `\$2a\$|/cluster`, exits(t, 0, "log", "--node", n.HTTP, "--rows", "--json")+
			exits(t, 0, "user", "list", "--node", n.HTTP, "--json"))
	}

	bot := connectAs(t, "bot", replica, "atlas")
	execAll(t, bot, "BEGIN", "SELECT * FROM places")
	govern(t, primary, "user revoke bot atlas", replica)
	refusesAll(t, bot, "denied", "SELECT * FROM places", "SELECT * FROM places")
}

func TestDoltClientsMeetTheSameRights(t *testing.T) {
	t.Parallel()
	dolt := dolttest.NewDolt(t).With("DOLT_REMOTE_PASSWORD=" + userPassword)
	_, primary, replica, root := governed(t)
	refused := func(d dolttest.Dolt, reason string, args ...string) {
		t.Helper()
		output, err := d.Try(args...)
		assert.Error(t, err, args)
		assert.Contains(t, output, reason, args)
	}
	refused(dolt, "may not read", "clone", "--user", "bot", "http://"+replica.HTTP+"/payroll")
	dolt.Run("clone", "--user", "bot", "http://"+primary.HTTP+"/atlas", "bot")
	dolt.Run("clone", "--user", "viewer", "http://"+replica.HTTP+"/atlas", "viewer")
	bot, viewer := dolt.In("bot"), dolt.In("viewer")
	assert.NotRegexp(t, "main|bots", viewer.Run("branch", "-a"))

	execAll(t, root, "INSERT INTO `atlas/release/1`.places VALUES (5, 'place 5')",
		"INSERT INTO places VALUES (6, 'place 6')")
	eventually(t, func(c *assert.CollectT) {
		_, err := viewer.Try("pull", "--user", "viewer")
		assert.NoError(c, err)
		assert.Contains(c, viewer.Query("SELECT GROUP_CONCAT(id SEPARATOR '+') FROM places"), "1+5")
	})
	bot.Run("pull", "--user", "bot")
	bot.Run("sql", "-q", "INSERT INTO places VALUES (7, 'place 7'); CALL dolt_commit('-am', 'seven')")
	bot.Run("push", "--user", "bot", "origin", "main:bots/7")
	refused(bot, "lacks the role read-write", "push", "--user", "bot", "origin", "main")
	assert.Equal(t, "bot", valueOf(t, root, "SELECT user FROM relaychain_log WHERE ref = 'refs/heads/bots/7'"))
	bot.Run("branch", "earlier", "main~1")
	bot.Run("push", "--user", "bot", "origin", "main:bots/8") // the node has all that these two pushes need
	bot.Run("push", "--user", "bot", "--force", "origin", "earlier:bots/8")
	govern(t, primary, "user grant bot atlas --role read-write")
	refused(bot, "is protected", "push", "--user", "bot", "--force", "origin", "main:release/1")
	refused(bot, "is protected", "push", "--user", "bot", "origin", ":release/1")
	bot.Run("push", "--user", "bot", "origin", "main")

	// A backup replaces all refs with those of the clone, which has no release branch of its own.
	refused(bot, "is protected", "backup", "sync-url", "http://"+primary.HTTP+"/atlas")
}

func TestAMirrorCannotDeleteAProtectedRef(t *testing.T) {
	t.Parallel()
	source := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	copied := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, source, 1, 1)
	editor, reader := connect(t, source.DSN("atlas")), connect(t, copied.DSN("atlas"))
	execAll(t, editor, "CALL dolt_branch('release/1')")
	govern(t, copied, "protect atlas/release/*")
	exits(t, 0, "mirror", "--node", copied.HTTP, "--follow", "http://"+source.HTTP+"/atlas", "atlas")
	awaitPlaces(t, "1", copied)
	execAll(t, editor, "CALL dolt_branch('-D', 'release/1')")
	awaitFinding(t, copied, "mirror", "is protected")
	assert.Equal(t, "(mirror)",
		valueOf(t, reader, "SELECT GROUP_CONCAT(user) FROM relaychain_log WHERE ref = 'refs/heads/release/1'"))

	before := valueOf(t, reader, "SELECT relaychain_position()")
	govern(t, copied, "protect --undo atlas/release/*")
	eventually(t, func(c *assert.CollectT) {
		assert.Equal(c, "main", valueOf(t, reader, "SELECT GROUP_CONCAT(name) FROM dolt_branches"))
	})
	assert.Contains(t, exits(t, 2, "undo", "--node", copied.HTTP, "atlas", "--to", before), "is a mirror")
}

func TestMovingUsersFromFilesIntoTheCluster(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 1, 1))
	first, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, first, 1, 1)
	shared, oldCopy := filepath.Join(string(c.Dir()), "users.toml"), filepath.Join(t.TempDir(), "users.toml")
	require.Zero(t, runWith(t, userPassword, "user", "add", "--users", shared, "tiles").code)
	text, err := os.ReadFile(shared)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(oldCopy, text, 0o600))
	require.NoError(t, replica.Stop())
	require.NoError(t, replica.Edit(func(n *config.Node) error { n.Users = oldCopy; return nil }))
	start(t, c, replica)

	assert.Equal(t, []string{"tiles"}, asJSON[[]string](t, 0, "user", "import", "--node", replica.HTTP, shared))
	exits(t, 0, "user", "remove", "--users", shared, "tiles")
	eventually(t, func(c *assert.CollectT) {
		s, err := first.Client.Status(t.Context())
		require.NoError(c, err)
		require.Len(c, s.Findings, 1)
		assert.Equal(c, httpapi.OwnAccounts, s.Findings[0].Kind)
		assert.Regexp(c, "^replica-1 has accounts .*: tiles$", s.Findings[0].Detail)
		assert.True(c, s.Healthy)
	})
	awaitPlaces(t, "1", c.Nodes()...)
	assert.Equal(t, "1", valueOf(t, connectAs(t, "tiles", first, "atlas"), "SELECT COUNT(*) FROM places"))

	govern(t, first, "user remove tiles", replica)
	assert.ErrorContains(t, connectAs(t, "tiles", first, "").Ping(), "Access denied")
	assert.ErrorContains(t, connectAs(t, "tiles", replica, "").Ping(), "Access denied", "the old copy does not count")
	exits(t, 0, "user", "remove", "--users", oldCopy, "tiles")
	eventually(t, func(c *assert.CollectT) {
		s, err := first.Client.Status(t.Context())
		require.NoError(c, err)
		assert.Empty(c, s.Findings)
	})
}

func TestAUserWhoMayReadNoDataTakesNoNamedLock(t *testing.T) {
	t.Parallel()
	_, primary, _, _ := governed(t)
	for user, role := range map[string]string{"prometheus": " --role monitor", "newcomer": ""} {
		govern(t, primary, "user add "+user+role)
		refusesAll(t, connectAs(t, user, primary, ""), "1227", "SELECT GET_LOCK('migration', 0)")
	}
	assert.Equal(t, "1", valueOf(t, connectAs(t, "viewer", primary, ""), "SELECT GET_LOCK('migration', 0)"))
}
