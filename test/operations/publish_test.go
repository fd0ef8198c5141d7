package operations_test

import (
	"database/sql"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/relaychain/relaychain/internal/base/knownbug"
	"github.com/relaychain/relaychain/internal/cli/localcluster"
	"github.com/relaychain/relaychain/internal/dolt/dolttest"
)

// published gives the user partner a protected branch, on which the user publisher has twice published one table of main.
// Each secret of main has that word in it.
func published(t *testing.T) (primary, replica *localcluster.Node, root *sql.DB) {
	_, primary, replica, root = governed(t)
	for _, command := range []string{
		"user add publisher", "user grant publisher atlas/main --role read-only",
		"user grant publisher atlas/out --role read-write", "protect atlas/out", "user add partner",
	} {
		govern(t, primary, command)
	}
	const publish = "CALL relaychain_publish('main', 'out', '--tables=places')"
	publisher := connectAs(t, "publisher", primary, "atlas")
	execAll(t, root, "CREATE TABLE secrets (id INT PRIMARY KEY)", "INSERT INTO secrets VALUES (1), (2), (3)",
		"ALTER TABLE places ADD FOREIGN KEY (id) REFERENCES secrets (id)", "CREATE VIEW v AS SELECT id FROM secrets")
	execAll(t, publisher, publish)
	execAll(t, root, "INSERT INTO places VALUES (3, 'secret')", "UPDATE places SET name = 'place 3' WHERE id = 3")
	execAll(t, publisher, publish)
	govern(t, primary, "user grant partner atlas/out --role read-only", replica)
	return primary, replica, root
}

func TestAPartnerReachesOnlyPublications(t *testing.T) {
	t.Parallel()
	primary, replica, root := published(t)
	source := valueOf(t, root, "SELECT hashof('main')")
	for _, n := range []*localcluster.Node{primary, replica} {
		partner := connectAs(t, "partner", n, "atlas%2Fout")
		assert.Equal(t, "place 1,place 2,place 3",
			valueOf(t, partner, "SELECT GROUP_CONCAT(DISTINCT name ORDER BY name) FROM dolt_history_places"))
		assert.Regexp(t, `^(Publication\n\nSource stamp: \w{32},?){2}$`,
			valueOf(t, partner, "SELECT GROUP_CONCAT(message) FROM dolt_log('--all')"))
		refusesAll(t, partner, "not found|denied", "SELECT * FROM secrets", "SELECT * FROM v",
			"SELECT * FROM secrets AS OF 'HEAD~1'", "SELECT * FROM places AS OF 'HEAD~2'",
			"SELECT * FROM places AS OF 'HEAD^2'", "SELECT * FROM places AS OF '"+source+"'",
			"SELECT * FROM `atlas/"+source+"~1`.places", "SELECT * FROM dolt_diff('HEAD', 'main', 'places')")
		feed := exits(t, 0, "log", "--rows", "--node", n.HTTP, "--user", "partner", "--password", userPassword)
		assert.Contains(t, feed, "place 3")
		assert.NotRegexp(t, "secret|main|"+source, feed)
	}

	t.Run("in a clone", func(t *testing.T) {
		dolt := dolttest.NewDolt(t).With("DOLT_REMOTE_PASSWORD=" + userPassword)
		dolt.Run("clone", "--user", "partner", "http://"+replica.HTTP+"/atlas")
		dolt = dolt.In("atlas")
		assert.Contains(t, dolt.Run("fsck"), "No problems found")
		assert.Equal(t, "3", dolt.Query("SELECT COUNT(*) FROM places"))
		assert.Equal(t, "2", dolt.Query("SELECT COUNT(*) FROM dolt_commits"))
		assert.NotContains(t, dolt.Query("SHOW CREATE TABLE places")+dolt.Query("SHOW TABLES"), "secret")
		_, err := dolt.Try("show", source)
		assert.Error(t, err)
	})
}

func TestAPublicationHeedsRightsAndRollsAProtectedBranchBack(t *testing.T) {
	t.Parallel()
	primary, _, root := published(t)
	publisher := connectAs(t, "publisher", primary, "atlas")
	refusesAll(t, publisher, "denied", "CALL relaychain_publish('out', 'main')", "CALL relaychain_publish('main', 'new')",
		"CALL relaychain_publish('main', 'release/1')")
	refusesAll(t, publisher, "not found", "CALL relaychain_publish('bots/0', 'out')")
	const rollBack = "CALL relaychain_publish('out~1', 'out')"
	refusesAll(t, connectAs(t, "partner", primary, "atlas%2Fout"), "denied", rollBack)
	refusesAll(t, root, "is protected", "CALL `atlas/out`.dolt_reset('--hard', 'HEAD~1')")

	before := valueOf(t, root, "SELECT relaychain_position()")
	execAll(t, publisher, rollBack)
	const count = "SELECT COUNT(*) FROM `atlas/out`.places"
	assert.Equal(t, "2", valueOf(t, root, count))

	undo := []string{"undo", "--node", primary.HTTP, "atlas/out", "--to", before, "--yes"}
	assert.Contains(t, runWith(t, "", undo...).stderr, "is protected")
	govern(t, primary, "protect --undo atlas/out")
	exits(t, 0, undo...)
	assert.Equal(t, "3", valueOf(t, root, count))
}

