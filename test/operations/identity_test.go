package operations_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/node/config"
	"github.com/relaychain/relaychain/internal/node/httpapi"
)

// Accounts and databases are known by their identities, and not by their names.

// editOwnUsers runs a user command on a node's own file.
func editOwnUsers(t *testing.T, n *localcluster.Node, password string, args ...string) {
	t.Helper()
	cfg, err := config.Load(n.Config)
	require.NoError(t, err)
	r := runWith(t, password, append(append([]string{"user"}, args...), "--users", cfg.Users)...)
	require.Zero(t, r.code, r.stderr)
}

func TestANamesakeNeitherSeesNorEndsAnAccountsConnections(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	editOwnUsers(t, primary, "emergency", "add", "ops", "--role", "admin")
	govern(t, primary, "user add ops --role read-only")
	admin := connect(t, "ops:emergency@tcp("+primary.SQL+")/atlas?tls=skip-verify")
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, admin.Ping()) })
	id, namesake := valueOf(t, admin, "SELECT CONNECTION_ID()"), connectAs(t, "ops", primary, "atlas")

	assert.Len(t, rowsAsText(t, namesake, "SHOW PROCESSLIST"), 1)
	refusesAll(t, namesake, "1227", "KILL "+id, "KILL QUERY "+id)
}

func TestTheReadLockOfASessionThatIsShutOutHoldsNobodyUp(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add dumper --role read-only")
	execAll(t, connectAs(t, "dumper", primary, "atlas"), "FLUSH TABLES WITH READ LOCK")
	govern(t, primary, "user passwd dumper")
	addPlaces(t, primary, 2, 2)
	dump := connectAs(t, "dumper", primary, "atlas")
	execAll(t, dump, "START TRANSACTION WITH CONSISTENT SNAPSHOT")
	assert.Equal(t, "1,2", valueOf(t, dump, allPlaces))
}

func TestAStaleNodeObeysNoAdminOfTheCluster(t *testing.T) {
	t.Parallel()
	topology := config.Standard(3, 0, 1)
	topology.Settings = config.Overrides{"max_staleness": "3s"}
	c := localtest.Up(t, topology)
	voter, replica := c.Node("primary-1"), c.Node("replica-1")
	addPlaces(t, voter, 1, 1)
	govern(t, voter, "user add boss --role admin", replica)
	require.NoError(t, c.Node("primary-2").Stop())
	require.NoError(t, c.Node("primary-3").Stop())

	for _, n := range []*localcluster.Node{replica, voter} {
		boss, root := connectAs(t, "boss", n, ""), connect(t, n.DSN(""))
		eventually(t, func(c *assert.CollectT) {
			_, err := boss.Exec("SET GLOBAL max_execution_time = 0")
			assert.ErrorContains(c, err, "which users were removed")
		})
		refusesAll(t, boss, "which users were removed", "KILL "+valueOf(t, root, "SELECT CONNECTION_ID()"))
		_, err := clientAs(t, "boss", n).Seed(t.Context(), t.TempDir())
		assert.Equal(t, http.StatusServiceUnavailable, httpStatus(err), err)
	}
	for _, route := range []string{"/v1/export", "/v1/gc", "/v1/verify"} {
		_, err := httpapi.Operate[struct{}](t.Context(), clientAs(t, "boss", replica), route, struct{}{}, nil)
		assert.Equal(t, http.StatusServiceUnavailable, httpStatus(err), route)
	}
	exits(t, 2, "seed", "--node", replica.HTTP, t.TempDir()) // the node knows its own accounts
}

