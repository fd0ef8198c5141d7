package operations_test

import (
	"fmt"
	"math"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/cli/localcluster/localtest"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
	"github.com/relaychain/relaychain/internal/node/config"
)

func TestAnImportedPasswordEndsWithItsChangeOrItsUser(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(1, 0, 1))
	primary, replica := c.Node("primary-1"), c.Node("replica-1")
	file := filepath.Join(string(c.Dir()), "users.toml")
	require.Zero(t, runWith(t, userPassword, "user", "add", "--users", file, "tiles").code)
	eventually(t, func(c *assert.CollectT) { assert.NoError(c, connectAs(t, "tiles", replica, "").Ping()) })
	session, err := connectAs(t, "tiles", replica, "").Conn(t.Context())
	require.NoError(t, err)
	defer session.Close()
	exits(t, 0, "user", "import", "--node", primary.HTTP, file)
	exits(t, 0, "wait", "--node", primary.HTTP)
	_, err = session.ExecContext(t.Context(), "SELECT 1")
	require.NoError(t, err, "an import ends no session")

	for _, command := range []string{"passwd", "remove"} {
		require.Zero(t, runWith(t, "a new password", "user", command, "--node", primary.HTTP, "tiles").code)
		exits(t, 0, "wait", "--node", primary.HTTP)
		_, err = session.ExecContext(t.Context(), "SELECT 1")
		assert.Error(t, err, command)
		for _, n := range c.Nodes() {
			assert.ErrorContains(t, connectAs(t, "tiles", n, "").Ping(), "Access denied", command)
		}
	}
	govern(t, primary, "user add tiles", replica)
	assert.NoError(t, connectAs(t, "tiles", replica, "").Ping())
}

func TestAGrantWithoutEffectSaysSo(t *testing.T) {
	t.Parallel()
	primary := localtest.Up(t, config.Standard(1, 0, 0)).Node("primary-1")
	govern(t, primary, "user add editor --role read-write")
	user := func(args ...string) string {
		return exits(t, 0, append([]string{"user", args[0], "--node", primary.HTTP, "editor"}, args[1:]...)...)
	}
	assert.Regexp(t, `(?s)changes nothing.*still has read-write there, by the grant on "\*"`,
		user("grant", "atlas", "--role", "read-only"))
	assert.Contains(t, user("revoke", "atlas"), "still has read-write")
	assert.NotContains(t, user("grant", "atlas", "--role", "admin"), "still")
	assert.NotContains(t, user("revoke", "*"), "still")
	assert.Contains(t, user("grant", "ATLAS/bots/*", "--role", "read-write"), `admin there, by the grant on "atlas"`)
	assert.NotContains(t, user("grant", "at*", "--role", "read-only"), "still")
}

func TestAProtectedNameKeepsItsMeaning(t *testing.T) {
	t.Parallel()
	_, primary, _, root := governed(t)
	execAll(t, root, "CALL dolt_tag('release/2', 'release/1')", "CALL dolt_tag('draft')")
	refusesAll(t, root, "protected", "CALL dolt_branch('release/2')", "CALL dolt_checkout('-b', 'release/2')",
		"CALL dolt_branch('-c', 'main', 'release/2')", "CALL dolt_branch('-m', 'bots/0', 'release/2')")
	assert.Equal(t, "1", valueOf(t, root, "SELECT COUNT(*) FROM `atlas/release/2`.places"))
	execAll(t, root, "CALL dolt_branch('draft')")

	govern(t, primary, "user add editor --role read-write")
	editor := connectAs(t, "editor", primary, "atlas")
	execAll(t, editor, "CALL relaychain_default_branch('release/1')")
	refusesAll(t, editor, "only an admin", "CALL relaychain_default_branch('main')")
	execAll(t, root, "CALL relaychain_default_branch('main')")
}

func TestAScratchBranchCannotUseUpTheKeys(t *testing.T) {
	t.Parallel()
	c := localtest.Up(t, config.Standard(3, 0, 0))
	first := c.Node("primary-1")
	addPlaces(t, first, 1, 1)
	db := connect(t, first.DSN("atlas"))
	db.SetMaxOpenConns(1)
	insertOnEachVoter := func(table string) {
		for _, n := range c.Nodes() {
			execAll(t, connect(t, n.DSN("atlas")), "INSERT INTO "+table+" VALUES (NULL)")
		}
	}
	for table, column := range map[string]struct {
		kind    string
		largest uint64
	}{"narrow": {"INT", math.MaxInt32}, "wide": {"BIGINT UNSIGNED", math.MaxUint64}} {
		onScratch := func(value any) string {
			return fmt.Sprintf("INSERT INTO `atlas/scratch`.%s VALUES (%v)", table, value)
		}
		execAll(t, db, fmt.Sprintf("CREATE TABLE %s (id %s PRIMARY KEY AUTO_INCREMENT)", table, column.kind),
			"CALL dolt_branch('scratch')", "BEGIN", onScratch(column.largest), "ROLLBACK")
		insertOnEachVoter(table)
		execAll(t, db, onScratch(column.largest))
		refusesAll(t, db, "1467", onScratch("NULL"))
		execAll(t, db, "CALL dolt_branch('-D', 'scratch')")
		insertOnEachVoter(table)

		execAll(t, db, "CALL dolt_branch('scratch')", onScratch(column.largest-2), onScratch("NULL"),
			"CALL dolt_branch('-D', 'scratch')", "CALL relaychain_reset_auto_increment('"+table+"')")
		insertOnEachVoter(table)
		assert.Equal(t, "9", valueOf(t, db, "SELECT COUNT(*) FROM "+table+" WHERE id < 10000000"))
	}
}

func TestAPushToAHiddenBranchEndsAtOnce(t *testing.T) {
	t.Parallel()
	dolt := dolttest.NewDolt(t).With("DOLT_REMOTE_PASSWORD=" + userPassword)
	_, primary, _, root := governed(t)
	govern(t, primary, "user grant viewer atlas/release/* --role read-write")
	execAll(t, root, "CALL dolt_tag('release/2', 'release/1')")
	dolt.Run("clone", "--user", "viewer", "http://"+primary.HTTP+"/atlas", "viewer")
	for branch, reason := range map[string]string{
		"main": "lacks the role read-write", "absent": "lacks the role read-write", "release/2": "is protected",
	} {
		output, err := dolt.In("viewer").Try("push", "--user", "viewer", "origin", "release/1:refs/heads/"+branch)
		assert.Error(t, err)
		assert.Contains(t, output, reason)
	}
}