func TestANewBranchThatIsGrantedAlreadyGetsOnlyNamedTables(t *testing.T) {
	t.Parallel()
	_, _, _, root := governed(t) // the user viewer may read only release/*
	execAll(t, root, "CREATE TABLE secrets (id INT PRIMARY KEY)", "CALL dolt_tag('v2')")
	for _, source := range []string{"main", "HEAD", "v2", "main~0", valueOf(t, root, "SELECT hashof('main')")} {
		refusesAll(t, root, "a grant opens the new branch 'release/2'", "CALL relaychain_publish('"+source+"', 'release/2')")
	}
	execAll(t, root, "CALL relaychain_publish('main', 'release/2', '--tables=places')",
		"CALL relaychain_publish('release/2', 'release/3')", "CALL relaychain_publish('main', 'bots/1')")
	assert.Equal(t, "places", valueOf(t, root, "SHOW TABLES FROM `atlas/release/3`"))
}

func TestAPublicationOfWhatDoltMade(t *testing.T) {
	t.Parallel()
	dolt := dolttest.NewDolt(t)
	_, primary, _, root := governed(t)
	dolt.Run("clone", "http://"+primary.HTTP+"/atlas")
	dolt = dolt.In("atlas")
	dolt.Query(`CREATE TABLE notes (id INT PRIMARY KEY, body TEXT, FULLTEXT (body)); INSERT INTO notes VALUES (1, 'fern');
		CREATE TRIGGER secret AFTER DELETE ON notes FOR EACH ROW DELETE FROM places; CREATE PROCEDURE secret() SELECT 1;
		CREATE VIEW ids AS SELECT id FROM notes; CREATE TABLE codes (id INT PRIMARY KEY, code INT UNIQUE);
		CALL dolt_commit('-Am', 'base'); CALL dolt_checkout('-b', 'side');
		INSERT INTO codes VALUES (1, 7); CALL dolt_commit('-am', 'side'); CALL dolt_checkout('main');
		INSERT INTO codes VALUES (2, 7); CALL dolt_commit('-am', 'main');
		SET dolt_force_transaction_commit = 1; CALL dolt_merge('side'); CALL dolt_commit('--force', '-am', 'violated')`)
	dolt.Run("push", "origin", "main")

	refusesAll(t, root, "table codes has conflicts or constraint violations",
		"CALL relaychain_publish('main', 'out')", "CALL relaychain_publish('main', 'out', '--tables=codes')")
	execAll(t, root, "CALL relaychain_publish('main', 'out', '--tables=notes,ids')")
	out := connect(t, primary.DSN("atlas%2Fout"))
	assert.Equal(t, "1", valueOf(t, out, "SELECT id FROM notes WHERE MATCH (body) AGAINST ('fern')"))
	assert.Equal(t, "ids", valueOf(t, out, "SELECT GROUP_CONCAT(name) FROM dolt_schemas"))
	refusesAll(t, out, "does not exist", "CALL secret()")
	execAll(t, root, "CALL relaychain_publish('main', 'out', '--tables=notes,ids')")
}

func TestAGrantOpensNothingThatWasWithdrawnBeforeIt(t *testing.T) {
	t.Parallel()
	_, primary, replica, root := governed(t)
	execAll(t, root, "CREATE TABLE secrets (word VARCHAR(9) PRIMARY KEY)", "INSERT INTO secrets VALUES ('hidden')",
		"CALL relaychain_publish('main', 'clean', '--tables=places')",
		"CALL relaychain_publish('main', 'out/deleted')", "CALL relaychain_publish('main', 'out/reset')",
		"INSERT INTO `atlas/out/reset`.secrets VALUES ('hidden2')")
	withdrawn := rowsAsText(t, root, "SELECT hash FROM dolt_branches WHERE name LIKE 'out/%'")
	then := valueOf(t, root, "SELECT CAST(NOW(6) AS CHAR)")
	execAll(t, root, "DO SLEEP(0.01)", "CALL dolt_branch('-D', 'out/deleted')", "CALL dolt_branch('out/deleted', 'clean')",
		"CALL `atlas/out/reset`.dolt_reset('--hard', 'clean')", "INSERT INTO `atlas/out/reset`.places VALUES (3, 'place 3')")
	govern(t, primary, "user add partner")
	govern(t, primary, "user grant partner atlas/out/* --role read-only", replica)
	for _, n := range []*localcluster.Node{primary, replica} {
		partner := connectAs(t, "partner", n, "atlas%2Fout%2Freset")
		assert.Equal(t, "create,create,move", valueOf(t, partner, "SELECT GROUP_CONCAT(kind ORDER BY position) FROM relaychain_log"))
		feed := exits(t, 0, "log", "--rows", "--after", "0", "--node", n.HTTP, "--user", "partner", "--password", userPassword)
		assert.Contains(t, feed, "place 3")
		assert.NotRegexp(t, "hidden|"+strings.Join(withdrawn, "|"), feed)
		refusesAll(t, partner, "not found", "SELECT * FROM secrets AS OF TIMESTAMP('"+then+"')",
			"SELECT * FROM `atlas/"+withdrawn[0]+"`.secrets", "SELECT * FROM secrets AS OF '"+withdrawn[1]+"'")
	}
	assert.Equal(t, "2", valueOf(t, connectAs(t, "bot", primary, "atlas%2Fout%2Freset"), // whose grant is older
		"SELECT COUNT(*) FROM secrets AS OF TIMESTAMP('"+then+"')"))
}

func TestALaterGrantOpensNoTableThatAFirstPublicationDidNotName(t *testing.T) {
	t.Parallel()
	_, primary, _, root := governed(t)
	execAll(t, root, "CREATE TABLE secrets (id INT PRIMARY KEY)", "CALL relaychain_publish('main', 'out')")
	govern(t, primary, "user add partner")
	govern(t, primary, "user grant partner atlas/out --role read-only")
	tables := strings.Join(rowsAsText(t, connectAs(t, "partner", primary, "atlas%2Fout"), "SHOW TABLES"), ",")
	knownbug.Open(t, "publication-leaks-by-a-later-grant", "secrets", func(t require.TestingT) {
		assert.NotContains(t, tables, "secrets")
	})
}