func TestAGrantCoversNoDatabaseThatWasDroppedBeforeIt(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	root := connect(t, primary.DSN(""))
	var hashes []string
	for customer := range 3 {
		execAll(t, root, "DROP DATABASE IF EXISTS trial", "CREATE DATABASE trial",
			fmt.Sprintf("CREATE TABLE trial.t AS SELECT %d AS id", customer))
		hashes = append(hashes, valueOf(t, root, "SELECT hash FROM trial.dolt_branches"))
		govern(t, primary, fmt.Sprint("user add customer", customer))
		govern(t, primary, fmt.Sprintf("user grant customer%d trial --role read-only", customer))
	}
	for customer := range hashes {
		name := fmt.Sprint("customer", customer)
		db := connectAs(t, name, primary, "trial")
		log := fmt.Sprint(rowsAsText(t, db, "SELECT * FROM relaychain_log"))
		var feed string
		for page := (httpapi.LogPage{Position: 1}); page.Next < page.Position; {
			var err error
			page, err = clientAs(t, name, primary).Log(t.Context(), httpapi.LogQuery{After: page.Next, Limit: 1})
			require.NoError(t, err)
			feed += fmt.Sprint(page.Events)
		}
		for life, hash := range hashes {
			_, err := db.Exec("SELECT * FROM `trial/" + hash + "`.t")
			seen := []bool{err == nil, strings.Contains(log, hash), strings.Contains(feed, hash)}
			assert.Equal(t, slices.Repeat([]bool{life >= customer}, 3), seen, "%s, database %d", name, life)
		}
	}
}

func TestATokenEndsWithAPasswordThatChangesWhileThePrimariesAreStopped(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(5, 0, 0))
	first, staying := c.Nodes()[0], c.Nodes()[1:]
	editOwnUsers(t, first, userPassword, "add", "ops", "--role", "admin") // the primaries share one file
	for _, n := range c.Nodes() {
		eventually(t, func(c *assert.CollectT) { assert.NoError(c, connectAs(t, "ops", n, "").Ping()) })
	}
	token := tokenOf(t, first, "--user", "ops", "--password", userPassword)
	require.NoError(t, first.Stop())
	for _, n := range staying {
		assert.EventuallyWithT(t, func(c *assert.CollectT) {
			assert.FileExists(c, filepath.Join(n.Data, "TOKEN-MAKERS"))
		}, patience/4, 50*time.Millisecond)
	}
	for _, n := range staying {
		require.NoError(t, n.Stop())
		cfg, err := config.Load(n.Config)
		require.NoError(t, err)
		text, err := os.ReadFile(cfg.Users)
		own := filepath.Join(t.TempDir(), "users.toml")
		require.NoError(t, errors.Join(err, os.WriteFile(own, text, 0o600),
			n.Edit(func(n *config.Node) error { n.Users = own; return nil })))
		editOwnUsers(t, n, "another", "passwd", "ops")
		start(t, c, n)
	}
	eventually(t, func(c *assert.CollectT) {
		listed := runWith(t, "", "token", "--list", "--node", staying[0].HTTP)
		assert.Zero(c, listed.code)
		assert.NotContains(c, listed.stdout, token.ID)
	})
	assert.Contains(t, tryJoin(t, 1, token.Token), "has ended")
}

func TestATokenEndsWithAPasswordThatChangesBeforeAFollowerIsPromoted(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 1, 0))
	primary, heir := c.Node("primary-1"), c.Node("relay-1")
	tokens := map[string]string{}
	for _, maker := range []string{"changed", "unchanged"} {
		editOwnUsers(t, primary, userPassword, "add", maker, "--role", "admin") // the nodes share one file
		eventually(t, func(c *assert.CollectT) { assert.NoError(c, connectAs(t, maker, primary, "").Ping()) })
		tokens[maker] = tokenOf(t, primary, "--user", maker, "--password", userPassword).Token
	}
	exits(t, 0, "wait", "--node", primary.HTTP, "--whole")
	primary.Kill()
	require.NoError(t, heir.Stop())
	editOwnUsers(t, heir, "another", "passwd", "changed")
	exits(t, 0, "promote", "--config", heir.Config, "--dir", string(c.Dir()), "--yes", "--all-named")
	start(t, c, heir)
	eventually(t, func(c *assert.CollectT) { assert.FileExists(c, filepath.Join(heir.Data, "TOKEN-MAKERS")) })
	assert.Contains(t, tryJoin(t, 1, tokens["changed"], "--primary", heir.HTTP), "has ended")
	tryJoin(t, 0, tokens["unchanged"], "--primary", heir.HTTP)

	exits(t, 0, "voter", "add", "--node", heir.HTTP, primary.Name, primary.Peer)
	assert.Contains(t, tryJoin(t, 1, tokens["changed"], "--primary", heir.HTTP), "has ended", "the lost primary's name revives it")
}

func TestAServedBackupLetsItsUsersInAndFollowsTheUsersFile(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	addPlaces(t, primary, 1, 1)
	govern(t, primary, "user add reader --role read-only")
	editOwnUsers(t, primary, userPassword, "add", "auditor", "--role", "read-only")
	backup := backUp(t, primary)
	address, err := localcluster.FreePorts()
	require.NoError(t, err)
	logIn := func(user string) error {
		return connect(t, fmt.Sprintf("%s:%s@tcp(%s)/atlas?tls=preferred", user, userPassword, address.SQL())).Ping()
	}

	_, stop := serveBackupAt(t, address, backup)
	assert.NoError(t, logIn("reader"))
	stop()
	_, stop = serveBackupAt(t, address, backup, "--config", primary.Config)
	defer stop()
	require.NoError(t, logIn("auditor"))
	editOwnUsers(t, primary, "", "remove", "auditor")
	eventually(t, func(c *assert.CollectT) { assert.ErrorContains(c, logIn("auditor"), "1045") })
}

// separateUsers restarts a node with a copy of the users file.
func separateUsers(t *testing.T, c *localcluster.Cluster, n *localcluster.Node) {
	cfg, err := config.Load(n.Config)
	require.NoError(t, err)
	text, err := os.ReadFile(cfg.Users)
	own := filepath.Join(t.TempDir(), "users.toml")
	require.NoError(t, errors.Join(err, os.WriteFile(own, text, 0o600), n.Stop(),
		n.Edit(func(n *config.Node) error { n.Users = own; return nil })))
	start(t, c, n)
}

func TestAVoterOfARemovedPrimarysNameRevivesNoToken(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	staying, removed := c.Node("primary-1"), c.Node("primary-3")
	separateUsers(t, c, removed)
	addOps := func(n *localcluster.Node) {
		editOwnUsers(t, n, userPassword, "add", "ops", "--role", "admin") // with a salt of its own
		eventually(t, func(c *assert.CollectT) { assert.NoError(c, connectAs(t, "ops", n, "").Ping()) })
	}
	addOps(removed)
	token := tokenOf(t, removed, "--user", "ops", "--password", userPassword)
	makeLead(t, staying)
	exits(t, 0, "voter", "remove", "--node", staying.HTTP, removed.Name)
	require.NoError(t, removed.Stop())
	eventually(t, func(c *assert.CollectT) {
		joined := runWith(t, "", "join", "--no-serve", "--dir", t.TempDir(), token.Token, "--primary", staying.HTTP)
		assert.Contains(c, joined.stderr, "or with the restore of a backup", "the log still has the token")
	})

	addOps(staying)
	exits(t, 0, "voter", "add", "--node", staying.HTTP, removed.Name, removed.Peer)
	assert.Contains(t, tryJoin(t, 1, token.Token, "--primary", staying.HTTP), "has ended")
}

func TestARemovedVoterEndsNoTokenOfTheOneThatStays(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(2, 0, 0))
	staying, removed := c.Node("primary-1"), c.Node("primary-2")
	separateUsers(t, c, removed)
	editOwnUsers(t, staying, userPassword, "add", "ops", "--role", "admin")
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, connectAs(t, "ops", staying, "").Ping()) })
	token := tokenOf(t, staying, "--user", "ops", "--password", userPassword)
	exits(t, 0, "voter", "remove", "--node", staying.HTTP, removed.Name)
	time.Sleep(2 * time.Second) // several of its looks for orphaned tokens
	tryJoin(t, 0, token.Token, "--primary", staying.HTTP)
}
